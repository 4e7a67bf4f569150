# A blocked disk multiplied a node's memory

Found by a tester (a model), who blocked `fsync` on one validator and one producer at 40,000 trades/s.

**Cause.** Execution paused only when 64 final blocks awaited the disk, whatever their size. Each holds its result tree, a ledger view and its index entries, which is 11 MiB at that rate. A producer never leaves the streams,
so it then kept up to 256 further final blocks.

**Fix.** Execution also pauses at an estimated 128 MiB of unpublished blocks, but never below eight blocks. While that holds, a leader or a producer keeps only as many further final blocks as are unpublished.

| Peak memory in MiB, one run each on three cores | Blocked validator | Its peer | Blocked producer | Its peer |
|---|---|---|---|---|
| `eb350c3` | 931 | 194 | 1,540 | 463 |
| With the fix | 357 | 198 | 492 | 560 |

All 5,400,000 trades settled with the fix, and both nodes recovered.

| Option | Verdict |
|---|---|
| One budget of permits for every decoded block | Not built. A validator already leaves the streams after a lag in confirmations, and the catch-up has a window in bytes, so only these two queues grew |
| A limit of `max_block_size` confirmations | Not built. At peak load one unpublished block would pause execution, and so would every ordinary sync |
| A smaller retained lag for every lagging producer | Not built. One that is short of CPU time would have to fetch whole blocks beside the streams, instead of their write sets |

**Cost.** At 40,000 trades/s, execution pauses after a sync of 6 s instead of 32 s. Nothing changes up to about 7,000 confirmations per block. Eight blocks of `max_block_size` still take about 1.1 GiB.

**Still open.** The queue of the checkpoint thread holds 64 blocks of any size. A blocked disk does not fill it, because the storage thread stops first. A smaller queue would delay votes during a long checkpoint, which was not measured.

**Test.** `blocked_disk_limits_the_large_blocks_of_a_producer…`.
