# Where the time goes after f failures

## Question

After 33 of 100 validators are killed, p99 at 40,000 trades/s rises from 1.0 s to between 1.1 and 2.9 s. Every vote is then needed. Which validator votes last in each block, and what has it waited for:
its processor, a relay, a repair or a retransmission? One machine cannot say, because its validators share their cores.

## Method

The 114 AMD EPYC machines, their links and the four `bench` processes are those of [the earlier runs](separate-machines.md). The build is `c6622ec` without link-time optimization, with `RUST_LOG=info,phase=trace`, which logs every
batch, chunk, request and vote. The clocks were set from one machine before each run. Every third validator was killed with SIGKILL. There was one run with BBR and one with CUBIC at 40,000 trades/s, and one with CUBIC at 100,000.

The hosts were busy. They took 0.1 to 0.2 of the median validator's two cores, 0.8 to 1.1 of the slowest tenth's, and at times 4 of one producer's eight. Every figure on this page includes that.

## What the last validator waited for

| 40,000 trades/s, ms from the slot's start | All 100: 50% | 67% | 67 survivors: 50% | Last |
|---|---|---|---|---|
| Has the draft | 54 | 55 | 58 | 78 |
| Has its chunks | 57 | 58 | 61 | 85 |
| Has executed it | 131 | 142 | 139 | 334 |
| Has voted | 135 | 146 | 143 | 355 |
| Has sent its commit vote | 198 | 199 | 409 | 464 |
| Has the finality proof | 257 | 258 | 545 | 581 |

It waited for its processor. The data was there by 85 ms, and the same five to ten machines then took 200 to 300 ms to execute it, against a median of 75. Both cores of every validator are full in that phase.
`perf` on one of them shows, per block, 65 ms of execution, 36 ms to encode the block for the log, and 28 ms for the protocol thread and the tunnel.

That explains 290 ms, and p99 rose by 500 to 1,200 ms. Three reactions to the slow validators added the rest:

| Reaction | Evidence | Change |
|---|---|---|
| The quorum position was that of the slowest validator, so its lag made the links count as saturated. A block then stops 2δ beyond that position | Blocks of 13,000 to 24,000 confirmations instead of 40,000, whose primary held 10 to 26 further chunks of each stream | The position follows two thirds of the current validators, up to 300 ms ahead of the quorum. The mean lag is smoothed over 250 ms |
| A window was 1.1 round trips of the mean rate, about 160 KB. The members send 150 to 180 KB per stream within one round trip, so any late acknowledgement held batches back | Up to 150 KB per stream left in the 160 ms around the seal, instead of 30 | Two round trips, unless the links are saturated |
| A member whose batch had no result 800 ms after its slot's start skipped flushes for 1.2 s. One missed block was enough | From the code. It fits the seconds with a p99 of 2.0 to 2.9 s | It skips flushes only from 1.8 s |

In the simulator, 1,000 members send 15,000 trades/s to 25 validators, of which eight are killed and two get their chunks 150 ms late. Blocks alternated between 4,000 and 25,000 confirmations before these changes, and held 13,000 to 16,000 afterwards.

### Wrong guesses

- **Dialling dead peers.** The threads that dial used under 0.02 cores.
- **The survivors' extra relaying.** A smaller group has fewer recipients too. A validator sent 29 Mbit/s after the kills and 28 before.
- **Repairs.** There were fewer requests after the kills, and 99% of the chunks arrived within 122 ms instead of 155. Only the block of the kill itself needed repairs, which ended 260 ms into its slot.
- **Retransmissions.** In the simulator, a lost manifest adds 200 ms to about one block in seven of a bare quorum. On the machines that is hidden behind the slow validators. A second copy on the bulk connection was therefore not built.

## The margin of the single flush

