# 2,000 members on separate machines, after the fix of the stall

## Question

At 100,000 trades/s, [two of three runs](bare-quorum.md#the-two-stalls) stalled after 33 validators were killed. The simulator reproduces that with a model of one slow core, and shows a fix. One machine cannot run 100 validators at that rate.
Do real machines still stall, what is p99 after the kills, and what does a step from 40,000 to 100,000 trades/s cost? What are the figures of the final build?

## Method

Two sets of 114 machines had the sizes and links of [the earlier runs](where-the-time-goes.md#method). Every run was a new chain, with the clocks set before it, and [scaling](../../docs/reference/scaling.md#method) has the command.
A run with kills lasted 38 s, and every third validator got SIGKILL at 22 s, where the warm-up ended. Those runs logged with `phase=debug`. A step is a second set of four shards, so 1,000 members send 40,000 trades/s and the other 1,000 add 60,000.

## The first series

These builds had no link-time optimization. [Slow validators](../data-path/slow-validators.md#what-failed) has the change that followed.

| Build | Run | Result |
|---|---|---|
| `7b1e617b` | 100,000 trades/s, and 33 kills | A gap of 6.0 s, and 11 missed slots. 11% had no result 10 s after the load |
| `edb5b93b` | The same | A gap of 3.5 s, 6 missed slots, and a p99 of 7,950 ms |
| `7b1e617b` | A step from 40,000 to 100,000 | p99 per second of 898 to 1,367 ms before it, and 1,413 to 1,851 after |

In the first run, all 67 validators had sent their commit vote 4.2 s after the kill, and the fallback took another 1.5 s. The size limit then restarted at a third of the load. Neither was changed.

## The final series

The build is `dbd653ba`, with link-time optimization. The rows are in their order, and the steal time is in cores.

| Run | p50 (ms) | p99 (ms) | Gap (ms) | Steal: worst validator; median and worst producer | Notes |
|---|---|---|---|---|---|
| 40,000 | 646 | 1,229 | 724 | 1.2; 1.3, 3.6 | |
| 100,000, and 33 kills | 4,231 | 6,644 | 1,368 | 1.1; 2.4, 4.2 | 85,000 trades/s settled from 6 to 16 s after the kills |
| 40,000 | 632 | 945 | 609 | 1.1; 0.8, 2.6 | |
| 100,000, and 33 kills | 9,904 | None | 2,094 | 1.0; 1.6, 3.7 | 68,000. Seven missed slots, 3 s between two blocks' timestamps, and 2.4% without a result |
| 40,000 | 653 | 1,140 | 636 | 1.0; 2.2, 3.5 | |
| 100,000, and 33 kills | 5,702 | 7,135 | 1,528 | 0.8; 2.0, 4.4 | 91,000. One missed slot |
| 100,000 for 372 s | 952 | 1,716 | 1,241 | 0.7; 1.6, 2.4 | All 37.2 million settled, with five backup blocks. The worst second had 4,094 ms. Peak memory was 670 MiB at the median validator, and 774 at most |
| A step at 14 s. A producer is killed at 26 s, and the leader at 37 s | 915, 969 | 1,638, 1,651 | 867 | 0.9; 1.0, 4.1 | The two sets of shards. No missed slot |
| 40,000, 33 kills at 10 s, and restarts at 24 s | 798 | 1,415 | 954 | 1.0; 0.8, 2.4 | 14 were within three blocks of the chain after 8 s, and all after 20 s |
| 40,000, on `edb5b93b` without link-time optimization | 672 | 1,266 | 712 | 1.2; 0.6, 3.7 | A control. A validator took 0.50 cores and 249 MiB, against 0.41 and 201 in the next row |
| 40,000 | 650 | 1,036 | 628 | 1.2; 1.0, 3.2 | |
| 40,000 for 58 s, and the leader's region is cut off from 13 to 28 s | | 1,574 to 1,688 | 803 | 1.0; 0.9, 2.3 | In the other regions, whose worst second had 2,118 ms. The region's own members waited up to 23 s. Its validators were within three blocks of the chain 16 s after its return |

## What it shows

- **The long stall did not recur.** Validators lagged by at most 11 blocks before the kills, and the gaps were 1.4 to 2.1 s, where `b8802352` had up to 19 s on other machines.
- **The target after the kills is still missed,** and by more than in the one earlier run that did not stall. The last replay of a block ended 250 to 350 ms after the median one, mostly on four validators whose hosts took 0.5 to 1.1 of their two cores, and which had under 0.35 idle. The chain follows them.
- **The six-minute run was slower than that of `b8802352`** (1,539 ms and 602 MiB), on other machines. The two builds never ran side by side, so a regression of that size is not excluded.
- **40,000 trades/s miss 900 ms in all four runs,** and so does the control. A block is final 207 to 217 ms after its seal, and the best seconds have a p99 of 890 to 930 ms. We did not trace the trades that missed their block in the others.
- **A step is cheap.** Only a start from idle has several seconds with a p99 of 2 to 3.8 s.
