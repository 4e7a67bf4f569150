# The capacity work on separate machines

## Question

On one machine, 100 validators at 30,000 trades/s or more are bound by the CPU that they share. It therefore cannot show whether drafts, the cheaper members, the pacing and the
new catch-up help, and one run there suggested that the single flush per block hurts between regions. With the machines of [the earlier run](where-the-time-goes.md), what is p99 now at 40,000
trades/s among 2,000 members, do 100,000 still collapse, and does a region catch up under load?

## Method

The 114 machines, their links and the MTU of 9,000 are those of the earlier run, but they were other instances, so the two runs are not an alternating pair. The nodes ran `7a9ba38d`. Each region had one `bench` with 500 members,
and both parties of a trade were in one region. Every run settled every trade, had the right balances, and missed no slot.

```sh
hinterland bench --genesis genesis.json --keys keys --tls-roots tls-root.pem --shard I/4 --seed I --start-unix-ms START --rate 10000 --duration-s 60 --warm-up-s 10
```

The variants of the flush were switches in a `bench` without link-time optimization, which was not kept. A range is that of the four regions.

## The first run: a faster chain and a worse tail

| 40,000 trades/s for 60 s | Earlier run | Now |
|---|---|---|
| p50 (ms) | 816 | 666 to 683 |
| p99 (ms) | 1,122 to 1,325 | 1,312 to 1,343 |
| Seal to final, p50 (ms) | 311 | 224 |
| Mean build and replay (ms) | 69, 86 | 28, 50 |
| Mean `receipt` (ms) | 72 | 18 to 29 |
| Worst p99 of a second after the clients' start | 10 to 17 s | 1.4 to 1.8 s, in every third second |

| Phase ends when a validator has (ms from the slot's start) | Limit | 50% | 90% | Last | Earlier 50% | Busy cores of two |
|---|---|---|---|---|---|---|
| The whole block | 54 | 116 | 144 | 213 | 117 | 1.13 |
| Replayed it | 68 | 133 | 172 | 256 | 189 | 0.77 |
| Voted | 69 | 132 | 167 | 189 | 189 | 0.67 |
| Sent its commit vote | 112 | 189 | 195 | 227 | 257 | 0.61 |
| The finality proof | 154 | 251 | 255 | 278 | 320 | 0.63 |
| Published the block | 155 | 254 | 259 | 288 | 326 | 0.91 |

These are medians over 23 blocks, without a correction for the clocks. Drafts work here, although they showed no gain on one machine: 17 ms of replay remain after the block has arrived, where 72 did.
The block itself arrives no earlier, although the build is 41 ms shorter. The likely cause is the late burst of batches, which a validator must receive and verify first.

## The margin of the single flush

p90 was 910 ms and p99 one slot more, so several percent of the trades missed their block. Each variant ran once for 18 s, in this order.

| Flushes of a quiet member | p99 (ms) | Mean build and replay (ms) |
|---|---|---|
| Several per block, as with few members | 1,165 to 1,208 | 44, 63 |
| One early and one late | 1,063 to 1,201 | 33, 59 |
| One, with a margin of 60 ms | 1,018 to 1,143 | 25, 45 |
| One, with a margin of 110 ms (chosen) | 965 to 1,060 | 24, 43 |

Margins of 20 and 110 ms then ran alternately, for 22 s each.

| Margin | p99 (ms) of three runs | p50 (ms) |
|---|---|---|
| 20 ms | 1,312 to 1,337; 1,295 to 1,330; 1,303 to 1,331 | 648 to 693 |
| 110 ms | 959 to 1,025; 967 to 989; 966 to 980 | 665 to 697 |

We had expected a longer margin to cost its length at the median. It cost under 20 ms, because fewer trades missed and the votes came about 20 ms sooner. The client uses it only if a producer is at another site.

## 100,000 trades/s

The earlier build left a third without a result. Now all settle, without `quota_exceeded`. Each run has a warm-up of 10 s.

| Margin | Duration | p99 (ms) |
|---|---|---|
| 20 ms | 40 s | 1,735 to 1,946 |
| 110 ms | 30 s | 3,568 to 4,024, for no known cause |
| 20 ms | 40 s | 2,007 to 2,099 |
| 110 ms | 40 s | 1,771 to 2,041 |

In the first, the build took 70 ms, the replay 110 ms and the votes 200 ms. The median validator's peak memory was 223 MiB after the first run at 40,000 trades/s, and 516 MiB after all of these. The highest was 717 MiB.

## Failures at 40,000 trades/s

Each ran once, with the margin of 110 ms.

- **The leader's region was cut off for 15 s.** The other regions had a p99 of 1,330 to 1,352 ms over 69 s, at most 3.1 s in the seconds that we printed, and a gap of 746 ms. Its own 25 validators were within 1 s of the chain
  9.7 to 12.9 s after healing, where earlier builds took up to 65 s at 30,000 trades/s. Its own members were cut off too, and waited up to 20 s.
- **33 validators were killed.** p99 per second rose from about 980 ms to between 1.1 and 2.9 s, and was still there 22 s later. The longest gap was 1.2 s. Every vote is then needed, so the slowest machine sets the pace.

## What to do next

1. After f failures, relieve the slowest validators, or let the size limit and the flushes follow them. This is the largest miss.
2. The block arrives 62 ms later than its limit. Spread the batches so that fewer are verified after the seal.
3. The storage thread encodes the log record beside the replay, and competes with it on two cores.
4. The first 10 s of a step to 100,000 trades/s have a p99 of up to 3 s.
