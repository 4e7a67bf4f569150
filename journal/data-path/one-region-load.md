# 30,000 trades/s from one region, and the time from finality to a receipt

## Problem

On the `poor` network, 30,000 trades/s had a [p99 of 8 s](one-machine-limits.md#30000-tradess-on-the-poor-network). We blamed the streams of the two producers near the clients,
which was half of the cause. A log of every batch and every frame showed the rest:

- The feeds were 3.6 MB per block, or 58 Mbit/s, all from those two producers and in one burst. A two-sided client was sent the terms of the trades that it had just confirmed.
- An acknowledgement waited behind that for longer than its timeout of 54 ms. Clients resent 17% to 38% of their confirmations.
- A feed that was 50 ms late moved to a distant node, where one connection carries 2.5 Mbit/s, and stayed for 10 s. Up to 38% of the frames came from there, some after 4 s.
- The tree of a block with fewer than 20,000 leaves was built after finality, on the threads that acknowledge batches.

## Method

    hinterland-scenarios measure --network poor --validators 56 -- --rate 30000 --duration-s 18 --warm-up-s 4

The machines had 32 idle vCPU (AMD EPYC, of three generations), and data on tmpfs. On the oldest, 64 validators saturated the CPU, and every variant took 4 to 10 s. So did
40 validators on 12 shared cores. The *scaled* runs avoid that with 32 validators, 10,000 trades/s, links of 36 Mbit/s and a third of the client's threshold for a busy network.

## Options

Each figure is the p99 of one run, in ms. Only those within a row are comparable.

| Change | Setup | Without | With | Verdict |
|---|---|---|---|---|
| All feeds on near validators, and a timeout that is 300 ms longer | 64 validators | 5,403 | 3,355 | On `ordinary` a producer's link is ten times faster, so a feed now moves only when its frames are slow |
| Near producers get nothing while distant ones are in time | 64 validators; scaled | 2,607; 3,289 | 1,475; 1,172 | Chosen. Every stream has 12% to 16% |
| Distant producers without time for a retransmission, equally with the near ones | Scaled | 3,289 | 1,511 | The near ones keep 20% each |
| Only distant producers, with half of that time | Scaled | 1,072 | 1,129 | A distant primary gets all the last flushes, and its block is final 45 ms later |
| Only distant ones while they have that time, then all that are in time | 56 validators | 1,120 | 1,073, 1,094 | Chosen. `b241698` has the other rule |
| Waits that shrink towards the slot | Scaled | 1,439 | 1,072 | Chosen for a busy network |
| The same at 3,000 trades/s | 100 validators, different machines | 916 | 851 | Dropped: 40% more signatures, and the relays' change below gains more |
| A timeout that is 120 ms longer | Scaled | 1,255 | 1,072 | Chosen for a busy network. Resends fell from 2.0% to 0.4%. With the old routing it gave 3,539 against 2,470 |
| The whole base window for each stream, unless the links are saturated | 56 validators | 1,073, 1,094 | 1,013, 1,100 | No clear gain, and 847 against 819 on `ordinary` |

Matched results shortened the feeds from 3.5 to 2.3 MB per block. With trees of over 1,000 leaves built during the votes, the median frame started 13 ms after finality instead of 22,
on `ordinary`. The wait of three round trips before a feed moves was not measured alone; with all changes no frame came from a distant node.

Two options were only reasoned about. Sorting a batch by counterparty would save perhaps half of the Merkle siblings, now two thirds of a frame, and would change the order of
credit checks. Sending the results during the votes, and the proof after them, would hide the transfer, and delay the votes of the validators that serve feeds.

## Result

The versions ran alternately. "Before" is `538dc4f`.

| Case | p99 before (ms) | After (ms) |
|---|---|---|
| `poor`, 30,000/s, 56 validators, for 18 s before and 60 s after | 5,526, 4,399 | 1,029, 1,014, 1,018 |
| `ordinary`, 50,000/s, 32 validators, for 14 s | 876 | 862 |
| `ordinary`, 30,000/s, 48 validators, for 14 s, on different machines | 816, with a median of 530 | 819, with a median of 557 |

## The tail at 3,000 trades/s

With 100 validators it was not the client's. A producer accepted a batch after 3 ms, and the median receipt was verified 7 to 19 ms after finality. Of the confirmations accepted 55 to 100 ms
before a distant primary's slot, 11% missed it on `ordinary` and 16% on `poor`, always as the end of one stream behind a late chunk. With the new repair delay, and the second relay's copy for
the next primary, 0.3% and 0.2% of all miss their slot instead of 1.3% and 4.2%. The p99 fell from 774 and 916 ms to 737 and 724 ms, in one run each.

## What remains

The target of 1 s is missed by 14 to 29 ms, and 100 validators do not fit on the machine at this rate. A trade that just misses a flush waits 550 ms for its slot, 240 to 340 ms for finality, and 55 ms for
its receipt. About 28 ms of the last pass before the first byte, on a machine whose validators all finalize at once.

When the load starts from nothing, the first 2 s have a p99 of 2.2 to 3.9 s. Clients learn that the network is busy from its first large block, and a feed moves after two slow frames.
