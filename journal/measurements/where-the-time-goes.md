# Where the time goes

## Question

On 32 cores, 100 validators and 2,000 members cannot carry even 15,000 trades/s, so that machine cannot show the main job at full size.
With a machine per node, which phase of a trade's latency grows between 3,000 and 40,000 trades/s, and is it computing, sending, the disk or a tail?

## Method

The build is `d178784` with the log of `crates/node/src/phases.rs`. 114 AMD EPYC virtual machines ran 100 two-core validators with 100 Mbit/s, 7 eight-core producers and
3 four-core leaders with 1 Gbit/s, and one eight-core `bench` for 500 members per region. Four regions were 80 ms apart, with 0.1% loss, CUBIC and an MTU of 9,000. The machines' tunnels use
their cores. Trade ids were random UUIDs, and both parties of a trade were in one region.

```sh
RUST_LOG=info,phase=debug hinterland run --config node.toml 2> node.log     # on every node
python3 scripts/sample_machine.py PID 15 > samples                          # from the load's 45th second
hinterland bench --genesis genesis.json --keys keys --workload region.csv --start-unix-ms START --warm-up-s 35
python3 scripts/summarize_phases.py genesis.json (node.log.gz samples.gz)...
```

Each rate ran once for 70 s. Every trade settled, all 2,000 balances were right, and no slot was missed. Phases are medians over 25 blocks. The clocks drifted by up to 23 ms, which
was measured before and after and removed from the validators' logs. A producer's drift, at most 14 ms, remains in the start of its slots. Samples are 25 ms apart, so the
cores of a shorter phase are blurred with its neighbours'. The sampler's own CPU time was not measured, and counts as busy.

## The table

Times are in ms from the start of the slot. Cores are the mean use of a validator's two, from the 90% of the previous phase to that of this one.

| Trades/s | Phase ends when a validator has | Limit | 50% | 90% | Last | Tail | Computing | Disk wait | Stolen by the host | Idle | It waits for |
|---|---|---|---|---|---|---|---|---|---|---|---|
| 40,000 | The whole block | 54 | 117 | 122 | 191 | 69 | 0.78 | < 0.02 | 0.12 | 1.09 | The producer's build, 69 ms, and one delay |
| | Replayed it | 68 | 189 | 246 | 647 | 401 | 1.19 | < 0.02 | 0.10 | 0.70 | One thread, which replays |
| | Voted | 69 | 189 | 222 | 257 | 35 | 0.98 | < 0.02 | 0.12 | 0.89 | An fsync of 3 ms. The slowest ten never vote |
| | Sent its commit vote | 112 | 257 | 265 | 314 | 49 | 0.98 | < 0.02 | 0.11 | 0.89 | The 67th vote, at 199 ms, and one delay |
| | The finality proof | 154 | 320 | 330 | 657 | 327 | 0.90 | < 0.02 | 0.12 | 0.97 | The 67th commit vote, and one delay |
| | Published the block | 155 | 326 | 338 | 679 | 341 | 1.18 | 0.02 | 0.11 | 0.69 | An fsync, beside a checkpoint and an index flush |
| 3,000 | The whole block | 41 | 52 | 56 | 77 | 21 | 0.46 | 0.02 | 0.13 | 1.43 | The build, 11 ms, and one delay |
| | Replayed it | 42 | 65 | 74 | 147 | 73 | 0.58 | 0.04 | 0.12 | 1.29 | The replay |
| | Voted | 43 | 67 | 76 | 119 | 43 | 0.46 | 0.03 | 0.10 | 1.46 | An fsync |
| | Sent its commit vote | 86 | 116 | 120 | 157 | 37 | 0.29 | 0.02 | 0.10 | 1.62 | One delay |
| | The finality proof | 128 | 172 | 174 | 186 | 12 | 0.26 | 0.02 | 0.09 | 1.67 | One delay |
| | Published the block | 129 | 174 | 179 | 209 | 30 | 0.35 | 0.04 | 0.10 | 1.53 | An fsync |

| Trades/s | A trade's latency, p50 | Limit | p99 | Limit | p99 of each region | Seal to final, p50 |
|---|---|---|---|---|---|---|
| 40,000 | 816 | 449 | **1,233** | 694 | 1,122, 1,137, 1,158, 1,325 | 311 |
| 3,000 | 572 | 423 | 1,156 | 668 | 797, 805, 931, 1,384 | 163 |

**How the limit is counted.** A block needs three one-way delays of 40 ms, two fsyncs of 1 ms, two aggregations of 2 ms and a last fsync. The build and the replay each take 0.7 µs per trade, an estimated floor for
the rules and the hashes on one thread, which is 14 ms for 20,000 trades. A trade also waits for the seal, 250 ms at the median and 495 ms at p99, needs one delay to reach the
slot's producer, and 4 ms to reach its own producer and return. The main job is at 1.8 times that limit, and the part after the seal at twice its limit.

