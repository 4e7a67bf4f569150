# Archives stayed `syncing` after a restore that left blocks on no node

**Found** by a tester (a model), who restored a whole network from backups in which a pruning node was over `retention_blocks` ahead of both archives.

**Cause.** The blocks in between exist nowhere. An archive loaded no snapshot, so it waited for the next one for ever, and a `syncing` node refuses every read. The pruned history was then unreadable, and no archive stored a new block.

**Fix.** An archive loads a snapshot once the other archives are connected and all peers have refused its next block for 5 s. The name of the new generation marks it. A file did at first, and a reviewer (a model) showed that a kill during its deletion made the index look complete. Every entry of that index is the latest of its
identity, but an absence proves nothing, so the archive answers it with 503.

The conclusion can be wrong: a peer may still be fetching the block, or the operator may find a better backup. The archive therefore keeps its earlier generation, and returns to it when the gap closes.
A statement's search for its first and last block also failed on a gap outside its window, and now passes over it. A feed page ends before a gap, where it failed as a whole.

| Rejected option | Why |
|---|---|
| A `syncing` archive answers | It would deny later trades and accept rotated keys, and every answer carries a height, which must not decrease |
| Merge the earlier index into the new one | A lost block may have reused an id, so an old result need not be the latest |
| Apply the log from height 1 when the gap closes | A wrong conclusion would cost days on a long chain |

**Cost.** While blocks are lost, a lookup of a trade that had expired by the snapshot, or never existed, fails. Feeds still give the old trades, as do statements whose days the gap does not touch. An export fails at the gap, and can lack the last blocks before it. The health checks fail and pruning pauses, as for any lost block.
When the gap closes, the archive is `recovering` while it applies the blocks again.

**Not covered.** A reviewer (a model) restored a network, and later the archives from a backup of the abandoned branch that was older than the retention. They then serve that branch below the gap. No fix is possible: only the lost blocks could tell the branches apart. `archives_that_are_restored_from_an_abandoned_branch…` is an expected failure.

**Tests.** `feed_page_ends_before_a_missing_block`, `archives_skip_blocks_that_no_node_has_and_apply_them_once_one_does`, `archive_keeps_later_entries_after_a_snapshot…` and `statement_ignores_missing_blocks_after_its_trading_window`.
