# The structure of the manual, and one runner for its guides

## The problem

A design review found that the manual read like a list of special cases. It had 80,000 words in 32 pages, and six long pages each mixed several tasks with their reference and their corner cases. The page for operators, for example, went from
admitting a member to the Unicode spelling of payment references from before an upgrade. Nothing defined a gate, an epoch or a receipt before using the word. Only three guides had commands that a test ran, each through a parser of its own.

## The decision

Each page is now of one kind: the tutorial, a concept, a guide, reference or internals. A corner case moved to the reference or to internals, and was not deleted.
To check that, we listed every code span and every quantity with a unit in the old pages, and searched the new ones for each. The misses were spellings of example commands, and details of old releases in the changelog.

| Option for testing the guides | Verdict |
|---|---|
| One test per guide with its own parser, as before | Rejected. The tutorial's test named its seven blocks, so every edit of the page needed an edit of the test |
| Scripts beside the guides | Rejected. The script and the page drift apart, and the reader runs the page |
| One devnet for all guides | Rejected. Guides kill nodes, rotate keys and restore the network, and a reader starts each from nothing too |
| One runner that executes each page as a Bash script, on a devnet of its own | Chosen |

The runner finds the guides on disk, and fails one without commands, so a new guide cannot go untested. The comments that it interprets, such as `# exits 1`, also address the reader.
It is a test binary of its own because Cargo runs binaries one at a time, so its eight concurrent devnets do not disturb the fault tests.

`cargo test --release -p hinterland --test manual` ran 23 pages in 22 to 27 s on two shared cores of an AMD EPYC. It skips the guide to a release, which needs a second binary and keeps its test in `releases.rs`.
The commands for systemd are still not run.

## What we got wrong

- We expected the manual to get shorter, and it grew to about 89,000 words. The guides and concepts added more than the removal of repetition saved, and the large remaining pages are specifications in which nearly every sentence is a fact of its own.
  What shrank is the amount that a newcomer must read: a guide has at most about 1,100 words, commands included, where the mixed pages had up to 5,000. The changelog went from 6,300 words to 2,400.
- Two guides first showed output from memory, with fields in the wrong order. The runner's first run caught both.
- The runner shows that the commands work, and not that the text is understood. That took [readers](#readers).

## The clearing house after a restore

The old procedure ended when the nodes ran again, but a restore does not take the bank account back. We derived [the further steps](../../docs/guides/operators/reconcile-after-a-restore.md) from the code:

- `cycle payouts` lists every payout that is not recorded as paid, so after a restore it lists those that were already sent. Its default message id contains the cycle's number, which makes a bank refuse the second order, but only if the repeated cycle has the same number.
  The guide therefore forbids payouts until the statements are imported again.
- An obligation's reference depends on the cycle's id and number and on the member's name and index. The bank's entries match again only if cycles and admissions are repeated in order, under the same names.
- `credit_rejected` is final, so deposits and collateral must be repeated before the members submit again. Our first draft had the payments last.
- The hold on expiry lasts 10 s from the first block, so a gate extension must wait before the nodes start. On a devnet, a `transaction submit` that had waited for 12 s applied in the second block of the restored chain.

The runner covers a repeated cycle with equal amounts. We ran the other cases once by hand, with a cycle of 150 and 70 that was repeated with only 100: an overpayment, `obligation_exceeded`, `unknown_obligation` and `credit_exceeded`.
After the guide's remedies `bank_balance` was right, and a further import booked nothing.

## Readers

Two readers, both models that had seen neither the code nor an earlier manual, followed the guides. The first explained P5 wrongly, so we rewrote it.
The second ran the tutorial and the guides to the gateway, closing the day and auditing without a failure. It explained all six promises correctly, and answered six questions about faults correctly. It had to guess or reread these passages, which we rewrote:

| Passage | Problem |
|---|---|
| P1 and P5 | They read as unconditional, and their assumptions came five sections later. "It never forks" seemed to contradict the fault model |
| The fault model | It omitted processor time |
| P5's `--min-height`, and P6's "keeps its slots" | No value, and no meaning |
| Closing the day | The risk price, pain.001 and camt.053 were unexplained, and continuing the feed with `>` would overwrite the journal |
| Five known issues, and three sentences of the reference | Undefined terms, such as term, draft, relay and standby, and words with two meanings, such as batch and key |

No third reader has checked these rewrites.