| Mean stage of a trade in ms, in a region without stolen time | Client queue | Ingress | Slot wait | Build | Replay | Fsync | Votes | Aggregation | Publication | Receipt |
|---|---|---|---|---|---|---|---|---|---|---|
| 40,000 trades/s | 68 | 43 | 259 | 69 | 86 | 6 | 155 | 6 | 10 | 72 |
| 3,000 trades/s | 129 | 4 | 176 | 11 | 16 | 7 | 128 | 3 | 3 | 65 |

**Sending** is no limit at 40,000 trades/s: the median validator receives 36 Mbit/s and sends 40, and four sampled producers sent 75 to 106. A validator's process uses 0.59 cores: 0.21 for batch verification, 0.18 for the
protocol and 0.14 for replay. Its machine uses 1.0, with the tunnel. A producer's process uses 1.3 to 1.6 cores, of which the API takes 0.6 to 0.8.

## Why the last ones were last

- **A slower machine.** Two validators replayed last in 23 of the 25 blocks, and the host took 0.7 and 0.9 of their cores. The slowest tenth replays in 203 ms and the fastest in 59, and the time follows the stolen time
  (r = 0.71). The quorum does not wait for them, but it would after 33 failures.
- **A validator that fell behind stayed behind.** One was 20 blocks late, and finalized 2 blocks in the 16 s that were sampled, while the chain made 31. Its link was full: 64 Mbit/s of catch-up beside 33 of live streams that it could
  not use. Its CPU was half idle. The cause of so few blocks for 129 MB is not known.
- **A slower client.** The region with the worst p99 had 1.6 to 2.2 of its `bench` machine's eight cores stolen, and its stage `receipt` was twice as long.

## Beyond the limit

- **2,000 clients that start together need up to 24 s.** p99 per second first rises to 10 to 17 s at 40,000 trades/s, and to 2 to 12 s at 3,000, while blocks are final on time. Nearly all of it is in the stage `receipt`. In runs of 30 s,
  each `bench` still opened 600 to 900 connections per second after 10 s, against about 70 later, and ended with 8,000 or more for 500 members. A restart of all producers may look the same.
- **100,000 trades/s for 30 s collapse.** Of 3,000,000 trades, 1,632,005 settled within 25 s of the end, 340,732 got `quota_exceeded` and 1,027,263 had no result. 18 slots were missed. The build took 300 ms and the replay 320.

## What it says to do

The machines mostly wait: about half of the cores are idle in each phase, because the build and the replay run one after the other on one thread each. Together they are 155 of the 326 ms, at 3.4 and 4.3 µs per trade, which is
five to six times the floor. In order of size:

1. Bound the clients' start and their reaction to lateness, which costs seconds.
2. End the overload's collapse, and let a late validator drop the live streams.
3. Move the order-independent work before the seal, and let validators replay while the producer builds: up to 130 ms.
4. Find the 65 to 72 ms of `receipt`, which has no network delay in it and is the same at both rates. 500 clients share one machine and each verifies every certificate, so part of it belongs to `bench`.

## Wrong guesses

- The first runs had a warm-up of 8 s, as with 40 members. They showed a p99 of 4 to 12 s, which looked like a collapse at 40,000 trades/s and was the clients' start.
- The links and the disk were suspects. Neither is near its limit, except on the validator that was catching up.

## The cost of rules version 4 and the restore work

`d178784` and `17f606c` ran alternately, three times each, on one otherwise idle AMD EPYC machine with 32 vCPU, on loopback. Each run is `hinterland bench` for 15 s on a new devnet, and settled every trade.

| Case | Figure | `d178784` | `17f606c` |
|---|---|---|---|
| 100 validators, 40 members, 3,000 trades/s, 3 s of warm-up | p99 (ms) | 561, 559, 548 | 557, 555, 552 |
| 4 validators, 3 producers, 2 archives, 2,000 members, 40,000 trades/s with random UUIDs, 6 s of warm-up | p99 (ms) | 920, 874, 834 | 909, 856, 839 |
| | Mean replay (ms) | 53, 50, 45 | 58, 56, 54 |
| | One validator's CPU time (s) | 14.2, 13.6, 13.9 | 14.9, 14.5, 13.4 |

Latency is unchanged within the spread. Replay takes about 7 ms more per block of 20,000 trades, which fits the [day heads](../ledger/day-heads.md) at 0.35 µs per trade. The table above therefore still describes the main job.
