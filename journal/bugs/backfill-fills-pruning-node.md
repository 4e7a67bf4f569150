# A backfill filled the disk of a pruning node

A tester (a model) gave a validator an empty disk while one archive was down. It fetched the whole chain, filled the disk and could not restart.

Until all archives have stated their heights, every old block counts as missing, and the backfill had no bound on space.

A pruning node now fetches blocks beyond its retention only while half of its disk is free. The cost is that it reports them as missing until the archives state them.

Test: `backfill_omits_the_blocks_beyond_the_retention_once_the_disk_is_half_full`.

**Superseded** by [one budget for the disk](../storage/disk-budget.md).
