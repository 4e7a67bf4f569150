# A restart marked missing blocks as pruned

**Found** by reading, by a model, and then shown by a tester (a model). A node that restarted during its backfill reported no missing block and answered 410 `pruned`, although no archive had
stated that it held those blocks.

**Cause.** The pruned height was not stored. A start took every absent block below the oldest stored one and outside `retention_blocks` for pruned.

**Fix.** The file `pruned` holds the height. It is written before a segment is deleted, and when the height rises over an absent block.

A first fix gave a directory without an intact file, as earlier releases leave it, the old estimate once. A backfill that was unfinished at the upgrade then passed the health checks. Now those blocks are missing until the archives
state them. The estimate only keeps their reads at 410, which sends clients to the archives, and keeps the node ready. A reviewer (a model) showed that failing `/health/ready` too left a load balancer no node after the upgrade. An archive that lacks those blocks is not ready.

**Cost.** Two more syncs per deleted segment. After the upgrade, a node that has pruned fails `status`, and fetches old blocks onto at most half of its disk, until the archives have finished their first scrub.

**Tests.** `restart_marks_as_pruned_only_blocks_that_the_archives_have_stated`, `blocks_that_an_earlier_release_may_have_pruned…` and `start_without_a_stored_pruned_height_continues_the_backfill`.
