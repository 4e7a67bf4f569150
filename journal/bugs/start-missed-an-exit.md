# `host start` exited 0 for a node that exited at once

**Found** by a tester (a model). For a node with another node's data directory, 3 to 5 of 20 runs printed `Started`. `devnet start` shares the code.

**Cause.** The command waited for the first byte from the API, which a node serves before it opens its data directory.

**Fix.** It waits until the node accepts a connection on its peer address, which follows the restore. `host start` first checks that no other process listens there. Opening the directory before the API starts was rejected,
because `/health/live` would fail during a long restore.

**Cost.** The commands wait for the restore, for at most 10 s.

**Test.** `node_startup::start_fails_for_a_node_that_refuses_its_directory_after_its_api_has_answered`.
