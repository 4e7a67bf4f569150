# The figures of release 0.1.0

**Superseded.** These are the last measurements of `a79798b`, kept as the baseline. [Streams and relays](../data-path/streams.md) replaced its data path, and
[three delays](../protocol/three-delays.md) and [attempts](../protocol/attempts.md) its voting rounds and stall blocks. [Performance](../../docs/reference/performance.md) and [scaling](../../docs/reference/scaling.md) have the current figures.

On loopback, 100 validators, 7 producers, 3 leaders and the load generator shared one virtual machine: AMD EPYC, 32 vCPU, ext4 on a virtual disk. Unless a row
says otherwise, the load was 3,000 two-sided trades/s with 500 ms blocks, and a figure is from one run of 8 to 20 s.

## Loopback: latency

Each row has three runs, in which the vCPUs together waited for the host for 0.3 to 0.8 s per second. With 1.1 s per second, p99 was 589 to
610 ms and the nodes used up to 4.7 cores. One run on tmpfs and a quiet host had a p99 of 545 ms, and took 38 ms from seal to final.

| Case | Target | Measured | |
|---|---|---|---|
| Latency p99 | ≤ 560 ms | 558, 558, 564 ms | **Missed** once |
| Seal to final p50 | ≤ 40 ms | 47, 47, 50 ms | **Missed** |
| Seal to final p99 | ≤ 80 ms | 57, 61, 71 ms | Met |
| CPU of all nodes | ≤ 4 cores | 3.87, 3.97, 4.01 | **Missed** once |
| 40 ms blocks on tmpfs: p50 | ≤ 42 ms | 57, 57, 72 ms | **Missed** |
| The same: p99 | ≤ 61 ms | 81, 102, 158 ms | **Missed** |
| 50 ms blocks on disk: p50 / p99, one run | | 71 / 103 ms | |

