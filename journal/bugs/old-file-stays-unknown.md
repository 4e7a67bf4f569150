# The rerun of an old file, or of `withdraw`, printed `unknown` for every row

A tester (a model) found each case. No answer was wrong, but none arrived within `--timeout-s`, and each rerun started again.

| Trigger | Cause | Fix |
|---|---|---|
| 12,000 rows with the archive down, or 6,000 reused ids over a round trip of 60 ms | The searches waited for all lookups of a block, also if those decided nothing | Such lookups get 10 s in all. The files then took 9 s and 5 s |
| Python, with an archive down | Only a lookup that succeeded led to a search | After one has failed, the submission searches |
| 2,000 rows without a result at 256 kbit/s | The uploads to f + 1 validators all timed out, and were repeated together | Requests to a node that has timed out run one at a time. The file then took 42 s |
| A node that sends an endless page | Its bytes kept other nodes out of the search for 85 s | For 40 s |
| `withdraw` of 3,000 final trades | One queue put every lookup of terms before the first lookup of a result | One lookup of a result bypasses the queue every quarter of the timeout |

Each figure is one run with four validators on two shared cores.

For `withdraw`, results first had their own queue. A reviewing tester (a model) showed that at 256 kbit/s, 20 withdrawals behind 100 final ids then executed after 106 to 114 s instead of 59 to 64 s.
With a queue of one it was 90 to 97 s, and with the bypass 22 to 30 s, in one run each. A reviewer (a model) measured 44 to 67 s with the bypass, on shared cores.

**Cost.** After a short fault of an archive, a file's other rows take a search, which reads more than their lookups. A search whose first page takes over 40 s competes with further ones.
With many validators on a slow link, an absence still needs a greater timeout, because each of f + 1 gets the list.

**What stays open.** A party checks over 100 refusals in its whole list of open items. With 20,000 of those at 1 Mbit/s, 101 rows stay `unknown` unless `--timeout-s` is raised.
Looking the rows up if the party has over 50 times as many pending confirmations fixed that case, and was undone. A reviewing tester (a model) showed that it left 2,000 rows `unknown` over a round
trip of 80 ms, which had taken 12 s, and that it missed items that await the party. `refusals_are_looked_up_if_the_open_items_are_far_more` is an expected failure.

**Tests.** `late_trades_do_not_each_wait_for_an_archive_that_is_down`, `test_late_trades_are_searched_for_after_one_lookup_has_failed`,
`absence_is_confirmed_over_an_uplink_on_which_concurrent_searches_time_out` and `test_rerun_of_withdraw_reads_results_before_it_has_looked_up_all_terms` fail without the fixes.
`endless_page_leaves_time_for_other_nodes_within_a_minute` checks only the sum of the timeouts.
