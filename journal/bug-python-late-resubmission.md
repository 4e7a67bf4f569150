# Python reported `outside_window` for a settled trade

A tester (a model) resubmitted settled trades over 1 h after their gate. The ledger had dropped the results, and the client passed its refusal on.

The client now looks such a trade up, and reports `outside_window` only if every archive denies it. Without archives, or if the identity was reused, it searches its own proven feed backward over the delivery horizon. A delivery over a day before the genesis needs no search. `find_trade` too now needs every archive, for `unknown` and for an old receipt, which may not be the latest.

With two archives, on one core with all nodes, 506 such trades took 8 to 16 s. The trade stays `unknown` until the search ends. On an old chain without archives that is up to 1.2 million blocks, and so several calls of `wait_until_resolved`. Verifying each certificate would have taken an hour, so a block without results is now proven by the next header. That took 0.12 ms of CPU per block, over 810 blocks.

A tester (a model) then showed three gaps. A reused id gives `conflict`, which was not searched. An agent's feed has only a `duplicate` for a trade that the parties settled. A retained result from one archive waited for the others. The search also started at the latest block, however old the delivery. It now reads only each trade's window (`test_resubmission_under_a_reused_id_gets_the_original_result` and the three tests after it, of which the last is expected to fail).

Tests: `test_resubmission_after_the_retention_gets_the_result_of_the_archives`, `test_resubmission_after_the_retention_finds_the_results_in_the_feed` and `test_trade_is_not_unknown_while_an_archive_does_not_answer`.
