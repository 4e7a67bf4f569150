# From sealing to finality: the work of each round

**Partly superseded** by [three delays](three-delays.md). The turns for finalizing certificates at short block intervals remain.

## Problem

After [trades had left this path](../data-path/data-path.md), sealing to finality took 51 to 53 ms against a target of 40, and p99 was 563 to
579 ms against 560. The shortest latency at any block interval was 66/115 ms (p50/p99) against 42/61.

Hardware: AMD EPYC, 32 vCPU, ext4 on a virtual disk, with no other load. The load is `hinterland bench --rate 3000` for 5 to 8 s
on the default devnet, on tmpfs for short intervals. Each table is from one new virtual machine. They differ by about 10%.

## Propose before the leader's replay

The leader replayed a block before it proposed it. Validators replay in parallel, so this cost the shorter of one replay and one
network delay. On one machine the guess was 12 ms: the leader's replay competes with 109 others.

| | To the proposal (ms) | First round | Seal to final p50 |
|---|---|---|---|
| Before | 17.7, 15.8 | 12.1, 15.3 | 52, 51 |
| After | 8.6, 10.5 | 20.4, 20.6 | 51, 52 |

**The guess was wrong.** The time only moved, because the quorum's replay ends no sooner. The change stays for large blocks across
regions, where by reasoning it saves the network delay of 40 ms. That gain was not measured alone. A producer of invalid blocks now
wastes one round per leader, and a leader of invalid proposals lasts 250 ms longer.

## One certificate per block

A validator verified two certificates per block. The second only tells it that the block is final, which no receipt waits for. When
blocks are under 200 ms apart, validators now get that one in turns, and the next proposal repeats the first. The safety rules allow
this, since the first is the validators' lock. In the same change clients flush once per slot at such intervals, not twice. The two
were measured only together.

| Block interval | Cores before | After | Latency before | After |
|---|---|---|---|---|
| 60 ms | 19.3 | 14.5 | 78/116 | 92/163 |
| 40 ms | 24.5 | 19.1 | 136/184 | 67/120 |
| 30 ms | | 23.1 | | 103/148 |

The first row got worse: the mean wait for a slot was 57 ms, so about 40% of the single flushes missed theirs.

Chaining without confirmation rounds also needs one certificate per block. It was only reasoned about: finality then waits for the
next slot, so latency is about 2.5 intervals.

## The flush margin

Every client flushes at the same instant, and the median round trip does not cover the queue that this forms. These runs include the
[faster signatures](signatures.md), and the settings alternated.

| Margin | p99 with 500 ms blocks | Latency with 40 ms blocks |
|---|---|---|
| 2 ms, as before | 565, 558, 568 | 66/117 |
| 4 ms (chosen) | 554, 554, 556 | 60/102 |
| 6 ms; 7 ms for 40 ms blocks | 558, 567, 562 | 64/98 |

## The scheduling policy of validators

The guess was that a woken validator preempts the leader while it sends to the other 99. The validators of a running devnet were
changed with `chrt` and `renice`. The first two runs in each cell are from one machine, and the others from a second, in rotating order.

| Validators | p99 with 35 ms blocks (ms) | Seal to final p50 with 500 ms blocks (ms) |
|---|---|---|
| Unchanged | 147, 122, 92, 87, 115 | 43, 43 |
| `SCHED_BATCH` | 122, 78, 74, 74, 108 | 42, 41 |
| Niceness 5 | 122, 72, 81, 86, 75 | 44, 43 |
| `SCHED_IDLE` | 158, 88 | 44, 44 |

The median hardly moves, so the guess was mostly wrong. The tail gains, probably because fewer flushes miss their slot. Niceness 5
changed nothing beyond the noise at 90,000 two-sided and 170,000 agent trades/s. None is kept: they reach neither target, and help only
where clients share a saturated machine with 100 validators.

## Baseline against result

`8135f77` and `16a6419` alternately on one machine, on disk. The runs last 20 s at 3,000 trades/s and 8 s at 30,000.

| | Baseline | Result |
|---|---|---|
| p50 at 3,000/s | 337, 339, 336 | 312, 305, 305 |
| p99 | 581, 585, 583 | 555, 554, 550 |
| Seal to final p50 | 66, 69, 69 | 45, 45, 41 |
| Seal to final p99 | 78, 86, 85 | 56, 56, 55 |
| Cores | 3.6, 3.6, 3.6 | 3.7, 3.6, 3.5 |
| Memory per node (MiB) | 63, 61, 60 | 32, 33, 32 |
| p99 at 30,000/s, from a cold start | 2,310, 59% without a result, 2,374 | 1,299, 1,251, 838 |
| Cores at 30,000/s | 17.6, 22.6, 17.9 | 9.8, 9.9, 9.6 |

The baseline did far better here than in [an earlier comparison](../data-path/data-path.md#baseline-against-result), where its p99 was over 1.1 s
and it used 5.3 to 6.0 cores. This time 64 GiB of memory had been touched first. So the gain at 3,000 trades/s is 30 ms and no CPU.

The same comparison with `ee80606`, in runs of 12 s on a quiet machine, and with `8ef5783`, in runs of 15 and 8 s on a busy host:

| | Baseline | Result |
|---|---|---|
| Quiet: p99 | 584, 583, 592 | 556, 556, 554 |
| Seal to final p50 | 65, 68, 73 | 45, 46, 46 |
| Cores | 3.6, 3.6, 3.7 | 3.8, 3.8, 3.8 |
| Busy: p99 | 632, 1,170, 1,280 | 565, 572, 576 |
| Seal to final p50 and p99 | | 55 to 61, and 72 to 77 |
| Cores | | 5.2 to 5.3 |
| p99 at 30,000/s, from a cold start | 67 to 82% without a result | 1,318, 1,310, 1,504 |

With 40 ms blocks, `a944118` had a p99 of 70 to 74 ms against hotstuff's 117, on 14 cores. `ddfea25` had 111 to 115 against 120 to 123, on 18 cores, and on a
busy host `8ef5783` had 135 to 158 against 144 to 170. Those were different virtual machines. Alternately on one, whose host grew busier, `a944118` had 109, 114 and 166 ms
and `ddfea25` 110, 127 and 178. So the machine explains most of the difference, and the code may have lost up to 10%.

## What bounds the rest

**Seal to final, 41 to 45 ms.** Each round makes 100 validators sign, sync and, in the second, verify a certificate. The fsyncs on one
disk are 9 to 10 ms of the path, and the rest is CPU time of 110 nodes on 32 vCPU. With a core and a disk per validator the
network takes their place. Storing batches as they arrive would shorten the first fsync, and was not built.

**Short intervals, 56/81 ms with 40 ms blocks.** The profile with 30 ms blocks, in percent of all 32 vCPU:

| Protocol threads, mostly BLS | Receiving and verifying batches | Clients | Execution | Log | Idle |
|---|---|---|---|---|---|
| 38 | 17 | 8 | 7 | 2 | 26 |

A block costs about 600 ms of CPU time, which is 19 ms on all vCPU, and the leader's two aggregations and the receipt add about 8 ms
that nothing overlaps. A p50 of 42 ms needs blocks at most 25 ms apart, and from 30 ms down one block's work runs into the next:
25 ms blocks gave 121/167. So the cost per block would have to halve. [Individual Ed25519 votes](signatures.md) verify only 20%
faster at this size, and `mcl` 17%. Message authentication codes in place of signatures would do it, but they need n² bytes per
round, and a validator could not prove its lock. That was only reasoned about.
