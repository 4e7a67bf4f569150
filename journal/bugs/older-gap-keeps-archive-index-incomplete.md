# An older gap kept an archive from returning to its complete index

**Found** by a reviewer (a model) by reading, and then shown with real processes. An archive had [skipped blocks](archives-stuck-after-restore.md), and had also lost its first segment. After the skipped blocks came back, lookups of expired and unknown trades still got 503.

**Cause.** The return waited for every block from height 1, although it applies only those above the earlier generation's checkpoint.

**Fix.** The running node and the start both require the blocks from that checkpoint.

**Cost.** If that checkpoint is damaged too, the archive may stop at the older gap and load another snapshot. Lookups of the trades that have expired since the first snapshot then get 503 as well.

**Test.** `archive_returns_to_its_index_although_an_older_block_is_lost`.
