# After `close()`, a withdrawal overtook the same client's batch

A tester (a model) found it with a proxy that delayed a batch. `submit` timed out, the program closed the client and withdrew the trade, got `not_pending`, and the trade then settled.

**Cause.** The batches in flight were known only to the tracker, which `close()` drops. Dropping a Rust `Client` did the same.

**Fix.** A process keeps the open batches of its closed clients for two minutes, and the next client of that participant treats them as earlier submissions. This is in the Rust library, so it also covers a new Python `Client`.
A withdrawal does not wait for them, because the batch may have executed unseen and the trade would stay pending for 30 s. It is sent at once, and again after the batch has executed or expired if it was refused.

**Cost.** After a close with a batch in flight, other terms of those trades wait for up to 30 s, and so does a withdrawal's `not_pending`.

**Test.** `test_withdrawal_after_close_outlasts_the_batch_of_the_closed_connection`, and `calls_on_one_identity_follow_the_sequential_model` with the mutations `no-wait-for-abandoned-batch` and `provisional-refusal-counts`.
