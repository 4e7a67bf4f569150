# Taking trades off the path from sealing to voting

**Superseded** by [streams and regional relays](streams.md).

## Problem

The [baseline](../measurements/baseline-first.md) took 71 to 74 ms from sealing to finality. Each of 110 nodes received 280 KB, decoded it,
verified about 104 signatures, replayed, and only then wrote the block, all after the seal.

Hardware: AMD EPYC, 32 vCPU, ext4 on a virtual disk. The load is `hinterland bench --rate 3000` on the default devnet.

## Whole blocks or streamed batches

| Design | Built | Verdict |
|---|---|---|
| Whole blocks | `8135f77` | The baseline. It remains the fallback |
| Hash-chained bundles per producer, and a block that names seven tips | No | Needs rules for forked and missing bundles in the ledger and in consensus |
| Streamed batches, and a block that lists their digests | `bde3af5` | Chosen. It is a layer below the protocol, so no safety rule, stored format or fault mode changed. A block costs 32 bytes per batch |

## Each change

Runs of 9 to 15 s on new virtual machines, which differ from each other by about 10 ms. Only rows with a pair of values in one
cell were measured alternately on one machine.

| Change | Seal to final p50 (ms) | Other effect |
|---|---|---|
| Streaming, and writing a block while it is replayed (measured together) | From 71–74 to 58–60 | |
| The finalizing certificate goes to validators 10 ms after producers (`7a71738`) | 58, 58 → 59, 60 | Publication 6.1, 5.8 → 2.8, 2.1 ms |
| The client's middle flush at 20 ms before the last, not 6 | 59, 60 → 59, 58 | p99 585, 576 → 574, 573 ms, which is within the noise |
| No middle flush (not kept) | 59, 59 | p99 625, 615 ms, because a late last flush delays 65 ms of trades. With 2 ms more margin 583, 574 ms. It saves about 4% of the CPU |
| [Packed batches and cheaper replay](../ledger/trade-path.md) | From 58–60 to 48–50 | Replay 8 → 4 ms under contention |
| tmpfs in place of the disk, as a bound | From 60 to 48–50, before the previous row | |
| mimalloc without purging (not kept) | 60, 61, against 60 | |

The delay of the certificate was expected to shorten the second round, since the producer then verifies it undisturbed. It did
not. The gain is in the producer's fsync, which no longer queues behind 100 others.

## Baseline against result

`8135f77` and `dacec10` alternately on one machine, 20 s per run.

| | p50 (ms) | p99 (ms) | Seal to final p50 | Seal to final p99 | Cores | Memory per node (MiB) |
|---|---|---|---|---|---|---|
| Baseline | 465, 498, 489 | 1,168, 1,189, 1,133 | 78, 86, 83 | 334, 268, 254 | 5.3, 6.0, 5.5 | 66 to 68 |
| Result | 324, 326, 318 | 579, 572, 572 | 60, 53, 53 | 75, 68, 71 | 5.3, 4.9, 4.8 | 33 |

The baseline has a p99 under 1 s only in some runs. Its tail here was not profiled.

## What bounds the rest, and what was not tried

At 3,000 trades/s, BLS verification and Ed25519 verification of batches are each about a quarter of the nodes' CPU time, and
both are on the critical path. On one machine 110 nodes repeat them on 32 vCPU. With a core per validator,
[seal to final is 40 to 45 ms](many-machines.md) including the network.

[Signatures](../protocol/signatures.md), [the transport](transport.md), [relaying](relaying.md) and [the rounds](../protocol/voting-path.md) continue from
here. Executing batches as they arrive was not built.
