# Health checks passed before a node had read its log

**Found** by reading, by a model. A start reads only the summaries of the sealed segments, so a node that was restored from a damaged backup reported no missing block until its scrub
got there. An operator could erase the last intact copy meanwhile.

**Fix.** `/v1/status` has `is_first_scrub_pending`. `status` and `/health/ready` fail while it is true on an archive. With fewer than two archives, `/health/ready` fails on every such node,
and `status` until f + 1 validators, and at least two, or else all nodes have finished. One checked copy then survives the erasure of f validators. The first pass takes half of a thread on every role.

A first fix covered only `status` and archives. Waiting for all nodes would cost a rolling restart one scrub per host. Storing a scrub's progress would vouch for a backup that was damaged afterwards.

**Cost.** After a start the checks fail for twice the time that reading the log takes. After a restart of a whole chain without two archives, a load balancer that follows `/health/ready` has no node for that long.

**Tests.** `status_fails_until_every_archive_has_scrubbed_its_log`, `status_fails_until_f_plus_1_validators…` and `node_that_holds_the_history_is_not_ready_before_its_first_scrub`.
