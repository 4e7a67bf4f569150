# `status` passed in an epoch without a quorum

**Found** by a tester (a model). After a change that rekeyed two of four validators whose new keys were absent, `status --wait-s` exited 0 for 5 s, and readiness
passed. The manual then says to stop the removed nodes.

**Cause.** A node stays `active` until writes time out, and `--max-lag 4` also passed a node that lacked the last block of the old epoch.

**Fix.** `status` and `/health/ready` require a final block above the start block of the epoch. `status` also fails on a critical problem, except a future genesis time. A member without its
keys reports the problem `missing_keys`.

**Cost.** After each change of the nodes, no node is ready until the next block is final.

**Test.** `monitoring::node_is_not_ready_until_the_new_epoch_has_a_final_block`. `status` uses the same predicate.
