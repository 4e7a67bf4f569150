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

SCALING

The rules and then the result tree are the critical path on four cores. The result tree could be split by subtree, which was not built.

The simulator turns the pool off, because its tests count allocations per thread. `prepared_and_unprepared_execution_give_the_same_blocks` compares one thread with the pool on every block.
