# Targets for an ordinary network

Release 0.1.0 (`a79798b`) was measured on unlimited links, and [collapsed](../data-path/streams.md) on ordinary ones. These targets were set from a prototype's floor, a model and
other systems, before its replacement was built. [Scaling](../../docs/reference/scaling.md) and [performance](../../docs/reference/performance.md) say which are met.

Unless a row says otherwise: 100 validators, 7 producers, 3 leaders, 500 ms blocks, default settings and uneven two-sided traffic, on one of the
[emulated networks](../../docs/internals/benchmarking.md#emulated-network). On separate machines a validator has one core. Latencies without a unit are in milliseconds.

## Targets

| Row | Case | Target | `a79798b` | [Prototype](../data-path/streams.md#options-for-delivery), model or peer |
|---|---|---|---|---|
| N1 | `ordinary`, 3,000 trades/s | p99 ≤ 750 ms; seal to final p50 ≤ 180 ms; ≤ 80 Mbit/s between regions | 1,056 to 1,392; 322 to 392; 324 to 361 | 680; 130; 31 |
| N2 | `poor`, 3,000/s | p99 ≤ 800 ms | Over 90% get no result | 684 |
| N3 | `ordinary`, 30,000/s | p99 ≤ 900 ms; a validator receives ≤ 38 Mbit/s | Over 90% get no result; 44% at 10,000/s | 692; 29 |
| N4 | `poor`, 30,000/s | p99 ≤ 1 s | | 737 |
| N5 | N3, and a producer, the leader or 33 validators are killed | No missed slot; p99 ≤ 1.1 s in the next 10 s | | 825 with 33 dead. hotstuff: 3.7 s at 3,000/s |
| N6 | N3, and the leader's region is cut off for 15 s | Gap and p99 ≤ 1.5 s; caught up within 30 s of healing | | |
| O1 | `ordinary`, the highest rate with p99 ≤ 1.5 s | 65,000/s | Under 10,000 | 80,000. The link allows about 105,000 |
| O2 | Twice and five times that, for 60 s. Also with the CPU as the limit | ≥ 85% of the peak; no term change; gap ≤ 2 s | Under 3,000/s | |
| O3 | One party sends 50,000 to 200,000 trades at once, or resubmits as many | Others' p99 ≤ 1.5 s, or 800 ms at one site. The burst clears at 70% of O1 after its first 1.5 s | 1.0 to 2.9 s at one site | |
| G1 | Nine leaders, six producers and f validators attack at δ = 50 ms, and the honest producer builds in 450 ms | Gap ≤ 4.2 s | 4.86 s, computed | 4.02 in the model |
| G2 | A quorum or the honest producer returns, after any time | Final within 5 s | Up to 13 s | 4.78 in the model |
| G3 | Up to nine leaders and standbys are dead, paused or mute | Gap ≤ 2 s | 2.6 s, and 10 s on `ordinary` | 1.84 in the model |
| C1 | One-core validators, four regions, unlimited links | 200,000/s at p99 ≤ 1.5 s | 60,000 at 2.2 s | 2 µs of CPU per trade |
| C2 | Four-core validators, the same network, `agent` signing, `max_block_size` 1,000,000 | 1,000,000/s at p99 ≤ 1.5 s | 850,000 in one tuned run | Raptr: 250,000, ordering only |
| C3 | `ideal`, 3,000/s, with any block interval | p50 ≤ 250, p99 ≤ 330 ms | 558, 672 | hotstuff: 308, 376 |
| S1 | 1,000 validators, `ordinary` rates and loss | p99 ≤ 900 ms at 3,000/s, and ≤ 1.2 s at 30,000/s; gap ≤ 2 s when a region is lost | Not run | HotShot: 21 s |
| S2 | Two hours with bursts and faults | No promise broken; each minute's p99 ≤ 1.5 s; a validator ≤ 512 MiB; disk flat once pruning starts | 46 min with 4 validators | |
| S3 | A statement or feed of k trades, on a chain of any length | ≤ 0.5 s + 3 µs × k. 1,000 members at once all succeed, and N1 holds | 5 s for 50,000 after 25 min | |

`a79798b` met rows K on loopback with 110 processes on 32 cores, and they must still hold.

| Row | Case | Limit | `a79798b` |
|---|---|---|---|
| K1 | 3,000 trades/s | p99 ≤ 570 ms, on at most 6 cores | 551 ms, 3.9 cores |
| K2 | A producer, the leader or 33 validators are killed or paused | p99 ≤ 700 ms in the next 10 s | 553 to 557 ms |
| K3 | 30,000 trades/s | p99 ≤ 750 ms | 658 ms |

## Other systems

[Performance](../../docs/reference/performance.md#other-systems) has the systems that were run. The following are their authors' claims, on much larger machines. They were collected
when the targets were set, and were not reproduced.

| System | Setup | Result |
|---|---|---|
| Antelope Savanna (AntelopeIO/spring) | Producers and finalizers with separate keys, 500 ms blocks | About 1 s from block to final; no failover within a slot |
| Raptr | 100 nodes, worldwide, ordering only | 610 ms at 10,000/s; 755 ms at 250,000/s |
| Zaptos | 100 nodes, worldwide, with execution | 20,000/s in under 1 s |
| Malachite | 100 validators | 780 ms to final |
| Commonware Constantinople | 50 nodes of 16 vCPU, with execution | 70,000/s at p75 385 ms |
| Multimmit | 50 nodes of 48 vCPU, no execution or fsync, under 20% Byzantine | 1,000,000/s at 400 ms |
| HotShot | 100, 200, 500 and 1,000 nodes | 2, 4, 9 and 21 s |
