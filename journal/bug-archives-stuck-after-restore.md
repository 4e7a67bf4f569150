# Archives stay `syncing` after a restore that leaves blocks on no node

**Found** by a tester (a model), who restored a whole network from backups in which a pruning node was over `retention_blocks` ahead of both archives. **Open.**

**Cause.** The blocks in between exist nowhere. An archive loads no snapshot, so it waits for the next one for ever, and a `syncing` node refuses every read. The pruned history is then unreadable, and no node prunes again.

**Options.** Both were reasoned about, and neither was built, because each gives wrong answers.

| Option | Why not |
|---|---|
| The archive loads a snapshot | A snapshot has no expired index entry, so the archive would call old settled trades unknown |
| A `syncing` archive answers | It would deny later trades, or show the earlier trade of a reused id. Only reads of a single block are safe, and every answer carries a height, which must not decrease |

**Test.** `archive_that_cannot_catch_up_serves_its_blocks` is expected to fail.
