# Huge pages and the allocator's purge delay

## Problem

A one-core validator at 300,000 trades/s took 12,000 page faults per second. Execution looks identities up in tables of several MB, and each miss of the translation buffer costs two page walks in a virtual machine.
Huge pages were off, because they raise an idle validator from 2.5 to 12.8 MiB, and [three earlier trials](../ledger/member-tables.md) had found little gain.

## Measurement

`hinterland-scenarios measure --network loopback --validators 4 --archives 2 --pin-validators -- --rate 300000 --duration-s 13 --warm-up-s 4`, one run each, on an idle AMD EPYC (Zen 3) with 32 vCPU.

| Allocator | Page faults/s | A validator's cores | Its executor (ms/s) | Peak memory (MiB) | p99 (ms) |
|---|---|---|---|---|---|
| Small pages, free memory kept for 4 s | 11,893 | Overloaded: 153,000/s settled | 308 | 890 | 10% had no result |
| `MIMALLOC_ALLOW_THP=1` | 3,388 | 0.95 | 346 | 888 | 1,443 |
| The same, and `MIMALLOC_PURGE_DELAY=10000`, which keeps it for 40 s | 15 | 0.86 | 267 | 816 | 976 |

The earlier trials had the middle row's setting. It returns memory in units of 64 KB, which splits the huge pages again. In a single process, huge pages alone took the replay of 200,000 trades from 746 to 682 ns per trade.

## Decision

Every process uses huge pages, returns memory only in units of 2 MiB, and keeps free memory for 10 s. A devnet of over 32 nodes and a measurement of over 200 validators turn huge pages off.

Switching them on only under load was considered. The pages that a node has touched by then stay small, and those are its busiest.

## Another allocator

With 2,000 members, 8% of a validator's time is in mimalloc, nearly all of it a cache miss on the next block of a free list. jemalloc keeps bitmaps instead, so it was tried with `thp:always`.
One validator had its own core on a busy machine, and the two builds alternated.

| Case | mimalloc | jemalloc |
|---|---|---|
| One process replays 2,000 members' blocks, ns per trade | 6,275, 6,062 | 5,707, 5,350 |
| A validator with 1,000 members at 20,000 trades/s, ns per trade in its protocol, verifier, executor and storage threads | 6,843, 5,636 | 5,740, 6,111 |
| Its peak memory (MiB) | 255, 203 | 141, 181 |
| A validator with 40 members at 100,000 trades/s, ns per trade in all threads | 2,266, 2,259 | 2,234, 2,306 |
| Its peak memory (MiB) | 467, 409 | 230, 282 |
| p99 (ms) | 643, 659 | 675, 699 |

A whole node gains no CPU time, but needs a third less memory. mimalloc's excess is not due to huge pages, since it needed 411 MiB without them, and three of its options changed nothing.
mimalloc stays. jemalloc locks its arenas, and the verifier and the index run at the lowest priority, so on a full core one of them could hold up the protocol thread. That may be the higher p99, and was not tested further.


## Where the memory goes

Huge pages raised a validator at 3,000 trades/s from 54 to 92 MiB, in two runs that differed only in `MIMALLOC_ALLOW_THP`. In bursts it needed more than its 512 MiB.
mimalloc has a heap profiler, which needs no other build: `MIMALLOC_PROFILE=FILE.heap MIMALLOC_PROFILE_TIME_INTERVAL=2`. It samples, and a snapshot every 2 s misses the peak within a block.

| One validator (MiB) | 3,000/s, 40 members | 100,000/s, 2,000 members, with a backlog of 3 s |
|---|---|---|
| Peak resident memory | 87 to 120 | 566 |
| The executable, without link-time optimization, which all nodes of a machine share | 29 | About the same |
| The largest snapshot of live objects | 11 | 284 |
| Of those, decoded batches | 3.5 | 128 |
| Their digests and verdicts | 2 | 36 |
| The tables, entries and settlements of blocks in execution | 2.5 | 52 |
| Chunks | 0.2 | 13 |

At the low rate nearly all is the allocator's. Each of about 18 threads has its own pages for each size class, of 64 KiB, or of 512 KiB for objects over 10 KiB, and keeps them when they are empty. A huge page makes their untouched parts resident.

The rise from 460 MiB after 36 s to 602 after 6 min at 100,000/s is about the growth of the index's filter, which we computed and did not measure. It takes 8 MiB for 3.6 million identities, doubles to 128 MiB at 34 million, and to 256 MiB at 67 million.
**A burst on a long chain therefore still exceeds 512 MiB.**

## Smaller pages

The validators of one network ran with different allocators, so they had the same blocks and the same host. The variants were loaded with `LD_PRELOAD` into a build without link-time optimization, on an idle AMD EPYC with 32 vCPU.
Each row is one run. A cell has the peak memory in MiB of each validator, and their mean CPU seconds. In the first row it has the medians of 20 validators.

| Load | Default | `MI_RETIRE_CYCLES=0` | `MI_ARENA_SLICE_SHIFT=15` | Both | `MI_ARENA_SLICE_SHIFT=14` |
|---|---|---|---|---|---|
| 3,000/s, 100 validators | 99; 0.89 s | 76; 0.90 s | 77; 0.89 s | 64; 0.90 s | 63; 0.90 s |
| 40,000/s, 2,000 members, one core each | 241, 253, 244; 7.03 s | 236, 239, 243; 6.95 s | 229, 231, 234; 7.04 s | 214, 206, 220; 6.95 s | 224, 208, 203; 7.01 s |
| 100,000/s, the same | 399, 446; 11.0 s | 419, 380; 11.1 s | 357, 372; 10.9 s | 386, 350; 11.1 s | 446, 370; 10.8 s |
| 200,000/s, 40 members, one core each | 451, 433; 8.06 s | 422, 428; 8.30 s | 427, 444; 8.00 s | 437, 413; 8.05 s | 433, 432; 8.54 s |

The first setting frees an empty page at once, so that other threads can use it. The second halves the pages, to their size on 32-bit processors. `.cargo/config.toml` sets both. Quartering the pages doubled the page faults at high rates, and cost 6% of the CPU time at 200,000/s.

These variants failed. Their two runs, at 100,000/s with 2,000 members, were overloaded, and the host withheld much CPU time. The figures are differences from the default in the same run.

| Variant | Memory (MiB) | CPU time |
|---|---|---|
| No huge pages | −69, −39 | +5%, +7%. At 3,000/s on six saturated cores +6%, which is why an idle node keeps them |
| Free memory is kept for 1 s | −45, −4 | 0, +3% |
| For 0.1 s | −70, −7 | −1%, +4% |
| `MIMALLOC_GENERIC_COLLECT=500` and `MIMALLOC_PAGE_FULL_RETAIN=0` | −51, −26, but nothing in three other comparisons | −2%, 0 |
| jemalloc with 16 arenas | −132, −90 | +3%, +10% |
| jemalloc with one arena and huge pages | −106, −130 | +2%, +7% |

We first guessed that the purge delay held the excess. At 3,000/s a quarter of the delay changed nothing, because the pages were not free.
