# A client of release 0.1.0 cannot repeat a trade that came before its reused id was free

Found by a reviewing tester (a model). Tomorrow's trade under a reused id got `conflict`, and kept getting it once the id was free. Newer clients
then pass `--replace`, which that release lacks.

**Cause.** [The fix for old files](old-file-settles-replaced-terms.md) keeps such terms refused.

**Why it stays open.** Two histories give the ledger the same signed batches: a trade settles, a row with its id and a later delivery gets `conflict`, and
the row comes again. In one it is the next trade. In the other it is an old file, or a correction that came too late, and settling it moves the money twice.
Only the signer knows which, and release 0.1.0 has one intent. One of the two must get the wrong treatment, and we chose the refusal, which moves nothing.

| Option | Why not |
|---|---|
| Refuse only if both parties were refused before | Parties on the same schedule are both early, so it does not help them, and one party's rerun becomes pending again |
| Refuse only batches that newer clients mark | Both released clients, and every program that signs `confirm` itself, would settle the second trade by default |
| Read the release from a batch | A confirmation of 0.1.0 has the bytes of a current one |

The trade settles under a new id, or once the other party or an agent has sent it with `replace`.

**Cost.** None of its own, because no fix was built. The defect is a cost of the fix for old files.

**Test.** `release_0_1_0_repeats_a_trade_that_it_sent_before_its_reused_id_was_free` is an expected failure. Its confirmations are those that
`terms_that_first_arrive_after_the_result_never_settle_as_a_new_trade` requires to be refused.
