# Slow and lying nodes with the permanent record

## Problem

A tester (a model) let one of two archives hide a result and delayed the other by 4 s. The lookup gave up after 3 s, and an old row settled. An archive that lagged had the opposite effect: it answered its status and
delayed every request by 2 s, which limited `submit` to 50 rows/s.

With two archives, a liar beside a silent honest node looks the same as an honest node beside a dead one. Trading must continue in the second case, so only a third witness or a proof of absence protects the first.

## Options for the liar

The two measurements used a member with about 900,000 trades, on the devnet of [the check's costs](one-check-of-ids.md#cost), with one run each. A member with 150 trades/s has 13 million a day. The other figures are computed for 3,000 trades/s.

| Option | Cost | Verdict |
|---|---|---|
| **Require two answers if there are three archives** | A third archive. Two failed archives stop trading, as with two | Built. It closes the case for one liar and any delays |
| Always require two answers | One dead archive stops trading. Without archives, so would six of seven dead producers | Rejected |
| Prove the absence from the member's day heads | `trade --day` proved one in 2.4 s, which is 35 s per day of history for each new process | Rejected. An agent may not read heads, and they hold only settled trades |
| Cache those ids at the member | 100 MB a day at 8 bytes each, and the same download at first | Not built. It is the cheapest true proof for a party |
| Let f + 1 validators search their blocks | 0.8 s on a validator and 1.1 s on a producer, which is 12 s per day of history for each lookup | Rejected. It protects only a young chain, and those nodes prune |
| Producers keep the record too | 9 GB a day on each, for ever. A producer that has pruned cannot build it | Rejected |
| A trie of all ids in the state | 25 GB a day on each validator | Rejected |
| The state commits to one sorted tree per day | A proof of about 1 kB per id and day of history | Rejected |
| Archives sign a common root, against which one alone proves absences | A new deterministic record. The root stops advancing when one archive fails, so it covers only the hour for which the ledger retains results | Not built |

## The wait with two archives

| Option | Result |
|---|---|
| Wait 3 s, and again once the node answers its status (before) | A node that answers only its status delays every lookup |
| Skip the node with a doubling backoff | A node that answers each probe and stalls the next lookup takes most of the time until the backoff is long |
| **A budget: each wait beyond 250 ms is repaid in 100 times its length** | Any behaviour costs 1% of the time after the first wait. A node without budget is still asked, and counts again as soon as it is prompt |

A node with budget gets 3 s, or 10 s if it answers its status, because an honest archive is slowest when it has a result to read. That catches the tester's delay of 4 s, and only moves the boundary.
Each `submit` is a new process, so a wait without an answer leaves a marker file for 5 min. A slow answer leaves none: each process pays it once, so that a rerun does not trust the liar.

| One of two archives is paused | Seconds |
|---|---|
| Four runs of `submit` with 10 rows | 3.7, 0.9, 1.0, 1.0 |
| `submit` with 100,000 rows | 2.8, against about 2.0 |
| Six trades through a running gateway | 3.2, 0.2, 0.2, 0.2, 0.1, 0.5 |

## Wrong guesses

- The second stage first repeated the lookup. The slow archive had used its budget on the answer that showed the result, so the repetition heard only the liar, and the tester's case still failed. Claims now pass to the next stage.
- Lookups and proofs first shared a budget, so a node that had once been slow got no retry of a proof.

## What remains

With fewer than three archives, one node can hide a result while every other is down, or slow beyond its budget. `one_of_two_archives_cannot_hide_a_result_while_the_other_is_down` is expected to fail.