[The earlier runs](separate-machines.md#the-margin-of-the-single-flush) needed a margin of 110 ms, and blamed retransmissions. The trace shows that the streams need much less:

| A chunk leaves another region, ms before the slot | Over 125 | 100 to 125 | 75 to 100 | 50 to 75 |
|---|---|---|---|---|
| Chunks in 45 blocks | 2,799 | 414 | 339 | 396 |
| Missed the block | 0% | 0.2% | 0.9% | 4.5% |

The batches reached their producers 40 ms later than their members had flushed them. In a busy network the client preferred any distant producer that was just in time, which used up the margin before the stream began.
A crowd's last batch now goes to a near producer, which allows a much shorter margin. It also leaves equally early for a near primary. A later flush for that slot shortens no p99, which the other slots set, and its chunks would reach the distant validators after the draft.

## Slow validators at 100,000 trades/s

The median validator was busy for 1.5 of its two cores, and the slowest could not keep up. The two that we examined received 91 to 95 Mbit/s, because they fetched whole blocks beside 65 Mbit/s of streams that then arrived too late to be of use.
They fell up to 8 s behind and held up to 620 MiB. After the kills, the chain stalled for 4.7 s until they had caught up. A node now leaves the streams after eight such blocks instead of 40.

## The second series

114 other machines ran the changes above, with the faster encoder and huge pages of `eb2ab237`, again without link-time optimization. Each row is one run, and only `c6622ec` ran beside it as a baseline.

| 40,000 trades/s, one region | p99 per second before the kills (ms) | After them |
|---|---|---|
| `c6622ec` | 992 to 1,102 | 3,568 to 10,617, and 16% of all trades had no result at the end |
| With the changes, and a margin of 50 ms | 914 to 990 | 1,289 to 1,839 |

| Margin and spread (ms) | p99 of the four regions (ms) | p99 per second in one region, without the seconds of a stalled machine |
|---|---|---|
| 50, 100 | 963 to 1,371, with busy hosts under the clients | 893 to 958 |
| 25, 100 | 905 to 940 | 888 to 951 |
| 25, 70 | 909 to 999 | 874 to 905 |

No chunk that left over 50 ms before the slot missed its block. We chose 30 and 80 ms: a spread of 70 ms makes the burst as fast as the validators' links.

### 100,000 trades/s need more processor time than the slowest machines have

About 20 validators could not replay that rate. On the slowest, the host left 0.7 to 1.1 of two cores, and applying the write sets alone took 0.5 to 0.7. They stayed 4 to 15 s behind, within 490 to 610 MiB.
After the kills the chain stalled for 10 s in one run and 16 s in another, which is the time that those machines needed to apply their backlog. No scheduling removes that.

| Variant, without kills | Finality proof at the median validator (ms into the slot) | p99 (ms) |
|---|---|---|
| Slow validators are spared from relaying | 682 | 1,840 to 1,942 |
| They are not | 709 | 1,832 to 2,191 per second |
| They are not, and the executor's threads have a niceness of 6 | 654 | 1,807 to 1,947 |
| They are spared, with `phase=trace` | 874 | 2,032 to 3,760 per second |
| The same, with the niceness | 964 | 2,849 to 3,164 |

The trace itself costs too much at this rate, and the other differences are within the hosts' noise. So **sparing the slow relays has no measured gain in latency.** It lowered their egress from 28 to under 4 Mbit/s at 40,000 trades/s, and
their copies were the latest ones, with a p90 of 105 to 220 ms against 85. It now applies only while few others are left out, because the remaining links were at 77 to 85 Mbit/s.

### A lower priority for the executor

The latest relays had no idle time, and their protocol thread took 200 to 500 ms to read a chunk while four threads executed and stored a block. With a niceness of 6 for those threads, the median protocol thread waited for a core
for 0.25 to 0.30 s per second instead of 0.36 to 0.42. The table above shows no clear gain in latency. One idle 32-core machine ran 100 validators on `ordinary` with a niceness of 0 and 5, alternately:

| p99 (ms) | 0 | 5 |
|---|---|---|
| 30,000 trades/s for 14 s | 839, 842, 861 | 832, 900, 843 |
| 60,000 trades/s for 12 s | 5,480; 2% without a result; 5,714 | 5,784; 10% without a result; 5,964 |

It was not kept. The commit is "Run the executor below the protocol thread's priority", and the next one removes it.

## The final series

A third set of 114 machines ran `b8802352`, built with the release profile. It also has the cheaper signatures, encoding and selection, so these runs do not isolate any change. Each run is a new chain, and `bench-merge` joined the four regions.

```sh
hinterland bench --genesis genesis.json --keys keys --tls-roots tls-root.pem --shard I/4 --seed I --start-unix-ms START --rate 10000 --duration-s 30 --warm-up-s 6
```

At 100,000 trades/s the warm-up is 12 s. The runs are in the order in which they ran.

| Run | p50 (ms) | p99 (ms) | p99 by region | Notes |
|---|---|---|---|---|
| 40,000 | 622 | 1,104 | 908 to 1,310 | The host took 3.7 cores of one producer |
| 100,000, and 33 kills at 22 s of 36 | 1,095 | 2,080 | 2,004 to 2,136 | 1,394 to 1,898 per second before the kills, and 1,510 to 2,537 after. The gap is 1,071 ms |
| 40,000 | | | 831 to 858 | Void. One `bench` was not ready in time, so the load was 30,000 |
| 40,000, 33 kills at 10 s, and restarts at 24 s | 727 | 1,327 | 1,276 to 1,401 | They were within 1 s of the chain after 6.2 to 12.3 s, and the 17 with an empty disk after 7.1 to 14.1 s |
| 40,000 | 594 | 885 | 852 to 912 | |
| 100,000 for 372 s | 862 | 1,539 | 1,486 to 1,608 | All 37.2 million settled. Peak memory was 602 MiB at the median validator and 699 at most |
| 40,000 | 647 | 1,116 | 1,028 to 1,192 | |
| 100,000, and 33 kills | | None | | No block for 19 s. 41% had no result at the end |
| 100,000, and 33 kills | 8,774 | None | | No block for 6.5 s, and 12 missed slots. 15% had no result at the end |

| The median validator has (ms from the slot's start) | Limit | 40,000 before | 40,000, in the best and the first run | 100,000 |
|---|---|---|---|---|
| The draft | 41 | 54 | 47, 48 | 56 |
| Replayed the block | 68 | 136 | 86, 95 | 234 |
| Sent its commit vote | 112 | 198 | 141, 155 | 315 |
| The finality proof | 154 | 257 | 199, 220 | 397 |

The limits are those of [40,000 trades/s](where-the-time-goes.md#the-table). The finality proof reaches validators 10 ms after the producers by design.

### The two stalls

Before the kills, the host had left one or two validators only 0.4 to 0.8 of their two cores. In the worse run, two of them finalized no block for 9 and 17 s although they received 37 to 95 Mbit/s, and were 14 and 19 s behind when the quorum needed them.
They resumed at about the time at which their protocol threads stopped handling the streams. The likely cause is a gap in the rule above: it takes the size of a block from those that the node holds, and these had assembled no large one yet.
[A later analysis](../data-path/slow-validators.md) found that and two further causes, and covers the first three items below.

## What to do next

1. Take the size for leaving the streams from the manifests, and leave them whenever catching up makes no progress for a few seconds.
2. At 100,000 trades/s, only 17 validators assemble the draft before the manifest arrives, because the last chunks still wait in the relays' links. The others start 60 ms later.
3. A new load starts with blocks that grow fourfold from `base_block_size`. At 100,000 trades/s from idle, the first four seconds have a p99 of 2.1 to 4.9 s. A step from 40,000 was not measured.
4. Memory at 100,000 trades/s rises from 460 MiB after 36 s to 602 MiB after 6 minutes. Its parts were not measured.
