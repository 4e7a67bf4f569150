# An old file settled a corrected trade a second time

A tester (a model) found it. Both parties corrected a delivery that was two days too late, and the trade settled. Two hours
later they ran their old files again, and it settled again.

**Cause.** A result was retained by the delivery of its own terms only. The replaced terms were still within their window
when the identity became free.

**Fix.** Under rules version 3 the ledger keeps the latest delivery of all terms that were replaced or got `mismatch` under a
pending identity, and retains the result by that delivery. Retaining every result for the whole horizon was rejected: it ends
the daily reuse of ids and multiplies the index.

**Cost.** One more entry in the trie of mismatches per corrected confirmation, and such an identity is free later. Terms that
never met the pending confirmation, because they got `conflict` after the result or were refused for another reason, look
like a new trade with a reused id. A node that applies a write set reads no index, so it cannot extend a result afterwards.
That case stays open.

**Test.** `superseded_terms_with_a_later_delivery_never_settle_as_a_new_trade`;
`terms_that_first_arrive_after_the_result_never_settle_as_a_new_trade` is expected to fail.
