# A restart marked missing blocks as pruned

**Found** by reading, by a model, and then shown by a tester (a model). A node that restarted during its backfill reported no missing block and answered 410 `pruned`, although no archive had
stated that it held those blocks.

**Cause.** The pruned height was not stored. A start took every absent block below the oldest stored one and outside `retention_blocks` for pruned.

**Fix.** The file `pruned` holds the height. It is written before a segment is deleted, and when the height rises over an absent block. A directory without an intact file, as
earlier releases leave it, gets the old estimate once. Starting from 0 instead would make every node fetch its pruned blocks until the archives had finished their first scrub.

**Cost.** Two more syncs per deleted segment.

**Test.** `pruning::tests::restart_marks_as_pruned_only_blocks_that_the_archives_have_stated`.
