# `host start` missed a late exit, and skipped a dying process

Two testers (models) found these. On a full disk a validator exited 0.6 s after `host start` had returned 0, because it responds on its peer port 500 ms before its first write. And 0.5 s after SIGKILL
the command skipped processes that still held their locks.

It now watches the started nodes for 3 s. Beforehand it waits for up to 10 s until each process that holds its lock has responded or exited.

Cost: 3 s for each start, and 10 s if a node is paused.

`devnet start` missed such an exit too, and now watches likewise. Fault tests pass `--observe-s 0`, which keeps their timing.

The check of the peer ports made one occupied port keep all nodes of the host from starting. `host start` now starts the others, and then fails.

Two leads of testers (models) were then shown with a wrapper script. A validator's wait before its first write grows with the network delay, so `host start` now watches 15 times the excess over 50 ms longer. It cannot see a delay that a transaction has set, which only the running node knows. Exit status 0 then still means that the nodes have loaded their data and run, which is all that a restore depends on.
A validator that fails its first write afterwards has not voted, and `status`, the manual's next step, reports it like any later failure. Watching for the greatest possible delay would add 74 s to every start.
And it returned 0 after 13 s while a node was still loading, so in a restore the other validators could overtake the newest backup. It now waits for up to 10 min, and then fails. A reviewer (a model) found that a repeated command did not wait; it now does for a node whose API responds, and so is not paused. Validators cannot wait for that node themselves, because it may be lost.

Tests: `repeated_host_start_waits…`, `host_start_waits_for_a_node_that_loads_slowly`, `start_fails_for_a_node_that_exits_at_its_first_write`, `host_start_fails_if_another_process_has_the_peer_address`, `host_start_replaces_a_process_that_is_still_exiting` and `host_start_fails_for_a_node_that_exits_just_after_it_has_responded`.
