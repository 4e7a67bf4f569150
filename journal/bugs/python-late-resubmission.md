# Python reported `outside_window` for a settled trade

A tester (a model) resubmitted settled trades over 1 h after their gate. The ledger had dropped the results, and the client passed its refusal on.

The client now looks such a trade up, and reports `outside_window` only if every archive denies it. `find_trade` too needs every archive, for `unknown` and for an old receipt, which may not be the latest. A delivery over a day before the genesis needs no lookup. With two archives, on one core with all nodes, 506 such trades took 8 to 16 s.

A tester (a model) then showed that a reused id gives `conflict`, which was not searched, and that a retained result from one archive waited for the others.

Without archives, or if the identity was reused, the client at first read its own feed, at 0.12 ms of CPU per block. The nodes now [search their blocks](old-result-reported-as-refusal.md) instead.

Cost: one lookup or search per late trade. The trade stays `unknown` until enough nodes have answered.

Tests: `test_resubmission_after_the_retention_gets_the_result_of_the_archives`, `test_late_trade_gets_a_result_that_is_not_in_the_feed_of_its_signer`, `test_lookup_without_archives_finds_the_latest_result_in_the_blocks` and `test_trade_is_not_unknown_while_an_archive_does_not_answer`.
