# 1,000 validators on 50 machines

## Question

The simulator counts messages, and has no cost for a packet or a system call. With rows, collectors and relayed heartbeats, how many TCP segments does a producer send with
1,000 validators, what is p99 at 3,000 and 40,000 trades/s, and how long is the gap when the leader's region is lost and returns? One machine cannot run that many nodes at δ = 50 ms.

The first cluster left a second question: is the miss at 40,000 trades/s only the 25 validators that share eight cores? Ten per machine would show that.

## Method

Forty eight-core virtual machines (AMD EPYC) held 25 validators each. Seven producers had eight cores, three leaders four, and the client eight. Four regions were 80 ms apart, with an MTU of 60,000, no loss and no rate limit.
The fourth region has no leader, so `producer-3` collects votes. The clocks were set from one machine, each machine first touched 1.5 GiB per core, and every start was a new chain.

```sh
hinterland deploy --inventory inventory.toml --output net --generate-test-keys
hinterland bench --genesis net/genesis.json --tls-roots net/tls-root.pem --keys net/keys --start-unix-ms START --rate 3000 --duration-s 20 --warm-up-s 4
```

*Before* is `c6622ec2` without link-time optimization. *After* is `ee6f28bf` with it, and also has an hour of other work on the validators' CPU time and the clients, so the latencies do not isolate the relays. The first cluster
ran the first half of the change (rows, collectors, heartbeats, statuses and finality proofs), without link-time optimization and with little else.

A process's segments are the sum of `segs_out` of `ss -ti` over 7 s. A machine's are `OutSegs`, which also counts its tunnel's own TCP, so it is three to four times as high. The earlier figure of 34,000 matches that count.

The hosts were busy. Steal time was 0.8 cores on the median machine and up to 5.3 of 8, and changed from minute to minute. **The client's reports of the second cluster were lost,** because they exceeded the size of a fetch. Its figures are those that
the runs printed, and some runs printed only each second's p99.

## 3,000 trades/s

| | Before | First half | After |
|---|---|---|---|
| p99 (ms), first cluster | 1,122 | 1,135; 831 | |
| p99 (ms), second cluster, alternately | 896; 882; 807 to 999 per second | | 788; 822; 751 to 879 per second |
| Seal to final, p50 (ms) | 245; 232; 250 | 232; 208 | 206; 208 |
| Segments per second of a producer's process | 10,800 to 12,100 | 3,000 to 3,100 | 2,800 to 3,800 |
| The same for `producer-3` | 15,800 to 16,200 | 8,300 | 8,300 to 8,600 |
| The same for the leader in office | 23,300 to 25,100 | 11,100 | 10,500 to 12,200 |
| Segments of a producer's machine; of that of `producer-3` | 32,900 to 35,400; 45,700 to 47,300 | 12,200 to 13,100; 26,900 | 12,600 to 15,100; 25,700 to 26,800 |
| A producer sends; receives (Mbit/s) | 22 to 38; 23 to 30 | 5 to 10; 25 to 33 | 5 to 9; 11 to 21 |
| CPU of `producer-1`; of the leader (ms/s) | 771 to 903; 958 | 584; 625 to 720 | 545; 445 |

Of a producer's remaining segments, 1,000 are the health reports and up to 4,000 acknowledge votes.

| Phase ends on two thirds of the validators (ms after the build) | Network alone | 25 per machine | 10 per machine |
|---|---|---|---|
| The whole block | 41 | 51 | 48 |
| Voted | 41 | 70 | 58 |
| Sent the commit vote | 82 | 150 | 127 |
| The median producer has the finality proof | 122 | 202 | 180 |

Sharing a machine explains 22 ms of the miss of 8 to 42 ms. About 30 ms more lie between the first vote and the commit vote: a collector reads 400 distant votes at once, aggregates them, and writes 250 certificates, and each validator then verifies one and syncs.

## Higher rates

| Validators per machine | Trades/s | Build | p99 | Busy cores of a validators' machine | A producer sends (Mbit/s) |
|---|---|---|---|---|---|
| 25 | 15,000 | Before | 1,132 ms | | |
| 25 | 15,000 | After | 894 ms | | |
| 25 | 20,000 | First half | 2,259 ms | 6.2 | 48 to 60 |
| 25 | 40,000 | Before | 18% had no result after 10 s; 7 missed slots | 6.2 | 198 to 261 |
| 25 | 40,000 | First half | 24% had no result after 10 s; no missed slot | 6.1 | 61 to 90 |
| 25 | 40,000 | After | 8,757 ms; no missed slot | 6.3, and 0.8 stolen | 79 to 91 |
| 10 | 40,000 | After | 822 to 916 ms per second | 2.9 | 33 to 62 |
| 10, and producers on 100 Mbit/s | 40,000 | After | 14,696 ms; 4 missed slots | | |

