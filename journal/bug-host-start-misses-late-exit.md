# `host start` missed a late exit, and skipped a dying process

Two testers (models) found these. On a full disk a validator exited 0.6 s after `host start` had returned 0, because it responds on its peer port 500 ms before its first write. And 0.5 s after SIGKILL
the command skipped processes that still held their locks.

It now watches the started nodes for 3 s. Beforehand it waits for up to 10 s until each process that holds its lock has responded or exited.

Cost: 3 s for each start, and 10 s if a node is paused. `devnet start` does not watch, because fault tests depend on its timing.

Tests: `host_start_replaces_a_process_that_is_still_exiting` and `host_start_fails_for_a_node_that_exits_just_after_it_has_responded`.
