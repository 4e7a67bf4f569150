# Reading the trade index before the seal

## Problem

A validator at 40,000 trades/s retains about 180 million identities. The filter stops growing at 256 MiB, so about one absent identity in a hundred passes it, and each of those reads a page of every run.
That took 0.53 µs per trade after the seal with the runs in memory, which is half of the rest of the replay. Runs that are not in the page cache add a disk read each.

## Options

| Option | Verdict |
|---|---|
| The ledger looks a batch up in the final state on its arrival and stores the answer with the batch. The replay checks the blocks that have become final since | The first plan, not built. The replay would probe the tables of one or two more blocks, which costs about what the filter and the memtable do. The ledger would have to keep those tables, and tie each answer to a height, a branch and an index. A mistake there settles a trade twice |
| Only warm the page cache | Not built. The replay would still pay for the system calls and the checksums |
| The index keeps the results of its own reads | Chosen |
| A filter per small run | Not built. By estimate it would halve the reads, and cost every node 25 ns per entry, also with a small index |

Runs are immutable and cover consecutive heights. So "the latest entry of this identity up to height h" never changes, and a lookup that has it reads only the runs above h. Nothing outside the index knows of the
cache. Forks never reach the index, the rules apply retention to whatever it returns, and a snapshot or a restore opens another index with an empty cache. The second party's confirmation finds the first one's result.

## Measurement

`index_benchmark /dev/shm/DIR ENTRY_COUNT` on two cores of an AMD EPYC (Zen 3), at a load average of 50 from other work. After the inserts it runs 400 blocks of 25,000 new identities, and prefetches
every other block, twice as both parties would. The figures are ns of wall time per identity, from one run each.

| Entries | Lookup without a prefetch | After a prefetch | The prefetch | Insert, CPU of all threads | Peak memory |
|---|---|---|---|---|---|
| 40 million | 91 | 102 | 111 | 518 | 206 MiB |
| 180 million | 525 | 156 | 548 | 789 | 373 MiB |

With 180 million entries, 0.37 µs per trade leaves the critical path, for 0.18 µs more in all. With 40 million the prefetch gains nothing, so it starts at 67 million. Runs on a cold disk were not measured, and
neither was a whole node with such an index.

## Test

`prepared_and_unprepared_execution_give_the_same_blocks` builds random forks from fresh copies of the batches on an index in memory. A second ledger replays them with prefetched lookups on disk, names that were resolved on
another fork, drafts and threads, across admissions, retention, snapshots and restores. It failed under each of three mutations: a lookup that ignores the runs above a prefetched height, and the replay or the result tree using name
indexes of another directory.
