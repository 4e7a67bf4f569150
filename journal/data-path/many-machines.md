# Many machines: who sends a trade to every node

**Superseded** by [streams and regional relays](streams.md).

The machines are virtual, with AMD EPYC cores and a tunnelled network (MTU 60,000, BBR, round trip at least 2 ms).
[The baseline](../measurements/baseline-0.1.0.md#commands-on-separate-machines) has the commands. Latencies are p50/p99 in milliseconds at 3,000 trades/s unless stated.

## 100 validators on one core each

Leaders and producers had four cores. The regions held 25 validators each, with 2, 2, 2 and 1 producers and 1, 1, 1 and 0
leaders. The client was in the second region, and the leader in the first.

| Network | Latency, per run | Seal to final p50 |
|---|---|---|
| One site, 17 s | 324/577, 330/583, 336/594 | 40, 45, 42 |
| 80 ms, 17 s | 656/1,034, 656/1,199, 643/1,013 | 273, 273, 272 |
| 80 ms, CUBIC, `tcp_slow_start_after_idle` 1, then 0, 13 s | 632/986, then 620/972 | 269, then 270 |
| 20, 40, 60, 70, 90 and 100 ms with 0.1% loss, 12 s, leader in the client's region | 520/921, 541/902, 528/921 | 184, 176, 181 |

We expected slow start after idle to cost round trips, and the documentation said so. It does not at this rate, probably
because batches are streamed and this MTU makes the initial window large. An MTU of 1,500 was not tried.

The p99 target of 900 ms at 80 ms is missed by 110 to 300 ms. The floor for a client in another region is about
495 + 40 + 273 + 40 = 848 ms. Nothing was tried.

On the lossy network at 30,000 trades/s for 50 s, the leader's region was cut off for 15 s. No slot was missed, the longest
gap was 942 ms, and all nodes were active 10.2 s after the heal. Latency was 727/2,308, with up to 4.8 s for trades from
the first 5 s of the partition. All 1,507,221 trades settled, and the history passed the checker. The audit took over 2 minutes,
because it downloads results with one request at a time.

## 1,000 validators on 100 four-core machines

Leaders and producers had eight cores. All 1,010 nodes were active 5 to 6 s after the start. We expected trouble with
connections and recovery, and had none. The trouble was bandwidth: a slot's trades are 170 KB, or 170 MB for all nodes, and a
machine sends about 500 MB/s.

| Version | Latency, per run | Seal to final p50 | Term changes under load |
|---|---|---|---|
| Before | 862/1,727, 1,019/2,550, 651/1,221 | 330, 358, 289 | 23 |
| The fetch delay grows with the validator count | 625/1,648, 789/1,998, 589/1,112 | 210, 276, 206 | 8 |
| And the first flush goes to a random producer | 523/963, 519/903, 525/947, 520/919 | 143, 168, 159, 153 | 1, a handover |

The versions ran one after another, not alternately.

1. The fetch delay assumed 100 nodes. Validators fetched whole blocks whose batches were still on their way, and one leader
   sent 11 MB/s of them.
2. Clients sent 87% of a slot's trades to the primary 65 ms before the slot. A standby leader's heartbeats shared the link
   with that burst. Now most trades leave 100 ms earlier, to any producer.

With 100 validators on 10 machines latency was 361/856, 349/631 and 354/629, and with 300 on 30 it was 389/708, 376/675 and
377/695, both before these changes. The client's clock was about 25 ms off on these machines, so their stage means are skewed.

At each start of 1,000 validators whose log we read, they replaced all three leaders before the first block. That doubles the
handover delay three times, so a standby leads for the first 24 s. [This was fixed later](relaying.md#the-cold-start).

### Kills

A producer, the leader and 300 validators were killed together, twice. The slowest trade of the next 10 s took 0.9 s and
1.5 s. In the first run the 302 nodes came back after 13 s, and latency reached 2.5 s while they caught up.

### A restart of every node under load: not solved

Every machine lost power for about 6 s while the load continued. [Pacing and relaying](relaying.md) solved this later.

| Version | Result |
|---|---|
| As above | First block 3 s after the restart, then gaps of up to 5.6 s and the term rose by 135 in 43 s. Blocks shrank to about 100 trades. 26,346 of 186,900 trades had no result 30 s after the load. It became stable when the clients stopped |
| `network_delay_ms` 100 | 72,844 of 120,000 without a result after 10 s. The previous run's recorder was still sending requests |
| During a stall only blocks of up to 600 confirmations are sent whole, not 6,000 | All trades settled, after 20 term changes. Producers sent 190 MB/s each, four times the usual |
| The same, with the recorder, and 300 validators dead for the 12 s before | First block after 5.7 s, and term 137 at 40 s. 34,849 of 150,719 without a result after 30 s |

The first row's longest gap and the last row's 5.7 s break the promise of 5 s. The third change is in the history as "Send fewer
blocks whole during a stall of a large network", and is reverted: it did not solve this, and it weakens a defence.

The logs show terms of 180 ms, which is the timeout for a first proposal. The rest is reasoning. The backlog alone is 2 GB of
copies. A client that gets no acknowledgement resends to other producers, which stream the batch again. A fetch by the leader
makes a producer send whole blocks for 10 s. The size limit takes all these delays for replay time and falls to its minimum, so
the backlog stays. Next to try: pace a producer's stream by its send queues, and send its block to the leader first.

The checker ran on the last history, which includes the second kills: 150,719 rows, 1,010 nodes and 145,697 observations. It
reported `EveryResultArrives` and `FinalityGap` (5.688 s), and no other violation. The first history's audit had not finished
after 100 s and was abandoned; `RAYON_NUM_THREADS=96` brought the second to under a minute. The other two runs had only the checks of `bench`.

## Throughput at 80 ms

100 validators on four cores, producers on eight, four `bench` shards with `agent` signing, 12 to 14 s per run, one run each.

| Offered | Full batches go to | Latency p50 per shard | Seal to final p99 | Missed slots |
|---|---|---|---|---|
| 100,000 | The primary | 781 to 989 | 508 | 0 |
| 100,000 | The producers in turn | 713 to 942 | 353 | 0 |
| 200,000 | The primary | 2,384 to 7,307 | 1,292 | 3 |
| 200,000 | The producers in turn | 970, 1,149, 4,239, 4,661 | 521 | 0 |
| 300,000 | The producers in turn | Over 15,000; two shards had trades without a result | 1,190 | 13 to 29 |

Two further runs, at 150,000 and 200,000, missed their start time and sent nothing. The rows of one rate shared a chain.

At 200,000 trades/s a trade is 50 bytes on the wire. Each producer sent 156 MB/s and used 0.5 cores, and a validator used
0.35 cores. There are three bounds, in this order:

1. **The feed.** The shards share one agent, so each receives every result, at 25 to 30 MB/s on one connection. The receipt
   stage took 250, 406, 3,480 and 3,914 ms while the chain kept up. We guess that the slow two read from another region.
2. **Overload.** The step from idle to 300,000 built a backlog. Builds then took 367 ms on the median producer and up to 628 ms,
   backups built too, and 13 terms passed. Validators received 400 bytes per final trade, and one producer's link was
   saturated at 505 MB/s with 2.7 GB queued.
3. **Execution on the critical path.** 100,000 trades take 65 ms to build and 60 to 80 ms to replay at the leader. By
   extrapolation, 500,000 trades/s need about 350 ms for both, so p50 would exceed 750 ms on any network.

Relaying through validators was [built later](relaying.md). With 100 validators, 500,000 trades/s need 390 MB/s from each producer, which
is 78% of the most that one sent, so it is not the first bound. With 1,000 validators the same links carry a tenth of that rate,
and relaying is the remedy that gives a backlog room.

## The same rows after the work on the client, the feed and replay

The layouts were those above, on other machines, so old and new were not timed alternately and no gain can be assigned to one change.

| Network, at `b94e27d` | Latency, per run | Seal to final p50 |
|---|---|---|
| One site | 320/569, 321/575, 311/570 | 36, 37, 36 |
| 80 ms | 569/837, 566/827, 565/826 | 260, 260, 261 |

The p99 is below the floor of 848 ms that we computed above. That figure assumed 273 ms for the rounds and 40 ms for the
receipt, which takes 21 ms on average because the feed comes from a near node.

### Direct sending or a tree, with 100 validators

We had concluded that the producers' egress was not the first bound at 100 validators, and expected a relay's extra hop to cost latency.
Both were wrong for this build (`16a6419`). One cluster ran both settings, once each:

| Offered | 100 groups: latency | Seal to final p50, p99 | 24 groups: latency | Seal to final p50, p99 |
|---|---|---|---|---|
| 100,000 | 596/884 | 275, 305 | 569/838 | 274, 286 |
| 200,000 | 639/954 | 299, 379 | 599/882 | 291, 314 |
| 300,000 | 756/1,240 | 348, 632 | 608/895 | 291, 307 |

At 300,000 a producer sent 236 MB/s directly, with 13 TCP retransmissions per second on the median leader's or producer's machine, and 74 MB/s through relays,
with 0.3. The stages of dissemination and votes took 74 and 218 ms against 29 and 180. We infer that bursts queue on a link whose mean load is half of its
capacity. The groups lay within one region each, so the extra hop took about a millisecond. Groups across regions, other group counts and
direct sending above 300,000 were not run, and the default of 100 is unchanged.

Each figure below is one run of 10 s after a warm-up of 6 s. No slot was missed and every trade settled, except in the last row.

| Offered trades/s | `relay_group_count` | p50 (ms) | p99 (ms) | Seal to final p50 (ms) | Egress per producer (Gbit/s) | Cores per validator |
|---|---|---|---|---|---|---|
| 100,000 | 100 | 596 | 884 | 275 | | |
| 200,000 | 100 | 639 | 954 | 299 | | |
| 300,000 | 100 | 756 | 1,240 | 348 | 1.9 | 0.39 |
| 100,000 | 24 | 569 | 838 | 274 | | |
| 200,000 | 24 | 599 | 882 | 291 | | |
| 300,000 | 24 | 608 | 895 | 291 | 0.6 | 0.41 |
| 500,000, three runs on one chain | 24 | 664, 671, 652 | 963, 977, 967 | 316, 329, 320 | 1.0 | 0.70 |
| 500,000, for 60 s on a new chain | 24 | 675 | 987 | 321 | | |
| 600,000 | 24 | 709 | 1,009 | 358 | | |
| 700,000 | 24 | 726 | 1,048 | 357 | 1.4 | 0.87 |
| 850,000 | 24 | 824 | 1,191 | 425 | 1.7 | 1.19 |
| 1,000,000 | 24 | 5,014 | No result | 636 | 1.1 | 1.22 |

The highest rate with p50 ≤ 750 ms is 700,000 trades/s, and the highest that the chain kept up with is 850,000. There a block takes
116 ms to build and 108 ms to replay on the median validator, so seal to final approaches the block interval. At 1,000,000 the chain missed
6 slots and finalized about 600,000 trades/s.

What grows with the rate, with 24 groups:

| Offered | Build (ms) | Replay, median and slowest validator (ms) | Stage of votes (ms) | A validator's writes (MB/s) | Its index merges (cores) |
|---|---|---|---|---|---|
| 300,000 | 32 | 34, 51 | 180 | 58 | 0.02 |
| 500,000 | 59 | 60, 114 | 195 | 132 | 0.10 |
| 700,000 | 71 | 81, 131 | 214 | 144 | 0.07 |
| 850,000 | 116 | 108, 220 | 240 | 222 | 0.19 |
| 1,000,000 | 153 | 138, 292 | 466 | 200 | 0.33 |

We had extrapolated 350 ms for the build and the leader's replay at 500,000. They take 112 ms. At 1,000,000 the median validator's machine used
1.7 of its 4 cores and a producer sent 134 MB/s, so neither mean CPU nor egress is the bound. Seal to final exceeded the block interval, two standbys took over, and 817,235
trades had no result 8 s after the load. That step came after 22 million trades on the same chain, and we did not separate the rate from the index's size.

### Faults at 30,000 trades/s

[Later builds](partial-delivery.md) did better. A kill costs less than the rate does: on one-core validators p99 was 845 ms or more in
the seconds before it. The third run's 1,678 ms in those seconds may be the kill's, because the window includes trades that waited for the block of that moment.
The target of 700 ms is missed, and nothing was tried.

The partition is worse than in the single earlier run, whose gap was 0.94 s. The gaps were 2.5, 1.4 and 1.5 s, so they lie around the stall timeout of 1.5 s. In the first
run `leader-1` took over, finalized nothing for 1.0 s, and was replaced by the standbys. The first two of those were in the region that was cut off, at 0.2 s each. The
third led for 9 s, and a second stall of 2.5 s passed through four more. Trades took up to 14 s. We did not find out why the first block of a new term is that slow. With
75 validators left, the quorum includes nearly the slowest of them. A fourth run sent nothing, because `bench` missed its start time by 0.5 s.

The audit downloads 32 blocks at a time, and took about 20 s for 1.2 million trades, against over 2 minutes for 1.5 million.

### Runs that our scripts spoiled

- Two chains did not start, because `max_block_size` is part of the chain id and the configurations had the old one.
- One run offered 100 million trades/s or more instead of 100,000, in 24 groups. No node ran out of memory (producers held up to 1.8 GiB), and
  the chain finalized 260,000 to 420,000 trades/s in two samples of 8 s, but the term passed 400 within 90 s. Overload by that much is not stable.
- One chain stopped at height 12, which it reached 2 s after its start, and changed terms until we ended it. The start command had arrived late, and the keys were
  those of the previous chain. We infer that a node of that chain served these blocks and a later proof before its disk was deleted too.
- The first rehearsal for 1,000 machines stopped the nodes before the audit, so the checker reported an empty audit. The second passed.

## 1,000 validators on 300 machines

The plan was one validator on each of 1,000 machines, and its script passed on 100. The request for 1,000 machines failed after 11 minutes. One further request fitted
the time that was left, and asked for 300, so we do not know the greatest number that was available.

At `56238de`, p99 was 667 ms without a fault, and the first block came 1.6 s after the restart of every node. The kill of 300 validators, a producer and the leader cost one term change and no visible latency.
Unlike in the earlier runs, the validators were not paused first. The restart of every node cost no term change, and the backlog of 7.7 s was gone 3 s after the start.
The history has 180,869 rows, 1,010 nodes and 124,818 observations, and passed the checker.

Against ten validators per four-core machine, a validator's CPU fell from 0.058 to 0.043 cores and the leader's from 0.51 to 0.31. Both the code and the machines differ.
Seal to final takes 89 ms with 1,000 validators and 35 ms with 100. Aggregation is 1.9 against 1.6 ms per certificate, so an aggregation tree would save little arithmetic.
The leader's 0.29 cores outside its bulk, storage and executor threads are mostly messages, we guess: it sends 2.9 MB/s of them.

The audit took 157 s for 220 blocks on each of 1,010 nodes, which exceeded our command's timeout. The recorder completed regardless, and the checker was then started separately.

### The simulation on those machines

Afterwards 658 cores of 299 machines ran `simulate` at the same commit, under `ulimit -v 3500000`. Core w (below 666) took ranges of 100 seeds from 10,000,000 + 10,000 w
until a deadline, and then from 20,000,000 + 10,000 w, so the seeds are distinct but not contiguous. With `--validators 100` it took two seeds each from 3,000,000 + 2 w and
13,000,000 + 2 w. Every range that began has its summary line and exit status in the logs: 1,349,300 and 2,632 seeds, in 44 core-hours. One machine also ran seeds
1,000,000 to 1,109,999, and 4,000,000 to 4,000,999 with 100 validators, without a failure. Both failing seeds reproduce there.

- **14840793:** "producer-4 stores evidence that is invalid or accuses the honest node producer-1". That standby proposed height 4 in round 1699 of term 5 and was restarted 30 ms
  later. It then proposed height 3 in the same round, on the same certificate of round 1698.
- **11091776:** "P5: no block after height 13 is final, although it could be since 8.187227s". It has 6 validators in one relay group and a delay of 50 ms. [Both are fixed](../reviews/simulation-findings.md#the-second-and-third-long-runs).

## The audit of the final build

The figures and fault schedules are in `docs/scaling.md` and `docs/promises.md` at `f11a296`. Later versions of those pages have a newer audit.
One-core validators ran `8ef5783`. The others ran `5128b34`, which differs only in the download of snapshots.

- **Clocks that are set back.** Every clock ran 8 s ahead for 6 s and was then corrected. The skew was then zero, yet no block was final for 8.5 s, and the term
  rose by about 200. We infer that the last final slot was still in the future, since validators vote at most 100 ms before a slot. The fault model had
  required only a small skew, and now also requires that the clocks are not behind the chain. No change to the code was tried.
- **A producer's kill at 30,000 trades/s.** The p99 of 1,916 ms did not recur in three runs. The worst had 797 ms, from trades scheduled 5 to 7 s after the kill, and its
  slowest block took 325 ms from seal to final. Every machine was sampled twice a second. In those seconds five had over 100 ms of CPU steal in one sample: those of
  the leader, another leader, a producer and two validators. No sampler was delayed by more than 60 ms, and the term did not change. This does not prove a cause.
- **The loss of a region.** In the third run one block reported 16.4 s from seal to final, although no trade took over 1.8 s. We infer that its producer was cut off before it had the proof.
- **The power losses dropped writes.** Nodes logged 20 torn tails.
- **Our scripts spoiled three starts.** A command reached the machines 2 and 8 s after a chain's start time. Ending one of those runs left clocks skewed for the third.
  In one `bench` sent nothing, and the other two were stopped unchecked. Their schedules then ran unchanged.
- **The audit of 1,010 nodes** took under a minute, with the checker. The simulator ran on the nodes' machines at the lowest priority from 10 s after the load.

### Figures of earlier builds

These were not measured again.

- With CUBIC in place of BBR, `net.ipv4.tcp_slow_start_after_idle` changed seal to final by 1 ms at 3,000 trades/s.
- In the simulator, cutting off the leader's region at 70 instants at 40,000 trades/s gave gaps of at most 1.2 s.
- With five validators per core, the replay of the logs after a restart took up to 5 s, and the first block came 4.6 s after the start.
- With ten validators on each of 100 four-core machines, the chain [survived a power loss on every machine, and settled 80,000 `agent` trades/s](relaying.md) at a p99 of 986 ms.
- At `56238de` a data directory grew by 0.63 MB/s at 3,000 trades/s, against a median of 0.46 now. Both samples are 12 s long. [Compression of the log](../storage/log.md#compression) came in between, and explains about 0.12 MB/s.
