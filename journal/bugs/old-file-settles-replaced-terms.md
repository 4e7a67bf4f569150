# An old file settled a corrected trade a second time

A tester (a model) found it. Both parties corrected a delivery that was two days too late, and the trade settled. Two hours later they ran
their old files again, and it settled again.

**Cause.** A result was retained by the delivery of its own terms only. The replaced terms were still within their window when the identity
became free.

**First fix.** The result was retained by the latest delivery of all terms that had been pending. That blocked the id for all terms, which
hurt members who reuse ids daily, and missed terms that only got `mismatch` or `conflict`. Counting a mismatch too blocked the id for
another day whenever a trade came early, as a tester (a model) showed. A node that applies a write set reads no index, so it cannot extend a result for a `conflict`.

**Fix.** Under rules version 3 the exact terms leave a tombstone in the trie of mismatches, and get `conflict` until their own gate has closed.
Other terms use the id as before. A tombstone is provisional until the identity has a result, so a party can return to earlier terms or send a
refused row again, and the correction of a price leaves nothing behind.

A refused row that comes again is either an old file or the next day's trade that first came too early. Both give the ledger the same
confirmations, so it refuses, and the signer states the second meaning with `replace`. Terms that were pending and replaced stay refused with any intent.
So do those refused with `replace`: a reviewing tester (a model) settled a second trade by repeating such a command.

**Gaps in that fix.** The same tester settled a second trade after a key rotation, which dropped the provisional tombstones. Reading found three more
ways: rows that got `outside_window`, `suspended`, `outside_limits` or `quota_exceeded` left none, nor did a `conflict` beyond the signer's share, and terms that
were declared a new trade and then replaced still passed with `replace`, which another tester (a model) also showed. A provisional tombstone now needs no pending confirmation: every such refusal and every
cancelled confirmation leaves one, and it waits for the identity's next result or expires with its gate. Beyond the share, a `conflict` adds an entry to the
trade index, which is on disk. Only trades of a signer that has such entries are looked up a second time. The first version made an active tombstone provisional when its terms were declared a new trade, so a
rotation then freed them. It now stays active (`a_replacement_that_a_rotation_cancels_does_not_free_refused_terms`).

**Rejected.** Retaining every result for the whole horizon ends the daily reuse of ids and multiplies the index. A check in `submit` would cover neither a
second machine nor the libraries, and cannot tell the two meanings apart either. Dropping a stolen key's active tombstones at its rotation would drop the
member's own too, and gain nothing: the thief can as well end the same trade with a withdrawal, which is final.

**Cost.** A program that repeats an early trade until its id is free now needs `replace`, or [a new id with a client of 0.1.0](old-client-repeats-early-trade.md).
The state holds up to 1,000,000 tombstones, in equal shares, and an overload that gives `quota_exceeded` fills them until those rows are final. In a ledger test on two
cores, one run each, a block of 100,000 settlements took 54 ms without tombstones, 114 ms beside 25,000, and 560 ms if each removed one. A rotation that left
200,000 took 560 ms, outside the size limit, so a block keeps at most 25,000 of cancelled confirmations.

**Tests.** `terms_that_first_arrive_after_the_result_never_settle_as_a_new_trade`, `terms_that_got_mismatch_and_were_corrected_never_settle_as_a_new_trade`,
`terms_that_were_replaced_before_a_rotation_never_settle_as_a_second_trade`, `terms_beyond_the_horizon_never_settle_after_their_correction`,
`terms_that_were_declared_a_new_trade_and_then_replaced_never_settle` and `terms_that_get_conflict_beyond_the_share_of_tombstones_never_settle_as_a_new_trade`
failed before their fixes. `terms_beyond_the_horizon_and_the_share_of_tombstones_never_settle_after_their_correction` was an expected failure until `submit` used the [permanent record](../clients/permanent-record-of-ids.md).

**What stays open.** Beyond the share, which is 25,000 rows with 40 participants, a row that is cancelled or refused while its identity is free leaves no trace. Any
member can cause such refusals at the rate of the blocks, so memory cannot hold all. Whether the row is superseded depends on a later result, and a node that
applies that result from a write set reads no index.

| Option | Result |
|---|---|
| Storing such a refused row in the index as if it were superseded already | Built and undone. The expected failure passed, but a row that had only come too early then got `conflict` although its id never had a trade. `terms_that_came_too_early_beyond_the_share_of_tombstones_settle_within_the_horizon` shows that. The rows of a large file that get `quota_exceeded` take the same path |
| Retaining all of that member's results | Not built. It would end the member's reuse of ids after every large file that meets the quota |
| Storing the row in the index with its height, adding a second entry for each later result of that member, and refusing if that entry is the later one | Not built, and it may close this case. One refusal beyond the share would double that member's index writes for up to 38 days, and it changes replay, write sets and snapshots together |

No rule closes the rest. A row that never reached the ledger, and the next trade under a reused id, are the same signed confirmations in the same state. The ledger can refuse the first only by
refusing the second, and both releases promise that an id can be reused. A row that was over 31 days beyond the horizon is treated alike, because its tombstone would have no bound in time.
