# Fewer batches, chunks and copies with many members

This continues [What a member costs](many-members.md). [Hints for signatures](../protocol/signature-hints.md) have their own entry.

## Problem

With 2,000 members at 40,000 trades/s a validator needed 0.45 to 0.50 cores, against a target of 0.28. At 3,000 trades/s, 110 nodes and `bench` needed 18 cores, and had a p99 of 8.5 to 13 s on twelve.

## Method

    hinterland-scenarios benchmark members-one-core --duration-s 26
    hinterland-scenarios benchmark members-base-rate --duration-s 26

They ran on an idle AMD EPYC (Zen 3) with 32 vCPU, built with frame pointers. CPU time per thread is from `/proc`, and its division from `perf record -g` with inlined functions resolved. A vCPU is one of two
threads of a core, so the same work takes about half as long again when all are busy. **The profiles are one run each**, and other changes landed between them.

## Where the time goes

ms/s of one validator, with hints and before the changes below.

| Work | 40,000 trades/s, 4 validators | Grows with |
|---|---|---|
| Signatures of 4,950 batches per second | 74 | Batches |
| Digests and checks of trades | 32 | Trades |
| Decoding of runs | 38 | Trades and names |
| Signatures of chunks | 17 | Chunks |
| Forwarding to 15 peers | 40 | Bytes, and other nodes per validator |
| Execution, of which accounts and day heads are 22 | 73 | Trades and members |
| Encoding for the log | 40 | Trades and names |
| Proofs for the feeds that had moved to it | 11 | Trades |
| All | 402 | |

At 3,000 trades/s with 100 validators on all 32 vCPU, a validator took 137 ms/s: 54 on the protocol thread, 50 in the verifier and 22 in execution. The verifier's 22 µs per batch showed that its groups were still small: it halved
its wait towards each slot without a lower bound.

## Roofline

Each member with a trade signs once per block, and every node verifies that. At 9.5 µs and with 1,980 and 810 such members, that is 38 and 15 ms/s per node. With cold caches
(`cargo run --release -p hinterland-ledger --example members`, thin LTO), a whole block took:

| Members, trades | Decode | Verify | Replay | Finalize | Sum, as ms/s |
|---|---|---|---|---|---|
| 2,000, 1,500 | 1.3 ms | 12.0 | 5.5 | 0.8 | 39 |
| 2,000, 20,000 | 7.4 ms | 29.1 | 28.5 | 2.3 | 135 |

Twelve cores leave a validator 88 ms/s when they are completely busy. The block's 39 become about 60 on shared cores, and votes, chunks and the log need over 25 more. So that row has no slack even at the floor, and its p99 of 600 ms would
need finality within 90 ms, in which twelve cores replay the block 110 times. At 40,000 trades/s, 110 nodes of 135 ms/s, 7 producers and `bench` leave 32 vCPU nothing for the network or the log.

## Changes

| Change | Why | What it costs |
|---|---|---|
| Within one site, an active member flushes at 128 trades instead of 48 | The 100 largest members made a fifth of the batches | The burst before the slot has about 54% of the trades instead of 43%, by calculation. Between sites it queues on links, so 48 stays there |
| A member flushes once per block for 2 to 6 minutes after a late block | At 3,000 trades/s, 1,130 batches per block would be 810. Always doing so would add 20 to 120 ms in networks that have CPU time to spare | That delay, for some minutes after any stall or delayed batch, with 500 members or more |
| In a crowded network of one region, a partial chunk's wait counts to 5 ms before the slot instead of δ | Every producer sent a chunk each 3 ms during the last 50 ms | Nothing that we measured. Between regions a batch in that time may still reach the primary, so the rule is unchanged there |
| A node prepares the members' keys at its start | 110 nodes otherwise spend 5 core-seconds on it in the first blocks | 50 ms at low priority per start, with 2,000 members |
| Producers send fast streams directly to a group of few validators in one region | Four validators each forwarded 3.75 times the sum of the streams | A producer sends 15 copies of its own stream instead of 2 |

## Result

Each row is **one run** on the idle machine, and includes the [work per trade](../data-path/validator-cpu.md) that had landed by then. The first row is from [an earlier series](../measurements/capacity-targets.md).

| Build | `members-one-core`: a validator's cores, p99 (ms), stored bytes per trade | `members-base-rate`: p99 (s) |
|---|---|---|
| Before | 0.45 to 0.50, 716 to 750, 135 | 8.5 to 13.3 |
| Hints and a first change of the groups, under `perf`, 26 s | 0.398, 704, 141 | 15.6, with fallback attempts |
| The first four changes and the final groups, 20 s and 28 s | 0.323, 689, 143 | 6.2, and 1.2 to 2.5 in the first twelve seconds. `perf` ran from about the 19th |
| Direct streams too, and faster execution | 0.269, 657, 134 | Not run |

The flush size lowered the batches from 4,950 to 4,550 per second. The stored bytes differ between the runs for a reason that we did not measure. Twelve cores still do not carry 3,000 trades/s among 2,000 members.
The rows with 100 validators at 40,000 trades/s, on six cores and with 120 ms blocks were not run.

Only the direct streams were timed alone: a devnet of 4 validators, 7 producers and 40 members at 32,000 trades/s, on five busy vCPU without LTO, alternately. The figures are ms/s of the protocol thread.

| Other nodes | | Validator | Producer | p50 (ms) | p99 (ms) |
|---|---|---|---|---|---|
| 3 leaders, 2 archives | Relayed | 102, 94, 101 | 122, 115, 120 | 472, 471, 471 | 755, 794, 731 |
| | Direct | 78, 78, 79 | 125, 126, 127 | 541, 480, 495 | 1,037, 756, 829 |
| 1 leader | Relayed | 87, 88, 103 | 110, 99, 128 | 420, 1,673, 434 | 693, 2,988, 707 |
| | Direct | 83, 88, 90 | 135, 141, 144 | 428, 447, 452 | 693, 714, 734 |

The cost moves to the producers, and the sum does not fall. Where all nodes share busy cores, the median was 10 to 70 ms worse in five of six pairs. We kept it because a validator is the smaller machine.

`hinterland account` lists 9,001 accounts in 0.16, 0.20 and 0.24 s on a devnet, so it needed no change.

## Not built

| Option | Why not |
|---|---|
| Cheaper formats for summaries and day heads | All per-member hashes are 1.4 ms of a 20 ms block. SIMD could save about half, and both clients would change |
| One lookup per name instead of two | About 1 ms/s at 40,000 trades/s |
| Verifying in groups at the API, or on producers | 89 of the APIs' 778 ms/s at 3,000 trades/s, and a wait on the path of every batch. One ms/s of a validator weighs as much as 110 of a single process |
| Fewer probes | They are a sixth of the clients' messages, but they also keep each connection open |
| Index entries of 42 bytes instead of 48 | It is what would bring the stored bytes under 130: the index takes 47 per trade, the journal 31 and the log 53 |

## Wrong guesses

- The first profiles, on a busy machine and without LTO, blamed the allocator and the per-member tables. With LTO and on a quiet machine, execution was a sixth of the time.
- We did not expect the relays to matter with four validators. They also serve twelve producers, leaders and archives.
- A change of the verifier's schedule failed four simulator tests in turn. The simulator charges no time for verification, so the change had only shifted its random numbers. One of those tests failed on 4 of 15 seeds without it,
  because clients avoided a producer whose stream lagged.
