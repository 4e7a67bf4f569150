# A statement could end early while its node filled a gap

A model found it by reading, and a test showed it. It has not been seen on a running network.

**Cause.** A binary search finds the last block of the day's trading window. In a gap that spans that block it took the gap's start, and then failed if
that height was absent. If a backfill had stored the height meanwhile, the check passed, and the statement lacked the trades in the rest of the gap.
The `statement` command compares the count with other nodes, so only a direct request could return that.

**Fix.** The block that the search ends at must itself be past the window. Otherwise the search continues above it.

**Cost.** Two more reads of a header per statement.

**Test.** `backfill_during_the_search_does_not_end_the_trading_window_early` fails without the fix.