The miss at 40,000 trades/s is the validators' CPU. Ten take 2.9 cores with the tunnel, so 25 need 7.3 of the 8 without any pause between blocks, and two thirds of them had voted 567 ms after the build instead of 102.
In that overload the validators ask for direct heartbeats and the producers for direct acknowledgements, so a producer sends 13,000 to 16,000 segments per second again.

The run with 100 Mbit/s has no metrics. The mean fits the link, but `producer-1` also sends the one client's receipts, and all of its traffic comes in bursts. The limit also applied to what the producers received.
The simulator has a p99 of 755 ms at half the scale: 400 validators, 20,000 trades/s and 50 Mbit/s.

## The leader's region is cut off for 9 s

| Validators per machine | Trades/s | Build | Longest gap (ms) | p99 (ms) | Worst second's p99 (ms) |
|---|---|---|---|---|---|
| 25 | 3,000 | Before | 1,350 | 1,542 | 1,725 |
| 25 | 3,000 | First half | 1,060 | 1,220 | 1,607 |
| 25 | 3,000 | After | 623 | 1,121 | 1,420 |
| 10 | 40,000 | After | 908 | 1,630 | 2,425, before the cut and 4 s after the overload of the previous run |

Each ran once. Every trade settled, no slot was missed, and the term changed once. The return of the region changed no term.

## Why `bench` once printed nothing

An earlier run with a cut-off region printed nothing for 150 s. Before its start, `bench` reads each party's balance, and the first read asks a quorum of validators for the height. If that failed, each party repeated it for 10 s, one after another.
With two of four validators down and 8 parties, `bench` was silent for 80 s, so 40 parties take 400 s. It now asks once, and exits with the cause.

Why the first attempt failed in that run is not known. In every run here on a healthy chain, the clients were ready within 10 s.

## What failed

- 300 validators on six cores at δ = 50 ms did not start in 140 s, so the messages were counted in the simulator.
- A restart that stopped the machines at different times let new nodes learn certificates of the old chain, and none became active. Stop all nodes first.

## The question for the final build

The miss at 40,000 trades/s was the validators' CPU time, which has fallen since. Do 25 validators on eight cores now carry that rate, and do the figures at 3,000 trades/s and for a lost region still hold after the changes to pacing and to the producers' threads?

The build is `0fcff284` with link-time optimization, which lacks only later changes to the ledger's clearing, the client's lookups and the gateway. The sizes and links are those above, on other machines, not all with AVX-512. Each run is a new chain, with `--duration-s 26 --warm-up-s 6` at 3,000 trades/s, and 32 and 14 s above.
The hosts took 0.1 to 0.2 cores of the median validators' machine, and 1.6 to 4.6 of the worst.

| Trades/s | p99 (ms) | Seal to final, p50 (ms) | Busy cores of a validators' machine | Mean replay (ms) | Segments per second: median producer; busiest one |
|---|---|---|---|---|---|
| 3,000 | 780.3 | 184 | 2.3 | 6 | 2,541; 8,244 |
| 40,000 | 9,421 | 844 | 6.7 | 198 | 12,255; 15,758 |
| 3,000 | 757 | 184 | 2.2 | 6 | 2,731; 8,389 |
| 3,000 | 755 | 184 | 2.3 | 6 | 2,522; 8,151 |
| 3,000 for 50 s, and the leader's region is cut off for 15 s | 829, and 1,409 in the worst second | 190 | 2.3 | 6 | |
| 25,000 | 859 | 260 | 4.8 | 59 | 3,043; 8,746 |

Every trade settled, and no slot was missed. The cut left a gap of 606 ms, and changed the term once. We sampled one validator of each machine, and those of the region were within three blocks of the chain 6 s after its return.

40,000 trades/s still overload the machines: a validator takes 0.21 cores, and the tunnel and the kernel about 1.4 per machine. A validator per machine was not run, because it was to follow only if this case held.
