# Health checks passed while a node lacked final blocks

**Found** by two testers (models). They gave each node of a chain without archives an empty disk, one at a time, and waited for `hinterland status` and
`/health/ready` in between. Afterwards blocks 1 to 8,447 of about 10,000 were on no node. Replacing the nodes by `change-nodes` had the same result.

**Cause.** A node is `active` as soon as it has a snapshot, and then fetches at most 640 older blocks per second. `status` printed the count of missing
blocks and ignored it. Readiness, the problem `missing_blocks` and the alert applied only to archives. Only archives scrubbed, so another node did not even know
of damage to its old blocks.

**Fix.** A missing block fails `status` and readiness, and raises the problem and the alert `BlocksMissing`, for every role. Every role scrubs. The state stays
`active`, because `syncing` would turn one lost block into a permanent outage.

A check must also be able to pass. A validator that keeps every block on a pruned chain could fetch them only if an archive was its peer, which held for the
lowest indexes alone. Archives now connect to every node.

**Cost.** A load balancer sends no client to a node during its backfill. A node that is no archive spends up to 2% of a thread on scrubbing. An archive has three connections per
validator.

**Not covered.** The checks do not wait for the first scrub after a start, which takes hours on a long chain and would fail every rolling restart. Damage that no pass has reached is unknown to them.

**Tests.** `missing_blocks::every_health_check_fails_until_a_block_that_all_nodes_lack_is_restored` and
`topology::tests::every_validator_is_a_peer_of_every_archive`.
