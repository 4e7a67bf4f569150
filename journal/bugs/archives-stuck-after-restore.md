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
| Skip the blocks while the other archive is down | Tried, after a reviewer (a model) noted that the archive stays `syncing` until the dead one is removed. An archive that was restored from an abandoned branch then served an abandoned block, where it now answers 503. The wait loses nothing, because no node prunes meanwhile |
| Apply the log from height 1 when the gap closes | A wrong conclusion would cost days on a long chain |

**Cost.** While blocks are lost, a lookup of a trade that had expired by the snapshot, or never existed, fails. Feeds still give the old trades, as do statements whose days the gap does not touch. An export [fails at the gap](export-lacks-blocks-before-gap.md). The health checks fail and pruning pauses, as for any lost block.
When the gap closes, the archive is `recovering` while it applies the blocks again.
`archive_finds_an_expired_trade_below_lost_blocks` and `nodes_prune_the_blocks_after_lost_ones` are expected failures. Ending either needs a declaration that the blocks will never return, which no node can know.

Two later bugs were in the return to the earlier generation: [an older gap](older-gap-keeps-archive-index-incomplete.md) and [a lost signal](signal-lost-during-restart.md).

**Not covered.** A reviewer (a model) restored a network, and later the archives from a backup of the abandoned branch that was older than the retention. They then serve that branch below the gap. Only the lost blocks link the two sides of a gap, so with today's data this case and a valid one look the same. `archives_that_are_restored_from_an_abandoned_branch…` is an expected failure.

| Option | Result |
|---|---|
| An archive hides the blocks below its gap, as other nodes do | Tried. It serves no abandoned block, but after a valid restore the whole earlier history gets 503 for ever, and `archives_skip_blocks_that_no_node_has…` fails. That is the original bug, whose trigger the manual does not forbid |
| Compare the earlier index with the snapshot's | Not built. It sees only trades that have not expired, and the backup is older than the retention |
| An archive stores the id of the first new block after each start beside its key, outside the backups | Not built. It needs a new file, and misses a backup that ends below that block, or a lost file |
| Pruning nodes keep the ids of the blocks that they delete | Not built. It needs a new file and peer message, and covers no block that was pruned before, or skipped by a snapshot |

**Tests.** `feed_page_ends_before_a_missing_block`, `archives_skip_blocks_that_no_node_has_and_apply_them_once_one_does`, `archive_skips_lost_blocks_only_once_a_dead_archive_is_removed`, `archive_keeps_later_entries_after_a_snapshot…` and `statement_ignores_missing_blocks_after_its_trading_window`.

**Superseded** by [links and declarations of lost blocks](../storage/history-state-machine.md), with which the expected failures above pass.
