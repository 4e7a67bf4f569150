# The member index

A statement or a feed decoded every block of its range, so it cost what the chain had traded. On a chain of 25 minutes, a statement took
5 s whether it had 50,000 trades or 1.5 million, and of 200 at once, 112 got 429. The target is 0.5 s plus 3 µs per trade of the member.

## Options

| Option | Result |
|---|---|
| A bitmap of heights per member and day, as in [read paths](../clients/read-paths.md) | Built, and removed. The guess that a quiet member skips most blocks was wrong: one with 1,365 trades in 600 blocks has a trade in most of them |
| Positions in the log, per member | Not built. Blocks are compressed, and a proof needs the digests of other members' leaves |
| A copy of each result with its Merkle path | Not built. A path has about 400 bytes |
| A copy of the results per member, and each block's leaf digests in pages of 32 | Chosen. A proof reads the pages of its leaves and the roots of the others |

The index is derived from the log by a thread of its own, so no vote waits for it, an old data directory needs no migration, and a damaged
file is deleted.

## Measurements

AMD EPYC, 32 vCPU, with builds and other clusters beside it (load average 7 to 137). The new build had no LTO. `a79798b` wrote the chain:
4 validators, 1,000 members, and `bench --rate 15000 --duration-s 300 --signing agent`. The versions then ran alternately on copies of it, under
`scripts/measure_reads.py --height 600 --members utility-000 utility-030 utility-900 --concurrency 1000`. Their CSV bodies were identical.
Times are in seconds, over three runs.

| Trades of the member | CSV before | After | Proven before | After | Feed from genesis before | After |
|---|---|---|---|---|---|---|
| 1,365 | 0.52 to 0.65 | 0.01 | 1.4 to 1.6 | 0.02 to 0.03 | 1.8 to 1.9 | 0.04 to 0.05 |
| 39,729 | 0.63 to 0.72 | 0.08 to 0.12 | 1.4 to 1.7 | 0.13 to 0.18 | 1.7 to 1.9 | 0.17 to 0.21 |
| 1,065,471 | 2.5 to 3.8 | 2.0 to 2.4 | 2.0 to 2.2 | 1.2 | 2.1 to 2.4 | 1.2 to 1.4 |

A fourth run, the first on the unindexed directory, took 2.6 s for the largest statement. That read lifted the indexer's limit, and 7 s later
the smallest statement took 0.04 s.

Of 1,000 statements at once from one validator, 22 to 26 succeeded before. Now all do, in 2.9 to 3.1 s. This needs both the index and a queue
timeout of 60 s instead of 2 s; they were not measured apart. With that validator in every quorum and 3,000 trades/s, they took 3.9 to 4.4 s,
and p99 over 10 s was 619 to 639 ms, against 607 to 622 ms without them.

Live followers share the cached block, and gain nothing. With 1,000 of them, `bench --rate 60000 --duration-s 8` lost no result, at a p99 of
1.6 to 1.7 s before and 1.4 to 2.2 s after. Those builds also differ in their data path.

## Costs

The index took about 150 bytes per trade, as much as the rest of the data directory. With 3% of a core it did not keep up with the bursts of
60,000 trades/s. The first read of a block that is not indexed yet costs what it did before. The limit now [counts elapsed time](../data-path/one-machine-limits.md#the-cpu-of-a-validator-has-doubled).
