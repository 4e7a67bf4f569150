# One `set-risk-price` stopped all trading

Found by a tester (a model), with 4,000 members and 21 million positions. The transaction had no result, and no trade settled for 120 s, until its last batch had expired.

**Cause.** A new price rebuilt every member's index of short positions, in 1.3 s, and the fallback block won.

**Fix.** The index covers all zones and has the short energy of each, so a price is one multiplication per member and zone. A state with over 1,000,000 positions keeps the index without a risk price too, or the first price would have to build it. No root changes.

**Cost.** Such a state pays for the index before its first price. [Bounded work](../ledger/bounded-work.md#costs) has the figures.

**Tests.** `risk_price_and_outage_allocate_no_more_for_more_positions` and `first_risk_price_of_a_large_state_builds_no_index`. On real processes the transaction now takes 0.4 s.
