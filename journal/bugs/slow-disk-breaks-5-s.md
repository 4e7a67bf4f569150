# One slow disk in a bare quorum stopped settlement

**Found** by a tester (a model). With one of four validators killed and a sync of 1.5 s on another, final blocks were 9 to 15 s apart, and 2 of 4,000 trades settled in 60 s.

**Cause.** A block needs two votes in turn, each after a sync. The timeouts allowed nothing for that, so every regular block lost to a fallback block. The writes of a block and of a publication each added a sync ahead of a vote.

**Fix.** Each step was measured with that case, on 14 processes and four cores:

| Step | Longest gap |
|---|---|
| [Timeouts that follow the node's own syncs](../protocol/measured-timeouts.md). A block under 64 KiB gets no sync of its own, and on a slow disk a publication waits up to 250 ms for the next vote | 4.6 s |
| The same with a watermark that is synced with each vote, and replaced every 10 s in two syncs | 12.4, 12.4, 12.4 and 6.2 s |
| No complaint after a gap without an attempt, a leader that waits longer for the last votes, and a replacement in the time of one sync | 4.7, 4.7 and 4.8 s |
| Such a gap is no late certificate either | 3.4 s |

**Wrong guess.** The first row looked like a pass with a margin. Its trace showed a base gap of 3.1 s, and a change of leader every 8 to 12 s, because each producer complained that it had had no block for 7 s.
Each change cost a sync. When one met a replacement of the watermark, the leader gave up after 4 s, and its fallback block, the higher lock and an attempt took five more syncs.
A leader that never gave up failed `censoring_leaders_lose_their_terms_although_long_gaps_suppress_every_complaint`, so the 4 s now run from the proposal.

**Limit.** Two syncs in turn remain, so a quorum whose sync takes 2.5 s cannot meet 5 s. It settles every trade, later. With three producers or fewer, a gap of 3.1 s is within what a faulty node can cause, so producers still complain.

**Tests.** `trades_settle_although_the_quorum_needs_a_slow_disk`, `blocked_sync_lengthens_no_timeout_beyond_its_own_duration` and `renewal_stores_its_vote_in_both_files_and_later_votes_in_the_new_one`.
