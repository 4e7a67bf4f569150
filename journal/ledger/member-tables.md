# The cost of a participant in a block

## Problem

With 2,000 members, a block of 20,000 trades replayed in 41 ms on one warm core, against 16 ms with 100 members, and a block of 1,500 trades took 7.5 ms. On a real node those
were about 52 and 18 ms. A hundred validators on one machine replay at the same moment, so that time is multiplied by the validators per core.

Timers between the stages of `execute_block` showed where it went, after change 1 below. The figures are ns per trade.

| Participants, trades per block | Lookups | Rules | Result tree | Day heads | Accumulators | Accounts | Pending |
|---|---|---|---|---|---|---|---|
| 100, 100,000 | 241 | 284 | 136 | 68 | 70 | 70 | 6 |
| 2,000, 20,000 | 200 | 364 | 181 | 216 | 53 | 292 | 6 |
| The same, with half of the sellers late | 361 | 484 | 194 | 241 | 58 | 319 | 727 |
| 2,000, 1,500 | 428 | 1,294 | 539 | 1,245 | 78 | 1,177 | 22 |

A participant that traded cost about 6 µs. Its hashes, 13 blocks of SHA-256 and 4 of BLAKE3, account for 0.7 µs. The first guess was that the hashes of the day heads were the cost, and that their format had to
change. The profile showed cache misses instead: `Trie::find_entry` and the allocator's free lists were the two largest functions. Each participant took five descents of
eleven nodes and about 16 allocations.

## Changes

No root and no format changes.

1. **Names are resolved once.** The verification, the replay and the result tree each looked every name up. The batch's verdict now keeps the indexes.
2. **Flat tables.** Accounts and day heads are pages of 16 shared entries, with all digests in one array per level. An update loads 16 entries at a time, one pointer deep after another, so that their misses
   overlap, and hashes the inner nodes with SIMD. Execution appends each settlement to one list, instead of to four vectors of its parties, and a counting sort divides it at the end.
3. **Groups of 256 confirmations** replace batches as the unit of the lookups. A batch of 10 paid for ten allocations and overlapped no miss with its neighbours.
4. **Pending groups are not decoded** to be hashed or dropped, and a compaction does not parse what it has just encoded.

`taskset -c N target/release/examples/replay SCENARIO`, column `replay`, in µs per trade, with thin LTO on an AMD EPYC (Zen 3). **Other work shared the machine, at a load average of 20 to 60**, and a busy sibling
thread slows a run by 40%. Each change alternated with its parent. The parents differ between the rows, because other changes to the rules landed meanwhile.

| Change | Scenario | Parent | With the change |
|---|---|---|---|
| 1 | `TwoSided/2000/20000` | 1.48, 1.55, 1.60 | 1.35, 1.39, 1.50 |
| | `TwoSided/100/100000` | 0.92, 0.87, 0.95 | 0.86, 0.84, 0.86 |
| | `TwoSided/2000/1500` | 5.42, 5.92, 5.84 | 5.70, 7.35, 7.26 |
| 2 | `TwoSided/2000/20000` | 1.82, 1.69, 1.64 | 1.35, 1.41, 1.64 |
| | `TwoSided/100/100000` | 1.24, 1.31, 1.12 | 1.04, 1.18, 0.99 |
| | `TwoSided/2000/1500` | 7.10, 8.22, 5.64 | 4.15, 3.32, 3.30 |
| | `TwoSided/9000/1500` | 19.3, 17.0, 15.3 | 6.8, 7.0, 5.8 |
| 3 | `TwoSided/2000/20000` | 1.23, 1.19, 1.34 | 1.17, 1.20, 1.46 |
| | `TwoSided/100/100000` | 1.10, 1.60, 1.06 | 1.59, 1.54, 1.00 |
| | `TwoSided/2000/1500` | 3.15, 3.69, 3.09 | 2.89, 3.35, 2.88 |
| 4 | `Delayed/2000/20000` | 1.89, 1.91, 1.84 | 1.63, 1.80, 1.59 |
| | `Delayed/2000/1500` | 4.15, 3.70, 4.14 | 3.42, 3.86, 3.90 |

Change 1 shows no gain in small blocks, where the two slow runs had a slower verification too. Change 3 gains only in small blocks. Large batches were meant to gain as well, because a shorter group should keep its
prefetched lines in the cache, and that did not show.

The next table has all four changes, and the exposure check that the rules gained in the same hours. With few members the replay is unchanged.

| Scenario | Before | After |
|---|---|---|
| `TwoSided/100/100000` | 1.08, 1.26, 1.22 | 1.52, 1.12, 1.01 |
| `TwoSided/2000/20000` | 1.97, 1.97, 1.79 | 1.21, 1.28, 1.18 |
| `TwoSided/2000/1500` | 5.91, 6.36, 6.51 | 3.04, 3.57, 3.35 |
| `TwoSided/9000/1500` | 14.9, 13.3, 14.7 | 5.9, 5.8, 6.6 |

## What it costs

Every version of the state has its own digests: 128 KB per table with 2,000 participants, and 640 KB with 10,000. A checkpoint rebuilds the trie of the day heads, because a snapshot's chunks are its subtrees.

## Not chosen

| Option | Why not |
|---|---|
| Huge pages (`MIMALLOC_ALLOW_THP=1`) | 1.58, 1.01, 1.02 against 1.78, 1.09, 1.09 with 2,000 members and 20,000 trades, and 3% in small blocks. An [earlier run](../data-path/one-machine-limits.md) needed 3 GB more for 110 nodes |
| No purging (`MIMALLOC_PURGE_DELAY=-1`) | No gain in the same runs |
| Entries inside the pages | Only reasoned about. A copy of a page would raise two reference counts per unchanged entry instead of one |
| A cheaper format for the day heads | Only reasoned about. It could save about 0.2 µs per participant, and needs both clients changed |

## What remains

With 2,000 members and 1,500 trades, hash functions are now about 40% of the replay. Each block hashes a summary for every participant, whether it traded or not. The benchmarks have one or two
delivery days per participant. After a year, a changed head also rewrites a fuller bucket and about four inner nodes of its own trie, which was not measured.
