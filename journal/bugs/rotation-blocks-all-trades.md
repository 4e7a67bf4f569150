# The rotation of one member's key stopped all trading

Found by a tester (a model). A member filled its quota with 500,000 trades and corrected them. The rotation of its key then never executed, and no trade settled while that transaction waited.

**Cause.** One block removed all of the member's confirmations and up to 1,000,000 correction records, in about 1 s. An empty fallback block always won, and the next producer selected the same transaction.

**Fix.** From rules version 5 a rotation only records its height, which cancels the earlier confirmations for every rule and read. The following blocks remove 5,000 each. See [bounded work](../ledger/bounded-work.md).

**Cost.** The memory is freed over about 100 blocks, in which each confirmation with a pending identity takes one more lookup.

**Tests.** `rotation_cancels_at_once_and_removes_a_limited_number_of_confirmations_per_block` counts allocations. `confirmations_that_await_their_removal_affect_no_outcome_and_no_read` compares random traffic with version 4.
On real processes the rotation now takes 0.3 s, and the longest gap between blocks was 758 ms.
