# An old file settled a corrected trade a second time

A tester (a model) found it. Both parties corrected a delivery that was two days too late, and the trade settled. Two hours later they ran
their old files again, and it settled again.

**Cause.** A result was retained by the delivery of its own terms only. The replaced terms were still within their window when the identity
became free.

**First fix.** The result was retained by the latest delivery of all terms that had been pending. That blocked the id for all terms, which
hurt members who reuse ids daily, and missed terms that only got `mismatch` or `conflict`. Counting a mismatch too blocked the id for
another day whenever a trade came early, as a tester (a model) showed. A node that applies a write set reads no index, so it cannot extend a result for a `conflict`.

**Fix.** Under rules version 3 the exact terms leave a tombstone in the trie of mismatches, and get `conflict` until their own gate has closed.
Other terms use the id as before. A tombstone is provisional while the identity is pending, so a party can return to earlier terms, a
rotation leaves none of a thief's making, and the correction of a price leaves nothing behind.

A refused row that comes again is either an old file or the next day's trade that first came too early. Both give the ledger the same
confirmations, so it refuses, and the signer states the second meaning with `replace`. Terms that were pending and replaced stay refused with any intent.
So do those refused with `replace`: a reviewing tester (a model) settled a second trade by repeating such a command.

**Rejected.** Retaining every result for the whole horizon ends the daily reuse of ids and multiplies the index. Tombstones in the index need no
limit, but double its lookups, and replaced terms have no leaf to give an entry its location. A check in `submit` would cover neither a
second machine nor the libraries, and cannot tell the two meanings apart either.

**Cost.** A program that repeats an early trade until its id is free now needs `replace`, or a new id with a client of 0.1.0. The state holds up to 1,000,000 tombstones, in equal shares. Beyond its share a signer gets the
first fix, also for a mismatch.

**What stays open.** A `conflict` beyond the share, which is 25,000 rows with 40 participants, leaves no trace: any member can cause them at
the rate of the blocks, so memory cannot hold all. Nor do rows that were refused without regard to their identity, such as `outside_window` or
`quota_exceeded`, which members are meant to send again. That tester also showed that a rotation between a correction and its match drops the
tombstones; `terms_that_were_replaced_before_a_rotation_never_settle_as_a_second_trade` is an expected failure.

**Tests.** `terms_that_first_arrive_after_the_result_never_settle_as_a_new_trade`, `terms_that_got_mismatch_and_were_corrected_never_settle_as_a_new_trade` and
`a_replaced_later_delivery_does_not_delay_the_reuse_of_the_identity_with_other_terms` failed before the fix.
`terms_that_get_conflict_beyond_the_share_of_tombstones_never_settle_as_a_new_trade` is an expected failure.
