# The gateway sent terms that had been withdrawn during an outage

A tester (a model) found it. With all nodes down, a member sent `POST` and `DELETE`. The gateway first signed the terms 40 s later, and they settled.

**Cause.** A submission counted as sent once it entered the check of reused ids. That blocked the withdrawal, and nothing looked for a correction after the check. The library also signed an expired batch again.

**Fix.** The check reports to the sequencer, which hands the terms to the library only if nothing has overtaken them. An accepted correction stops the terms that the library has. [The gateway's order](../gateway/order-of-requests.md) says why a signed batch is still resent.

**Cost.** Each confirmation passes the outbox's thread once more, without a sync.

**Test.** `terms_that_are_withdrawn_in_an_outage_are_not_sent_after_it`, and `requests_on_one_identity_follow_the_sequential_model` with the mutations `gateway-signs-overtaken-terms` and `gateway-sends-terms-overtaken-in-screening`.
Two older tests used terms from an outage as a batch in flight, and expected `mismatch` for them. They now expect `superseded`.
