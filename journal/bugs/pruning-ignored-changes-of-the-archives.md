# Pruning ignored changes of the archives

**Found** by reading, by a model. After an archive was replaced, no node pruned again, and no configuration could name the new one, so every disk would fill. After archives were
removed, the pruned blocks had one copy or none, and `status` exited 0.

**Cause.** The pruner knew only `history.archives`, which names archives of the genesis file.

**Fix.** `history.archives` may name archives that were added later. Once a configured archive has been removed, the pruner needs the statements of all archives of the current epoch. With fewer than two of those it sets the pruned height to 0, before it publishes
a block of that epoch. The pruned blocks are then missing, so the health checks fail until the node has fetched them.

**Cost.** An epoch with fewer than two archives needs disk space for the whole chain on every node.

**Tests.** `configuration::history_may_list_archives_of_a_later_epoch_but_no_other_role`, `missing_blocks::pruning_continues_after_an_archive_is_replaced` and `missing_blocks::nodes_fetch_their_pruned_blocks_when_only_one_archive_remains`.