| [Stage](../../docs/internals/benchmarking.md#stages) | Mean | Floor | What sets the floor |
|---|---|---|---|
| Client queue, ingress and slot wait | 255 ms | 250 ms | Half a slot |
| Build | 3.9 ms | 2 ms | One execution |
| Dissemination and replay | 9.2 ms | 2.4 ms | One replay |
| Fsync | 9.4 ms | 8 ms | Twice 100 fsyncs on one disk |
| Votes | 23.4 ms | 13 ms | 110 nodes replay, sign twice and verify a certificate on 32 vCPU |
| Aggregation | 2.8 ms | 1.7 ms | Two aggregate verifications |
| Publication | 2.1 ms | 0.5 ms | One fsync |
| Receipt | 6.4 ms | 2 ms | 40 clients each verify a certificate |

The floors are computed from the time of each operation, and are not measured. Short block intervals are
[bound by CPU](../protocol/voting-path.md#what-bounds-the-rest): 40 ms blocks use 16 to 18 cores. Their p99 grows by a whole
interval once 1% of the trades miss their slot.

## Loopback: while a node fails

`hinterland-scenarios run NAME --seed 48271` reports the worst p99 in the 10 s after the fault.
[The table below](#fault-scenarios-on-loopback) has every scenario.

| Scenario | Target | Measured | |
|---|---|---|---|
| `producer-killed`, `leader-killed` | ≤ 700 ms | 553 and 554 ms | Met |
| The same at 30,000 trades/s, on tmpfs, with seed 2028 | ≤ 700 ms | 657 and 660 ms | Met |
| `producer-paused`, `leader-paused` | ≤ 1 s | 558 and 558 ms | Met |
| `validators-killed`, `validators-invalid` (33 of them) | ≤ 700 ms | 551 and 561 ms | Met |
| `producer-mute` | ≤ 1.3 s | 1,110 ms | Met |
| `producer-slow` (450 ms per block) | ≤ 1.1 s | 982 ms | Met |
| `leader-mute` | ≤ 2.2 s | 1,214 ms, and 1,545 ms over the whole run | Met |

A mute producer acknowledges batches and passes none on. The client resends them when its block is 550 ms late, in time for the
backup's block.

## Loopback: throughput

![Latency against offered load](../../docs/images/latency.png)

`scripts/plot_latency.py measure` repeats these runs on tmpfs and redraws the plot from [their data](../../docs/data/latency.csv).

| Case | Target | Measured | |
|---|---|---|---|
| A step from 3,000 to 30,000 trades/s for 60 s (`load-step`), on an unused disk | No refusal, no receipt after 2 s | No refusal, and up to 1.2 s | Met |
| Two-sided, on tmpfs | 100,000/s at p99 ≤ 1 s | 60,000/s at 0.73 s, and 80,000/s at 0.98 s. 100,000/s falls behind, at 2.1 s | **Missed** |
| `agent` signing, on tmpfs | 250,000/s at p99 ≤ 2 s | 150,000/s at 1.1 s | **Missed** |
| `agent` signing, on disk for 12 s | | 60,000/s at 0.69 s | |
| `per-trade` signing, on tmpfs | | 3,000/s at 773 ms, on 23 cores | |
| Beyond capacity | Within 10% of the peak | `agent`: 112,000 to 136,000/s of 400,000 in three runs. Two-sided: 37,000 to at least 76,000/s of 140,000 in four | **Missed** |

The rates beyond capacity are the verified results over the load and a drain of 10 s. They vary with the host, and the load generator, which
shares the saturated machine, saw gaps of up to 5.3 s between blocks. Other participants keep a
[p99 of 660 ms during a flood](../data-path/counterparty-pacing.md) that the block size limits, and of about 3 s if it saturates the machine that they share with the nodes.

On tmpfs throughput is bound by CPU. The disk sustains 0.55 GB/s after its first 13 GB. `load-step` writes 0.38 GB/s, so the lasting
limit on disk is about 40,000 trades/s. A new virtual machine is slower for its first run, because the first touch of each memory page is expensive.

## Separate machines: targets

All machines were virtual, with AMD EPYC cores, 4 GiB per core and a tunnelled network with a round trip of at least 2 ms. Links were unlimited, with an
MTU of 60,000 and BBR, which hid [the collapse on an ordinary network](../data-path/streams.md). Each run lasted 16 to 60 s on a new chain, after all clocks were set from one node.

| Case | Target | Measured in each run | |
|---|---|---|---|
| [100 one-core validators](#latency), one site | Seal to final p50 ≤ 50 ms | 36, 39 and 34 ms | Met |
| The same in four regions, 80 ms round trip | Seal to final p50 ≤ 280 ms | 263, 261 and 264 ms | Met |
| | Latency p99 ≤ 900 ms | 827, 845 and 852 ms | Met |
| [100 four-core validators](#throughput), 80 ms round trip, `agent` signing | 500,000 trades/s at p50 ≤ 750 ms | 720, 717 and 728 ms, with 24 relay groups | Met |
| [A producer killed](#faults-at-30000-tradess) at 30,000 trades/s | No missed slot; p99 ≤ 700 ms in the next 10 s | No missed slot; 696, 678 and 726 ms | p99 **missed** in one run |
| The leader killed at that rate | The same | No missed slot; 681, 715 and 709 ms | p99 **missed** in two runs |
| One of four regions cut off for 15 s at that rate | Gap ≤ 2 s | 1,111, 840 and 925 ms | Met |
| | Caught up within 30 s | 9.4, 7.1 and 9.3 s | Met |
| [1,000 validators](#1000-validators) on 100 machines | Latency p99 ≤ 1 s | 674 ms | Met |
| The same with 300 validators, a producer and the leader killed | Gap ≤ 5 s | Under 1.1 s | Met |
| The same, with every node restarted under load | Resumes within 5 s | 2.0 s | Met |
| [A validator](#sizing) at 1,000 validators, against 100 | CPU and memory ≤ 1.5 times | 1.11 and 1.15 times | Met |
| 1,000 validators on 1,000 machines | | Not run | |

### Latency

100 validators on one core each, leaders and producers on four, and 3,000 two-sided trades/s from one machine.
Across regions the client is not in the leader's region. Times are in milliseconds, each is the median of three runs, and the
[stages](../../docs/internals/benchmarking.md#stages) are means.

| Network | p50 | p99 | Client queue | Ingress | Slot wait | Build | Dissemination | Replay | Fsync | Votes | Aggregation | Publication | Receipt |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| One site | 312 | 559 | 183 | 6 | 69 | 3 | 7 | 3 | 3 | 17 | 4 | 3 | 13 |
| Four regions, 80 ms | 569 | 845 | 129 | 31 | 136 | 4 | 61 | 4 | 3 | 172 | 3 | 3 | 22 |

From sealing to finality a block takes six one-way delays, which are 240 ms across regions. TCP needed no tuning at this rate.

### Throughput

100 validators on four cores each in four regions with 80 ms round trips, leaders and producers on eight cores, `max_block_size` set to
1,000,000 and 24 relay groups, on release 0.1.0. Two `bench` shards with `agent` signing run in each region, and offer 500,000 trades/s together.
Each run measures 10 s after a warm-up of 6 s, and the percentiles are over all shards. No slot was missed and every trade settled.

| Run | 1 | 2 | 3 |
|---|---|---|---|
| Latency p99 (ms) | 1,315 | 1,038 | 1,300 |
| Seal to final p50 (ms) | 342 | 344 | 342 |

In the first and third run one shard had a p99 of 1.9 and 1.8 s, with slow receipts, and every other shard under 1.1 s. The cause is not established.

A validator uses 0.8 cores and 260 MiB, receives 200 Mbit/s, sends 150 Mbit/s (at most 460) and writes 110 MB/s. A producer uses
1.1 cores and about 600 MiB, and sends 1 Gbit/s. A block takes 65 ms to build and as long to replay.

### Faults at 30,000 trades/s

100 one-core validators, leaders and producers on four cores, and two-sided trades. Each column is one run, and
the targets above have the figures that they limit.

| One site: a producer is killed at 6 s, and the leader at 17 s | 1 | 2 | 3 |
|---|---|---|---|
| p99 from 2 to 5.5 s, before any kill (ms) | 791 | 736 | 686 |
| Slowest trade after 2 s (ms) | 845 | 818 | 816 |
| Seal to final p50 (ms) | 85 | 90 | 97 |
| Longest gap (ms) | 651 | 616 | 643 |

The rate alone reaches the target's 700 ms: two runs exceeded it before any kill.

| Four regions, 20 to 100 ms, 0.1% loss: the leader's is cut off for 15 s | 1 | 2 | 3 |
|---|---|---|---|
| Missed slots | 0 | 0 | 0 |
| p99 from 2 to 40 s, and the slowest trade (s) | 1.1, 1.7 | 1.0, 1.3 | 1.0, 1.6 |
| History checker, on 1.2 million trades | Passed | Passed | Passed |

The gap depends on the instant of the cut, and is longest while a producer of the lost region is sending. The cuts were timed for that.

### 1,000 validators

Ten validators run on each of 100 four-core machines at one site, and each leader, each producer and the client on eight cores.
The validators [relayed](../data-path/relaying.md) in groups of ten, whose members are on different machines. After a cold start all
nodes were active within 20 s.

One run of 60 s at 3,000 two-sided trades/s passes through these phases. All 180,871 trades settled, and the history of all 1,010 nodes
passed the checker. The last column is the same run with 100 validators, one per machine, where the kill takes 30.

| Trades scheduled at | Phase | p50 (ms) | p99 (ms) | Slowest trade (ms) | p99 with 100 (ms) |
|---|---|---|---|---|---|
| 2 to 23 s | No fault | 423 | 674 | 719 | 567 |
| 24 to 34 s | 300 validators, a producer and the leader are killed at 24 s | 410 | 660 | 702 | 565 |
| 34 to 42 s | Every node is killed at 36 s | 5,574 | 10,869 | 11,205 | 8,517 |
| 42 to 48 s | All are started at 42 s | 637 | 3,293 | 3,382 | 1,601 |
| 48 to 60 s | No fault | 416 | 678 | 724 | 574 |

On 300 machines, with three or four validators on each of 289 two-core ones, p99 was 648 ms without a fault. That run predates the latest fixes.

### Sizing

![Latency and each role's cost against the number of validators](../../docs/images/scaling.png)

Use per node at 3,000 trades/s, with 100 → 1,000 validators, in the two runs above before their faults. It includes the recorder's reads.
CPU excludes the tunnels, and bandwidth is the mean of message bytes between nodes. The plot's seal to final is that of the whole runs.
For higher rates see [throughput](#throughput).

| Role | Cores used | Memory (MiB) | Connections to peers | Disk per day | Ingress (Mbit/s) | Egress (Mbit/s) | Provide |
|---|---|---|---|---|---|---|---|
| Validator | 0.043 → 0.048 | 40 → 46 | 28 → 46 | 40 GB | 3 | 0.01 → 3 | 1 core |
| Leader in office | 0.08 → 0.52 | 49 → 90 | 218 → 2,018 | 40 GB | 4 → 10 | 2 → 23 | 4 cores |
| Producer | 0.09 → 0.11 | 61 → 95 | 218 → 2,018 | 40 GB | 3 | 40 → 59 | 4 → 8 cores, 4 Gbit/s for bursts |

Memory was read in a chain's first minute, and grows with the [trade index](../../docs/internals/storage.md). Disk is extrapolated from 12 s at a median of
0.45 MB/s, or 155 bytes per trade, without [pruning](../../docs/reference/configuration.md#history). The fastest-growing data directory had 0.66 MB/s.

## Long operation

These runs used one machine: AMD EPYC, 32 vCPU, ext4 on a virtual disk, shared with other work whose load average is given.
They have 4 validators, 2 producers and 2 leaders, and predate the latest fixes.

| Case | Target | Measured | |
|---|---|---|---|
| Soak: a validator's memory | ≤ 512 MiB | Median 238 MiB, and peak 474 MiB | Met |
| Soak: a validator's disk | Flat | Medians of 2,720, 2,831 and 2,857 MiB in the three thirds. A merge adds up to 1.4 GiB | Met |
| Soak: p99 in the segments without a fault | No higher at the end | Median 726 ms in the first third and 687 ms in the last. The worst segment, in the middle, had 1,626 ms | Met |
| An empty validator after the soak, under its load | Votes within 2 min | 7.5 s | Met |
| An empty validator with 260 million identities, at 3,000 trades/s | Votes within 2 min | 67, 69 and 75 s (load 9 to 42), and no slot is missed | Met |
| Every node killed and restarted, with 260 million identities | Resumes within 5 s | 0.9, 1.0 and 1.3 s (load 10 to 18) | Met |

The soak had one archive, 9 kills of one node, 1 kill of all nodes, 8 pauses and 4 empty disks. The longest gap between final blocks was 2.9 s at the
client, when all nodes were killed. Builds and tests shared the machine in the first and last quarter of an hour. 677 settled trades were submitted again, the
checker read 61,515 polls, and 5,200 lookups returned the original receipt. The archive's memory peaked at 542 MiB, with 37 GiB of data.

### A day's identities

These figures, and the table's last two rows, also predate the compression of the log.

```sh
cargo run --release -p hinterland-scenarios --example fill_devnet /dev/shm/day 260000000
scripts/measure_large_index.py target/release/hinterland /dev/shm/day --joiner-directory /tmp/joiner
```

`fill_devnet` takes 6 minutes to execute a day of blocks whose 500 deliveries are all still open. The nodes share its 25 GB on
tmpfs, the joining validator writes to the disk, and the 12.5 GB of the snapshot cross loopback. A link of 1 Gbit/s would need
100 s for them, so the target needs about 2 Gbit/s, and by its CPU time two cores. The time is proportional to the retained identities.

One node restores its state from the disk with a cold page cache in 0.9 to 1.3 s. A validator peaks at 373 to 400 MiB while it serves a
snapshot, and at 465 to 473 MiB while it loads one. A merge of an index of this size has not run in a node. A node that loads
a snapshot while it has a large, outdated index holds both Bloom filters for a moment, about 300 MiB more.

## Fault scenarios on loopback

`hinterland-scenarios run NAME --seed 48271` at the default size. Each scenario ran alone on a virtual machine with AMD EPYC,
32 vCPU and ext4 on a virtual disk. `load-step` ran first on its machine, because the disk sustains only 0.55 GB/s after a burst of 13 GB.

**No scenario violated a promise. 68 of the 69 passed, and `minority-slow` missed its target:** its p99 before the kill was 1,172 ms
against 1 s. Its host was busy, which is the likely cause: the vCPUs together waited for the host for 2.5 s per second.
It was repeated once, on a machine with under 1% of steal time, and passed with a p99 of 568 ms in the first 598 s.

The wait for the host was at most 0.09 s per second in the other scenarios with a target for p99, and 0.42 s in `load-step`. It was 0.3 to 6.6 s from
`producers-invalid` to `producers-mixed` and from `quorum-slow` to `quorum-paused`. From `worst-case-killed` on it was not measured.

The table has every run. Latency includes the time that a trade waits during a stall or an overload, as after the kill in `minority-slow`.
The longest gap excludes declared outages, which is the whole load in `malicious-*`.

| Scenario | Result | p99 (ms) | p99 after a fault (ms) | Maximum (ms) | Longest gap (ms) | Missed slots |
|---|---|---:|---:|---:|---:|---:|
| `steady` | `PASSED` | 557 | 562 | 625 | 529 | 0 |
| `load-step` | `PASSED` | 714 | 944 | 1,220 | 631 | 0 |
| `producer-slow` | `PASSED` | 982 | 981 | 1,040 | 971 | 0 |
| `producers-slow` | `PASSED` | 1,024 | 1,026 | 1,052 | 528 | 0 |
| `producer-killed` | `PASSED` | 555 | 553 | 576 | 520 | 0 |
| `producer-paused` | `PASSED` | 558 | 558 | 665 | 514 | 0 |
| `producer-killed-in-slot` | `PASSED` | 560 | 563 | 621 | 518 | 0 |
| `producer-paused-in-slot` | `PASSED` | 617 | 674 | 796 | 742 | 0 |
| `producer-mute` | `PASSED` | 1,048 | 1,110 | 1,240 | 1,164 | 0 |
| `producers-invalid` | `PASSED` | 790 | 695 | 888 | 661 | 0 |
| `producers-equivocate` | `PASSED` | 750 | 857 | 1,238 | 601 | 0 |
| `producers-withhold` | `PASSED` | 648 | 654 | 1,107 | 572 | 0 |
| `producers-censor` | `PASSED` | 4,097 | 4,147 | 4,253 | 784 | 0 |
| `producers-mute` | `PASSED` | 2,149 | 2,183 | 2,644 | 635 | 0 |
| `producers-mixed` | `PASSED` | 1,671 | 1,719 | 1,810 | 998 | 0 |
| `leader-killed` | `PASSED` | 555 | 554 | 580 | 517 | 0 |
| `leader-paused` | `PASSED` | 555 | 558 | 573 | 511 | 0 |
| `leader-slow` | `PASSED` | 1,031 | 1,123 | 1,206 | 1,207 | 0 |
| `leader-mute` | `PASSED` | 1,545 | 1,214 | 1,646 | 1,565 | 0 |
| `validators-killed` | `PASSED` | 551 | 548 | 571 | 653 | 0 |
| `validators-invalid` | `PASSED` | 561 | 561 | 578 | 515 | 0 |
| `minority-slow` | **`MISSED`** | 8,955 | 9,826 | 15,055 | 1,537 | 0 |
| `minority-slow`, repeated | `PASSED` | 7,736 | 9,560 | 14,257 | 1,528 | 0 |
| `quorum-slow` | `PASSED` | 22,450 | 15,615 | 23,264 | 1,617 | 0 |
| `all-slow` | `PASSED` | 23,628 | 12,721 | 24,136 | 1,646 | 0 |
| `overload-killed` | `PASSED` | 24,844 | 25,116 | 25,355 | 1,676 | 0 |
| `quorum-killed` | `PASSED` | 15,376 | 15,547 | 16,047 | 814 | 27 |
| `quorum-paused` | `PASSED` | 15,187 | 15,248 | 15,687 | 624 | 27 |
| `worst-case-killed` | `PASSED` | 566 | 550 | 740 | 693 | 0 |
| `worst-case-paused` | `PASSED` | 2,561 | 2,366 | 2,969 | 2,222 | 3 |
| `worst-case-mute` | `PASSED` | 2,448 | 2,569 | 2,665 | 1,199 | 0 |
| `worst-case-lying` | `PASSED` | 1,328 | 1,406 | 1,640 | 1,236 | 0 |
| `worst-case-killed-stall` | `PASSED` | 15,356 | 15,539 | 15,677 | 694 | 27 |
| `worst-case-paused-stall` | `PASSED` | 16,326 | 16,610 | 16,783 | 2,324 | 33 |
| `worst-case-mute-stall` | `PASSED` | 21,513 | 22,163 | 23,177 | 1,893 | 35 |
| `malicious-equivocate` | `PASSED` | 20,147 | 20,403 | 20,909 | 631 | 22 |
| `malicious-invalid` | `PASSED` | 24,737 | 24,445 | 25,610 | 636 | 34 |
| `malicious-mixed` | `PASSED` | 24,320 | 24,649 | 25,620 | 680 | 20 |
| `partition-halves` | `PASSED` | 14,850 | 14,847 | 15,158 | 538 | 27 |
| `partition-minority` | `PASSED` | 1,783 | 1,938 | 2,083 | 1,052 | 0 |
| `partition-quorum-inbound` | `PASSED` | 19,500 | 19,717 | 20,061 | 764 | 27 |
| `partition-minority-inbound` | `PASSED` | 3,380 | 3,139 | 3,798 | 2,031 | 3 |
| `partition-quorum-outbound` | `PASSED` | 15,152 | 15,279 | 15,470 | 658 | 27 |
| `partition-minority-outbound` | `PASSED` | 1,956 | 2,032 | 2,093 | 528 | 0 |
| `disks-empty` | `PASSED` | 566 | 574 | 730 | 660 | 0 |
| `disks-old` | `PASSED` | 568 | 604 | 713 | 611 | 0 |
| `rolling-restart` | `PASSED` | 572 | 592 | 661 | 595 | 0 |
| `all-killed` | `PASSED` | 3,832 | 3,711 | 4,555 | 636 | 5 |
| `all-killed-disks-empty` | `PASSED` | 4,434 | 4,181 | 4,685 | 784 | 6 |
| `disks-full` | `PASSED` | 608 | 671 | 798 | 704 | 0 |
| `all-disks-full` | `PASSED` | 3,921 | 3,827 | 4,163 | 736 | 5 |
| `disks-corrupt` | `PASSED` | 830 | 935 | 1,094 | 682 | 0 |
| `disks-corrupt-running` | `PASSED` | 602 | 593 | 641 | 640 | 0 |
| `all-disks-torn` | `PASSED` | 4,533 | 4,311 | 6,583 | 713 | 6 |
| `all-restored` | `PASSED` | 8,670 | 8,823 | 9,112 | 580 | 10 |
| `pruned-disks-empty` | `PASSED` | 821 | 951 | 1,064 | 805 | 0 |
| `pruned-disks-old` | `PASSED` | 989 | 1,151 | 1,234 | 716 | 0 |
| `archive-killed` | `PASSED` | 622 | 616 | 812 | 707 | 0 |
| `archive-disk-empty` | `PASSED` | 681 | 692 | 751 | 574 | 0 |
| `validator-replaced` | `PASSED` | 957 | 999 | 1,125 | 965 | 0 |
| `nodes-rekeyed` | `PASSED` | 1,283 | 1,066 | 1,500 | 985 | 0 |
| `key-rotated` | `PASSED` | 862 | 1,024 | 1,119 | 988 | 0 |
| `credit-exhausted` | `PASSED` | 782 | 866 | 1,003 | 833 | 0 |
| `random` | `PASSED` | 1,569 | 2,048 | 2,191 | 1,194 | 0 |
| `random`, seed 48275 | `PASSED` | 1,449 | 1,536 | 1,772 | 1,008 | 0 |
| `random`, seed 48276 | `PASSED` | 1,432 | 1,513 | 1,619 | 1,502 | 0 |
| `random`, seed 48277 | `PASSED` | 1,832 | 2,374 | 2,617 | 1,867 | 0 |
| `relayed-validators-invalid` | `PASSED` | 617 | 626 | 658 | 538 | 0 |
| `short-blocks-validators-invalid` | `PASSED` | 336 | 336 | 384 | 235 | 0 |
| `relayed-worst-case-paused` | `PASSED` | 2,554 | 2,514 | 2,792 | 2,152 | 3 |
| `short-blocks-worst-case-paused` | `PASSED` | 2,787 | 3,834 | 6,926 | 2,081 | 38 |
| `relayed-random` | `PASSED` | 1,564 | 1,994 | 2,193 | 1,202 | 0 |
| `short-blocks-random` | `PASSED` | 1,348 | 1,647 | 2,104 | 1,326 | 184 |

Three more schedules test [stall blocks](../protocol/stall-blocks.md). Each ran once, on `devnet up` with six faulty producers and a seventh at
`--fault producer-N=slow:450`, and was [recorded](../../docs/internals/scenarios.md#recording-a-run) for 40 s at 3,000 trades/s with no declared outage. Every trade settled, and each
history passed the checker, with the checks of P6 off. The vCPUs waited for the host for 11, 3.1 and 0.8 s per second.

| The six producers | N | Seed | p99 (ms) | Maximum (ms) | Longest gap (ms) | Missed slots |
|---|---:|---:|---:|---:|---:|---:|
| `withhold` | 6 | 48272 | 1,410 | 2,152 | 1,134 | 0 |
| `invalid` | 2 | 48273 | 1,627 | 1,892 | 947 | 3 |
| `withhold`, `invalid` and `mute` in turn. `leader-0` is killed after 12 s, and `leader-1` after 24 s | 4 | 48274 | 3,277 | 3,789 | 1,392 | 1 |

## Fault schedules on separate machines

These runs had 100 one-core validators, 7 producers and 3 leaders, each on its own machine, in four groups
with 25 validators each. A model that wrote none of the code designed the schedules. Each ran once, on a new chain. In all four every
trade settled, the history passed the checker, and no node served evidence. The longest gap excludes the declared outages.

| Schedule | Trades | Faults | Longest gap | Next final block after an outage |
|---|---:|---|---:|---|
| Power loss | 643,124 at 8,000/s | All 110 machines lose power and their unsynced writes five times: group after group, then with 30 ms of delay and disks capped at 300 operations/s, then three times within 8 s. The first time, half of them start alone, and must stall and refuse writes. The second time, one group starts late, and another then loses power | 0.9 s | Within 0.8 s after the start command returned |
| Partitions | 235,141 at 3,000/s | Every clock is off by up to 48 ms, and 6 s without another fault must fill every slot. Six producers cannot send to 40 validators, those validators cannot send to the leaders, and two groups lose only the link between them. Then every link between groups is one-way, which must stall the chain and refuse writes. Three different partitions into halves follow | 1.6 s | Within 0.4 s after the command that restored a quorum returned |
| Clock skew | 217,052 at 3,000/s | All leaders, six producers and 33 validators are off by 0.3 s to 15 min. Then, as outages, every node drifts by up to 0.1 s per second, is set back by 6 s, and is 6 s ahead for 3 s | 1.2 s | **6.5 s** after the clocks were set back, both times |
| Random | 409,978 at 6,000/s | 10 faults in 50 s, with no declared outage: a group's power loss, three one-way partitions, two pauses, two caps of 10 Mbit/s, and twice 10% loss with reordering, duplication and up to 350 ms of delay | 1.5 s | |

**Setting the clocks back stalls the chain for as long as they were ahead.** While all clocks were 6 s ahead the chain finalized blocks of
those slots, and it could continue only once the corrected clocks had passed them. The outage was declared to last until then.

**Wrong clocks can cost throughput without a stall.** With the leader 0.7 s ahead and only a quorum's clocks correct, the leader kept its
term, but blocks shrank from 1,500 trades to about 250. Latency reached 8.1 s, and was normal 8 s after the clocks were corrected. The likely cause is
that validators wait for the slot before they vote, which the leader's size limit counts as replay time.

The recorder also ran during the [loss of a region](#faults-at-30000-tradess) and with [1,000 validators](#1000-validators).

## Limits of that release

After a restart a node first replays its log from the last checkpoint, so a host with
[several validators per core](../data-path/many-machines.md#figures-of-earlier-builds) can break the promise of 5 s.

A producer that streams its batches to only some nodes costs the others a round trip per block; this has run on loopback only.
In the simulator it can cost a 450 ms producer a slot.

Validators that vote but do not relay make their groups fetch batches from the producers. The simulator misses no slot with f of
them; this has not run on separate machines.

## Commands on separate machines

[Deploy](../../docs/reference/deployment.md#a-test-network) a test network, and run:

```sh
hinterland bench --genesis net/genesis.json --tls-roots net/tls-root.pem --keys net/keys \
    --rate 3000 --duration-s 17 --warm-up-s 2 --report report.json
```

For throughput, run eight [shards](../../docs/internals/benchmarking.md#several-machines) with `--signing agent --duration-s 16 --warm-up-s 6` and an
eighth of the rate each. The four machines start one second apart, with the duration and the warm-up shortened by as much, and the
reports' histograms are added. The kills at 30,000 trades/s have the checks of `bench`, and the other faults run under the
[recorder](../../docs/internals/scenarios.md#recording-a-run). The costs are medians over a role's nodes of differences of `/proc` and `/metrics` over
8 or 12 s. `scripts/plot_scaling.py` draws the plot from [data/scaling.csv](../../docs/data/scaling.csv).
