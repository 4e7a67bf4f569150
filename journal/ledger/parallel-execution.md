# Execution on several cores

## Problem

A validator with two cores replayed 20,000 trades on one of them while the other was idle. Threads started only at 131,072 confirmations, and at most three, because
[an earlier measurement](trade-path.md#threads-wall-time-against-cpu-time) had few members, whose accounts and heads cost little. With 2,000 members those are the largest part.

## Decision

From 16,384 confirmations, a block runs on a `rayon` pool of up to four threads.

| Stage | Threads |
|---|---|
| Signatures that were not verified on arrival | One share per thread |
| Lookups of identities | One, ahead of the rules |
| Rules | One. Each settlement depends on the balances that the previous ones left |
| Result tree; accumulators and batch ids | One each, beside the next row |
| Accounts, day heads and new pending groups | Any, in parts of 16 participants or 64 groups |

Optimistic parallel execution of the rules was not built. One member is party to a quarter of the trades under Zipf's distribution, and a confirmation costs about 0.1 µs, which is less than the bookkeeping of a conflict.

## Measurement

`taskset -c CORES target/release/examples/replay SCENARIO`, column `replay`, in µs of wall time per trade, with thin LTO on an AMD EPYC (Zen 3).

The machine had 32 vCPU and ran only these six cases, at the same time. The CPU time of all threads and stages is in parentheses.

| Scenario | One core | Two cores | Four cores |
|---|---|---|---|
| `TwoSided/2000/20000` | 1.09, 1.11, 1.18 (3.5 to 3.6) | 1.16, 1.00, 0.87 (3.6 to 4.0) | 0.84, 0.72, 0.76 (3.8 to 4.1) |
| `TwoSided/100/250000` | 1.09, 1.13, 1.10 (1.6 to 1.7) | 0.80, 0.73, 0.65 (1.5 to 1.6) | 0.59, 0.60, 0.54 (1.5 to 1.8) |

The estimate for 20,000 trades on two cores was 0.7 µs, and one run gained nothing. Two vCPUs may be threads of one core, which was not checked.

By the times of the stages, the rules and then the result tree are the critical path on four cores. The result tree is now hashed in subtrees of 1,024 leaves on any thread, with the same root.
That step was not timed alone on quiet cores. Four-core validators [use 1.7 cores at 600,000 trades/s](../measurements/cpu-per-trade.md#four-cores), and a block is final 0.2 to 0.3 s after its seal.

## One core

`hinterland-scenarios measure --network loopback --validators 4 --archives 2 --pin-validators -- --rate RATE --duration-s 12 --warm-up-s 4` on the same machine, one run each. The threads are in ms of CPU time per second.

| Trades/s | Huge pages | p99 (ms) | Cores | Protocol | Executor | Verifier | Index | Log |
|---|---|---|---|---|---|---|---|---|
| 205,000 | Yes | 812 | 0.84 | 447 | 206 | 80 | 38 | 31 |
| 220,000 | No | 884 | 0.91 | 471 | 230 | 81 | 35 | 33 |
| 220,000 | No | 2,763 | 0.99 | 506 | 275 | 72 | 58 | 26 |
| 235,000 | Yes | 1,534 | 0.99 | 513 | 302 | 58 | 43 | 32 |

A trade costs 4.1 µs, with or without huge pages, and the aim of 400,000 trades/s allows 2.5. Execution takes 1.0, and the protocol thread 2.1. In a profile at 100,000 trades/s, that thread's largest parts were
the signatures of chunks with 0.47 µs, the kernel with 0.3 and the decoding of columns with 0.3.

## Tests

The simulator turns the pool off, because its tests count allocations per thread. `prepared_and_unprepared_execution_give_the_same_blocks` compares one thread with the pool on every block.
