# One reused id stalled the gateway while the object store was down

A tester (a model) posted a trade under an old id while the archives' bucket was down, and no later trade was sent. In a reproduction on `eb350c3`, three new trades each stayed `accepted` for 15 s, and settled once the bucket was back.

**Cause.** An archive refused a whole lookup if it could not read one entry, and the client failed a whole lookup if it lacked one proof. The gateway repeated that lookup before any other.
A false positive of the record's filters had the same effect without any reuse.

**Fix.** The archive answers from its local filters, and marks only the ids whose entries it cannot read. The [screener](../clients/one-check-of-ids.md) moves undecided ids to a later stage. The same three trades now settle in 1.0, 0.5 and 0.4 s.

An unreadable entry has null fields. A separate list was rejected, because a released client would ignore it and take those ids for new. It fails on a null, as it did on the 503.

**What remains.** The undecided ids wait for the store. If the store hangs, the first lookup that reads it delays that member's others until the archive's timeout of 10 s, unless an upload has already failed.

**Tests.** `reused_id_delays_no_other_trade_while_the_object_store_is_down`, `undecided_trade_delays_no_other`.
