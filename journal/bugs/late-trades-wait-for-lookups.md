# After the clocks had jumped by hours, `bench` lacked thousands of results

Testers (models) saw it in a random fault run. `bench` keeps its deliveries, so every later trade is over 1 h past its gate.

**Cause.** Each such `outside_window` needs proof that the trade has no earlier result. Without archives that was a scan of the feed. With them
it was a lookup on f + 1 validators and then on the archives: 5,826 of 15,000 trades had no result 30 s after the load.

**Fix.** The [search](old-result-reported-as-refusal.md) replaces the scan, and the Rust client looks such a trade up only on the archives, whose [denial needs two](only-archive-denies-result.md). One
run with archives and one without then lacked no result. The run with archives had the two cores to itself, and the failing one had shared them.

**Cost.** The Rust client no longer asks the validators' indexes for such a trade. Without archives, each search makes validators read their stored blocks.

**Tests.** None measures the rate. `late_resubmission_gets_its_result_while_a_later_trade_with_its_identity_is_pending` covers the new lookup.
