# After an outage of 31 min, a chain with risk prices never settled again

Found by a tester (a model), with 4,000 members and 21 million positions. Only empty fallback blocks became final, so the operators could not remove the prices.

**Cause.** A block that skipped a quarter-hour rebuilt every member's index of short positions, in 1.3 s. The fallback block won and advanced the chain's time by one slot, so every regular block needed the rebuild again.

**Fix.** The block subtracts the short energy of the quarter-hours that have ended, and reads only their pages. No root changes, so a restart with the new binary is enough. See [bounded work](../ledger/bounded-work.md).

**Cost.** None.

**Test.** `risk_price_and_outage_allocate_no_more_for_more_positions`. On real processes all trades settled after the outage, with a longest gap of 517 ms.
