# The capacity targets on one machine, again

The work on CPU time, members, pacing and failures since [the first check](capacity-targets.md) was mostly timed in single runs, on different builds. These runs check one build.
Most rows improved, but **the goodput of an overload on one core fell to a third.** [Performance](../../docs/reference/performance.md#latency-and-throughput) has the commands and targets.

## Method

Each of two series had a new virtual machine: AMD EPYC (Zen 3, without AVX-512), 32 vCPU and 128 GiB. We first wrote and deleted 32 and 64 GiB on tmpfs. A benchmark ran with `--duration-s 20`.
The first series alternated `c6622ec` and `2ce0b7b`. The second ran only `add98d7`, so its comparisons are with other instances of that machine. Its time ran out after 16 runs, so most rows have one.

## The first series

| Benchmark | Figure | `c6622ec` | `2ce0b7b` |
|---|---|---|---|
| `six-cores` | p99 (ms) | 675, 26,477, 31,703 | 672, 19,235, 1,613 |
| | A validator's memory (MiB) | 54, 95, 87 | 93, 127, 95 |
| `short-blocks` | p99 (ms) | 335, 721, 678 | 334, 1,092, 489 |
| | Late packets (%) | 0, 6.7, 5.0 | 0, 22.4, 0.5 |
| | A validator's memory (MiB) | 51, 53, 53 | 93, 98, 97 |
| `base-rate` | p99 (ms) | Not run. `c548b2c` had 712, 711, 713 | 777, 760, 713 |
| Each column's runs together | The time that the vCPU waited for the host (s) | 1, 459, 448 | 188, 840, 274 |

**This series mostly failed as a comparison,** because the host withheld CPU time from both builds. Only the first pair of `six-cores` and of `short-blocks` looks undisturbed, and its latencies are equal.
One pair cannot exclude a small regression. The memory is consistent: a validator needs about 40 MiB more. We suspect [huge pages](../data-path/huge-pages.md), but did not run without them.

## The second series

The vCPU waited 52 s for the host during the four runs that included `high-rate` and `members-burst`, and 3 to 14 s in each other group of four.

| Benchmark | Figure | `b40a542` or `c548b2c` | `add98d7` |
|---|---|---|---|
| `members-one-core` | p99 (ms) | 747, 750, 716 | 656, 660, 662 |
| | A validator's cores | 0.49, 0.50, 0.45 | 0.257, 0.280, 0.276 |
| | Stored bytes per trade | 135 | 133, 134, 132 |
| `one-core-overload` | Settled trades/s | 225,000, 191,000, 204,000 | **73,000, 76,000, 72,000** |
| | `quota_exceeded` | 0, 0, 0 | **2,415, 0, 105,360** |
| `one-core` | Trades refused, and without a result | 936,540 and 2,041,972 | None. 285,000/s settle, at a p99 of 7.0 s |
| `one-core-paused` | p99 (ms) | 21,800 | 782 |
| `backlog-withheld` | Settled trades/s, and `quota_exceeded` | 158,000 and 1,774,776, on `d27c643` | 297,000 and 0 |
| `base-rate-poor` | p99 (ms) | 722 | 720 |
| `high-rate` | p99 (ms) | 915, 904, 893 | 882 |
| `high-rate-region-isolated` | p99 and gap (ms) | 3,688 and 1,008 | 1,121 and 641 |
| `members-base-rate` | p99 (s) | 13.3, 9.0, 8.5 | 1.6 |
| `members-burst` | p99 (s) | 12.4, 10.3, 21.4 | 8.4 |
| | A validator's memory (MiB) | 637, 629, 608 | 558 |
| `members-leader-killed` | p99 and gap (ms) | Not run | 5,100 and 747 |

## The worse runs

- **`one-core-overload` regressed in all three runs.** `d27c643` [still settled 247,000/s](../data-path/long-overloads.md#full-size). No slot was missed and no term changed. A validator used only 0.25 to 0.34 cores,
  and the trades that settled waited 3.9 to 4.7 s for a slot on average. So the blocks were small while a backlog waited.
- **350,000 trades/s collapsed in the same way,** in its one run: 66,000/s settled, 57% had no result 8 s after the load, none was refused, and a validator used 0.38 cores. An [earlier build](cpu-per-trade.md) had a p99 of 1,222 ms for 13 s.
  The offered rate alone does not decide it, since 400,000/s and 600,000/s settled 285,000 and 297,000/s.
- **We suspect pacing,** whose last change (`297dca0`) had not run at full size. We did not isolate it, and kept no logs.
- **One-core validators reached 814 to 1,024 MiB** in the runs at 240,000 trades/s and above.
- **`high-rate` has 882 ms,** against 839, 842 and 861 in runs of 14 s on `409b51f`. The host withheld 21 s of CPU time during it.
- **`members-base-rate` fills its cores,** so its one run says little. A build shortly before it had 6.2 s in a run of 28 s.
- **`members-one-core` has no margin in CPU time.** Its second run has exactly the limit of 0.28 cores.

## Next steps

1. Alternate `one-core-overload` on `297dca0` and its parent, with `RUST_LOG=info,backlog=debug`.
2. Find the highest rate that holds 1.5 s. The best evidence on this build is the 240,000/s of `one-core-paused`.
3. Repeat the first series on an undisturbed host, also with `MIMALLOC_ALLOW_THP=0`.
4. Run what was left out: `members`, `members-paused`, `high-rate-doubled`, `members-backlog-hub`, and the bursts in which a producer or validators fail.

## Whether one commit causes the low goodput

We suspected `ceb41bd`, which keeps pacing on through the dips of a backlog. `one-core-overload` ran alternately on `add98d7` and on that build with the commit reverted, both without link-time optimization, on a third instance.

| Build | Settled trades/s | `quota_exceeded` | Seconds that the vCPU waited for the host |
|---|---|---|---|
| `add98d7` | 70,000, 270,000, 232,000 | 16,008, 0, 0 | 0.4, 40, 76 |
| Reverted | 110,000, 84,000, 98,000 | 76,449, 0, 0 | 2.4, 678, 526 |

The low rate is a mode that a run enters or avoids: the same build had it in four of six runs. The host starved two runs of the reverted build. Its one undisturbed run was slow too, with changes of the term, so reverting is not shown to help, and we did not.
