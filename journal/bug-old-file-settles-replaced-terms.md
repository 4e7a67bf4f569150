# An old file settled a corrected trade a second time

A tester (a model) found it. Both parties corrected a delivery that was two days too late, and the trade settled. Two hours later they ran
their old files again, and it settled again.

**Cause.** A result was retained by the delivery of its own terms only. The replaced terms were still within their window when the identity
became free.

**Fix.** Under rules version 3 the ledger keeps the latest delivery of all terms that were replaced or overridden under a pending identity,
and retains the result by that delivery. Retaining every result for the whole horizon was rejected: it ends the daily reuse of ids and
multiplies the index. The first version also counted terms that got `mismatch`. A tester (a model) showed that the next day's trade under a
reused id, if sent early, could then never settle.

**Cost.** One more entry in the trie of mismatches per corrected confirmation, and such an identity is free later, for all terms:
`a_replaced_later_delivery_does_not_delay_the_reuse_of_the_identity_with_other_terms` is expected to fail. Barring only the replaced terms
needs a second index lookup per confirmation, or state that no quota bounds. Terms that were never pending, because they got `mismatch`, or
`conflict` after the result, or were refused for another reason, look like a new trade with a reused id. A node that applies a write set
reads no index, so it cannot extend a result afterwards. That case stays open.

**Test.** `superseded_terms_with_a_later_delivery_never_settle_as_a_new_trade`;
`terms_that_first_arrive_after_the_result_never_settle_as_a_new_trade` is expected to fail.
