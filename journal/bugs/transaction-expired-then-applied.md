# A payment was reported as expired, and then applied

Found by a tester (a model). The chain stalled with the payment's block certified. After `expires_at`, a second `submit` said that it had
expired. It was applied when the chain resumed.

**Cause.** The client judged expiry by its own clock, and a producer answered `invalid_transaction` by its own. A participant's applied
transaction was also called expired once its record was dropped.

**Fix.** Both call a transaction expired only if no child of a final block may execute it. The client verifies that block, and looks the
transaction up at or above it. After the record's retention, the result is unknown and the error says why. In a stall the answer is now
unknown, after the whole timeout.

**Cost.** A transaction that seems expired needs a round of statuses, a block and a lookup. In a stall, the caller waits for the whole timeout.

**Tests.** Those of `crates/client/tests/cluster/transactions.rs`, and `only_a_final_block_makes_a_transaction_expire`, failed before the
fix.
