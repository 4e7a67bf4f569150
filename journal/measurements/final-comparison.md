# The final build on one machine

These are all runs of `dbd653b` behind [Performance](../../docs/reference/performance.md#latency-and-throughput), which has the targets. The [low goodput of an overload](../data-path/pacing-lock.md) did not recur.
**Most targets of capacity are still missed.**

## Method

Each of two series had a new virtual machine: AMD EPYC without AVX-512, 32 vCPU and 128 GiB, with data on tmpfs. We first wrote and deleted 32 GiB there. The builds have link-time optimization.
The command was `hinterland-scenarios benchmark NAME --duration-s 20`. No run is left out. The *wait* is the time that the vCPU waited for the host, summed over all of them, and ‡ marks 90 s or more.

No run of `dbd653b` had a `quota_exceeded`. Every trade got its result, except in `one-core-overload`, which ends with its load. Cores are those of the nodes and `bench`, and memory is that of the median validator.

## Against `d178784`

The builds alternated for three rounds. `d178784` has no random trade ids, and does not report CPU time or memory. The wait is known only per round: 17, 7 and 10 s in the 84 s of `d178784`, and 7, 32 and 127 s in the 185 s of `dbd653b`.

| Benchmark | Build | Round | p50 / p99 (ms) | Seal to final p50 (ms) | Gap (ms) | Missed slots | Late packets (%) | Cores | MiB |
|---|---|---|---|---|---|---|---|---|---|
| `base-rate` | `d178784` | 1 | 454 / 710 | 151 | 512 | 0 | 0 | | |
| | | 2 | 452 / 711 | 150 | 508 | 0 | 0 | | |
| | | 3 | 452 / 712 | 150 | 514 | 0 | 0 | | |
| | `dbd653b` | 1 | 447 / 710 | 150 | 509 | 0 | 0 | 5.7 | 63 |
| | | 2 | 460 / 729 | 150 | 608 | 0 | 0.16 | 5.7 | 64 |
| | | 3 ‡ | 458 / 777 | 149 | 594 | 0 | 0.93 | 6.0 | 64 |
| `high-rate` | `d178784` | 1 | 653 / 985 | 266 | 670 | 0 | 0.02 | | |
| | | 2 | 612 / 896 | 247 | 671 | 0 | 0 | | |
| | | 3 | 666 / 1,758 | 247 | 890 | 0 | 1.35 | | |
| | `dbd653b` | 1 | 562 / 845 | 215 | 645 | 0 | 0.14 | 21.0 | 132 |
| | | 2 | 583 / 871 | 231 | 652 | 0 | 0.25 | 21.4 | 133 |
| | | 3 ‡ | 636 / 1,712 | 226 | 961 | 0 | 2.46 | 21.4 | 139 |
| `six-cores` | `dbd653b` | 1 | 501 / 1,886 | 146 | 1,546 | 0 | | 4.7 | 66 |
| | | 2 | 415 / 667 | 126 | 559 | 0 | | 3.9 | 63 |
| | | 3 ‡ | 680 / 4,198 | 154 | 2,400 | 8 | | 5.2 | 81 |
| `short-blocks` | `dbd653b` | 1 | 258 / 334 | 144 | 147 | 0 | 0 | 10.2 | 64 |
| | | 2 | 256 / 331 | 143 | 136 | 0 | 0 | 10.0 | 64 |
| | | 3 ‡ | 270 / 729 | 145 | 222 | 0 | 1.29 | 11.1 | 65 |
| `members-one-core` | `dbd653b` | 1 | 389 / 659 | 51 | 528 | 0 | | 8.7 | 177 |
| | | 2 | 391 / 659 | 51 | 531 | 0 | | 8.6 | 216 |
| | | 3 ‡ | 424 / 1,119 | 54 | 875 | 0 | | 9.9 | 217 |

Between regions, `d178784` sent 35 Mbit/s at the base rate and 148 to 152 at the high rate. `dbd653b` sent 38 and 168 to 170, with its random ids.
In `members-one-core` a validator used 0.271, 0.270 and 0.298 cores, and stored 126, 126 and 132 bytes per trade.

## The second series

Only `dbd653b` ran. The wait is the guest's steal time during each run. The time sufficed for three runs of four benchmarks and one of ten others. `members-paused` and `four-cores` did not run.

| Benchmark | p50 / p99 (ms) | Settled trades/s | Gap (ms) | Missed slots | Cores | A validator's cores | MiB | Wait (s) |
|---|---|---|---|---|---|---|---|---|
| `one-core` | 2,734 / 4,379 | 318,621 | 819 | 0 | 27.2 | 0.999 | 1,083 | 1 |
| | 2,384 / 3,049 | 350,546 | 756 | 0 | 26.6 | 0.992 | 1,072 | 1 |
| | 3,385 / 4,026 | 329,064 | 741 | 0 | 26.8 | 0.996 | 1,051 | 9 |
| `one-core-overload` | | 360,610 | 789 | 0 | 26.1 | 0.920 | 1,052 | 1 |
| | | 359,055 | 750 | 0 | 25.2 | 0.932 | 1,065 | 1 |
| | | 356,906 | 778 | 0 | 26.4 | 0.947 | 1,096 | 3 |
| `one-core-paused` | 502 / 777 | 218,066 | 4,474 | 8 | 16.3 | 0.589 | 775 | 1 |
| | 510 / 789 | 218,188 | 4,455 | 8 | 16.2 | 0.605 | 948 | 0 |
| | 508 / 785 | 221,051 | 4,094 | 7 | 16.4 | 0.607 | 852 | 1 |
| `six-cores-producer-killed` | 428 / 688 | 2,858 | 541 | 0 | 4.2 | 0.034 | 67 | 0 |
| | 418 / 684 | 2,850 | 538 | 0 | 4.0 | 0.032 | 67 | 0 |
| | 418 / 670 | 2,844 | 557 | 0 | 4.0 | 0.032 | 67 | 0 |
| `base-rate-poor` | 491 / 750 | 2,862 | 528 | 0 | 6.8 | 0.052 | 68 | 93 ‡ |
| `high-rate-doubled` | 5,927 / 8,643 | 42,737 | 1,648 | 0 | 26.9 | 0.226 | 255 | 6 |
| `high-rate-region-isolated` | 616 / 1,221 | 29,604 | 638 | 0 | 20.6 | 0.177 | 147 | 6 |
| `members-base-rate` | 6,488 / 9,945 | 2,463 | 1,372 | 12 | 12.0 | 0.090 | 113 | 3 |
| `members` | 15,589 / 18,399 | 20,607 | 1,317 | 9 | 31.2 | 0.244 | 336 | 6 |
| `members-burst` | 9,363 / 12,993 | 64,791 | 1,422 | 0 | 29.2 | 0.558 | 617 | 122 ‡ |
| `members-leader-killed` | 4,788 / 6,631 | 79,098 | 961 | 0 | 30.5 | 0.636 | 583 | 4 |
| `members-producer-killed` | 4,702 / 6,922 | 78,542 | 1,127 | 0 | 29.7 | 0.624 | 567 | 1 |
| `members-minority-killed` | 1,916 / 5,550 | 78,623 | 1,157 | 0 | 25.2 | 0.690 | 521 | 1 |
| `members-minority-wiped` | 3,275 / 5,988 | 73,260 | 827 | 0 | 24.5 | 0.667 | 624 | 2 |

## The worse runs

- **`members-base-rate` had 9.9 s on an undisturbed machine,** against 1.6 s in the [one run of `add98d7`](capacity-targets-again.md#the-second-series). Other earlier builds had 6.2 to 13.3 s. Its cores are full, so a small change
  in CPU time moves the latency by seconds. We did not alternate these two builds. A [later comparison with `edb5b93`](#against-edb5b93) had 2.3 to 2.8 s, and cannot exclude a small regression.
- **`members-burst`, `members-leader-killed` and `high-rate-doubled` are also worse than before:** 13.0 against 8.4 s, 6.6 against 5.1 s, and 8.6 against 5.5 s. The first was starved, and the last ran for 20 s instead of 12.
  The earlier runs were on other instances.
- **`six-cores` had 1,886 ms in the least disturbed round,** with a gap of 1.5 s. We kept no logs of it. `d178784` has no such benchmark, so it is still [not known](six-cores.md#not-measured) whether that row regressed since then. [Against `edb5b93`](#against-edb5b93) it did not.
- **`base-rate` is worse than on `d178784` in two of three pairs.** Those two runs had late packets, and the time from seal to final is equal.
- **`one-core-overload` reaches its limit of 360,000 trades/s in one run of three.** The others miss it by under 1%. Each settles more than `one-core` does.

## Against `edb5b93`

Later, `edb5b93` and `dbd653b` alternated for three rounds on a third virtual machine, an AMD EPYC with 32 vCPU. Each run executed `six-cores` and then `members-base-rate`, with 20 s of load each.
The wait is the time that the vCPU waited for the host in the 69 to 71 s of both. These are all runs. Every trade got its result, and every run missed its target.

| Benchmark | Build | Round | p50 / p99 (ms) | Gap (ms) | Cores of all validators | Of all producers | Wait (s) |
|---|---|---|---|---|---|---|---|
| `six-cores` | `edb5b93` | 1 | 434 / 716 | 756 | 3.53 | 0.68 | 0.67 |
| | | 2 | 441 / 712 | 606 | 3.46 | 0.65 | 0.22 |
| | | 3 | 402 / 652 | 535 | 3.01 | 0.57 | 0.14 |
| | `dbd653b` | 1 | 405 / 661 | 552 | 3.08 | 0.59 | 0.15 |
| | | 2 | 428 / 693 | 523 | 3.21 | 0.62 | 0.29 |
| | | 3 | 435 / 706 | 676 | 3.51 | 0.68 | 0.34 |
| `members-base-rate` | `edb5b93` | 1 | 1,089 / 2,251 | 716 | 8.86 | 1.61 | 0.67 |
| | | 2 | 1,205 / 2,357 | 827 | 8.60 | 1.68 | 0.22 |
| | | 3 | 929 / 1,800 | 786 | 8.63 | 1.63 | 0.14 |
| | `dbd653b` | 1 | 1,149 / 2,824 | 748 | 8.65 | 1.78 | 0.15 |
| | | 2 | 1,090 / 2,257 | 796 | 8.74 | 1.74 | 0.29 |
| | | 3 | 1,617 / 2,798 | 1,059 | 8.87 | 1.79 | 0.34 |

- **`six-cores` did not regress between these builds.** The median p99 is 712 ms before and 693 ms after, and the 1,886 ms did not recur.
- **`members-base-rate` may have regressed slightly.** The median p99 rose by 24%, from 2,251 to 2,798 ms. It is worse in two of three pairs and the ranges overlap, so three rounds do not decide it.
  The producers used more CPU time in every pair, 9% in the median. The cause was not measured. The 9.9 s did not recur.
