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
