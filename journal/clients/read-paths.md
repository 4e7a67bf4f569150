# Read paths

Feeds, statements and exports read many blocks on nodes that also vote. They must not delay a vote, and their memory must not
grow with the member's trades.

All figures are from an AMD EPYC with 32 vCPU and ext4 on a virtual disk, with a release build without LTO. Builds and other
clusters kept the load average between 45 and 190, so the figures are upper bounds and small differences mean nothing.

## Design

Only the chosen options were built. The others were reasoned about.

| Problem | Chosen | Rejected |
|---|---|---|
| Keeping scans off the vote's path | One thread per scan with niceness 10, a queue of four 64 KiB chunks, and no use of the feeds' cache | The blocking pool: its threads are shared with receipt lookups, and an unprivileged thread cannot regain its priority. Niceness 19: a preempted scan can hold the lock of the store's catalogue |
| Finding a day's trades | A binary search for the trading window, then a bitmap of heights per party and UTC day, which the first statement fills for all members | An index written at finalization, which adds work per trade on every node for a read that happens daily |
| Trusting a statement | A proof per trade, and the sums against the proven positions | Agreement of f + 1 validators: 34 scans per statement, and impossible once they have pruned. The whole feed of the window: complete, but it rebuilds every block's tree on each request |
| Verifying a feed page | The last block's certificate, and the hashes of the headers before it | A certificate per block, at about 1 ms for each of 172,800 blocks a day |
| Content of an export | Blocks and proofs | Write sets as well: a replay derives them, and they would be the only bytes that an export cannot check as it arrives |

The index does not help a member that trades for the day in every block, which is the case below. Such a statement costs one
read of the window. Only a copy of the trades per member would avoid that, and the [member index](../storage/member-index.md) has since replaced the bitmap.

## Timings

`scripts/measure_reads.py target/release/hinterland RATE 40`, on 4 validators. The member is the busiest of 40.

| Median of 200 requests, ms | 3,000 trades/s: 120,000 trades | 30,000 trades/s: 1,200,000 trades |
|---|---|---|
| `/v1/status`, `/metrics`, `/v1/overview`, `/v1/directory` | 0.17 to 0.24 | 0.11 to 0.20 |
| `/v1/evidence` | 0.42 | 0.24 |
| `/v1/blocks/{height}` | 0.49 | 0.32 |
| Account, and with positions | 0.38, 0.57 | 0.30, 0.63 |
| Trade; the first request rebuilds the block's tree | 0.85; first 5.5 | 0.65; first 36 |
| `/v1/results` | 0.42 | 0.19 |

| Three runs | The member has 47,405 trades | The member has 470,771 trades |
|---|---|---|
| A full feed page in JSON, median and worst | 70, 85 ms | 88, 108 ms |
| Statement route in CSV, median and worst | 0.24, 0.24 s | 2.0, 3.7 s |
| `/v1/chain`, median and worst | 0.14, 0.16 s for 23 MB | 1.5, 1.7 s for 222 MB |
| `hinterland feed` from genesis, before the change below | 0.38 to 0.40 s | 4.4 to 4.7 s |
| `hinterland statement` | 0.31 to 0.39 s | 2.7 to 3.9 s |
| `hinterland audit export` | 0.39 to 0.43 s | 2.0 to 2.4 s |
| `hinterland audit replay` | 0.8 to 1.2 s | 5.3 to 6.2 s |
| The validator's peak memory before and after the scans | 51, 63 MiB | 131, 131 MiB |

With `30000 100`, the member had 1,176,872 trades. Its statement took 6.2 to 6.5 s, and the JSON form of 299 MB raised the
validator's peak memory from 147 to 149 MiB. The replay of the 3,000,000 trades took 12.4 to 13.8 s.

Everything is constant or linear. The replay is the slowest, and its profile is flat: it is the validators' own execution,
with SHA-256 first at 9%. The feed was next. It fetched, verified and printed in turn, and printing now has its own thread.
For 720,000 events, run alternately, that took 2.72, 2.52 and 2.66 s before, and 2.06, 2.08 and 1.80 s after.

A feed rebuilds the tree of every block, however few of its results are the member's. At these rates a day of 3,000 trades/s
would take about a quarter of an hour to catch up. That is an extrapolation.

## Effect on finality

`hinterland bench --rate 3000 --duration-s 6` ran alternately without and with two continuous statement scans on each of the
4 validators. The median from seal to finality was 117, 157 and 241 ms without, and 189, 123 and 202 ms with. The load
average rose to 190 meanwhile, so this shows neither an effect nor its absence. It needs repeating on a quiet machine.

## Receipt files

`hinterland submit` of 120,000 rows took 14 s here, of which the chain took 2.5 s and reading the file about 1 s. The guess
was file creation, and it was half right. `perf` also showed `_Unwind_Backtrace`: each receipt first tried to verify an
existing file, and with `RUST_BACKTRACE=1` each of those errors captured a backtrace under a global lock. Hex encoding
allocated a string per hash.

A C program that creates 60,000 files of 2,400 bytes in one directory gave the floor, in one run each:

| Threads | Elapsed | System time |
|---|---|---|
| 1 | 1.94 s | 1.9 s |
| 2 | 1.66 s | 3.2 s |
| 4 | 1.97 s | 7.1 s |
| 32 | 2.32 s | 24.1 s |
| 4, with `O_TMPFILE` and `linkat` | 1.44 s | 5.3 s |

The directory's lock serialises creation, so 120,000 files take about 3.5 s. `O_TMPFILE` gains too little for code that only
Linux runs. `submit` now creates the file first, encodes hex on the stack, and writes on 4 threads. The three changes were
measured only together, alternately with the old binary:

| | Elapsed | User time |
|---|---|---|
| Before | 13.6, 15.7, 15.8 s | 12.5, 13.6, 29.0 s |
| After | 6.7, 6.4, 6.3 s | 2.7, 2.8, 2.7 s |

The rest is the kernel's. Going further means fewer files, or several directories.
