# The tail at 3,000 trades/s, and the repair delay

## Problem

With 100 validators at 3,000 trades/s, p99 was about 790 ms on `ordinary` and over 900 ms on `poor`, against targets of 750 and 800. Real runs below are
`hinterland-scenarios measure --network NETWORK -- --rate 3000 --duration-s 30 --warm-up-s 4` on an otherwise idle virtual machine with 32 vCPU (AMD EPYC).

A temporary log of every chunk's arrival attributed the tail of one run on `poor`, on 12 cores:

| Stage | Observation |
|---|---|
| Reaching the block | 4% of the trades missed their slot, nearly all in chunks sent 40 to 140 ms before it |
| Producer to relay | 11% of the copies took a second round trip: 3% of those under 2 KB, and 19% of those over 10 KB. Loss explains at most 4% |
| Repair delay | Median 58 ms. The second relay waits 3/4 of it and the members all of it, so a repair was slower than the retransmission |
| Assembly | A quorum had the block 5 ms after the manifest in the median, and under 30 ms later at p90 |
| Feed | At most 60 ms, with no tail |

The excess of second round trips is probably TCP's congestion window: a relay's connection is mostly idle and holds one full chunk, and a relay could be second for one chunk and first for the next.

## Changes

| Build | p99 on `poor` (ms) | On `ordinary` |
|---|---|---|
| `b09cd29`, alternated with the last row | 915, 893, 935 | |
| The three changes below, with the rule "twice in a row" | 741, 749 | 715 |
| The same, but the two relays may be neighbours in the rotation | 790 | |
| The same, but the second relay does not pass chunks to the next primary | 771 | |
| The three changes, with the median rule | 764, 749, 746 | 719, in 24 s |

The changes are the rule for the repair delay, a third of the rotation between the two relays, and the second relay's copy to the next primary. The rule was not measured alone.

## The rule

The old delay rose with each needless repair, so every retransmission and every faulty relay raised it, and four special cases limited the damage. The new one is a quantile over
the relays. Figures are from the simulator with 50 validators, over three to five seeds. Other changes differ between rows.

| Rule: 20 ms plus four times | Eight relays per group forward late: p99 (s) | Slow links: copies per node, limit 1.2 |
|---|---|---|
| The old rule | 2.77, one seed | 1.10 |
| The lateness that a third of the relays exceed with their latest copy | 1.97 to 2.95. With f faulty relays, that is the latest honest one | 1.10 |
| The same, twice in a row | 1.21 to 1.99, or 0.95 to 1.10 with a shorter request timeout | Up to 1.19, or 1.21 to 1.25 |
| That, and the first relay serves the second first (not kept) | 0.98 to 1.14 | 1.21 to 1.30 |
| Chosen: the median of the relays' latest *late* copies, with the shorter timeout | 1.13 to 1.19 | 1.11 to 1.15 |

A copy that nothing has overtaken proves no absence of a queue, which is why only late ones count, and why fewer
announcements made things worse. The estimate decays by 1/512 per chunk: with 1/64, saturated links saw four times the requests. A request's timeout includes a quarter of the delay.
The whole delay for an announcer let faulty announcers raise p99 to 3.0 s.

## Two versions of each stream

With 100 validators, of which 33 answer nothing, the first attacked block took over 1.5 s and the term changed. A node first repaired its missing chunks, then found that the manifest
failed, fetched the index, and polled random peers with a timeout of 130 ms each until its turn at the producer, up to 340 ms later.

| Variant, for 4 s of the attack | Seeds with a term change | Longest gap (s) |
|---|---|---|
| Peers that have answered are preferred, and the backoff ends at the member's turn | 1 of 8 | 1.77 |
| Also a digest per range in the manifest | 0 of 8 | 1.53 |
| Also polling every 20 ms (not kept) | 3 of 8 | 1.80 |
| Chosen: instead, turns for batches δ/8 apart | 0 of 8 | 1.24 |

The failure with withheld streams was no fault of the data path: the leader took the honest producer for dead. The probable cause is that the simulator delays a control connection by 282 ms for one lost packet, and the heartbeat timeout was 250 ms.

## Small groups

With 10 validators in four regions every node got its own copy, so one connection carried a whole stream. At 30,000 trades/s on `ordinary`, one run each on 12 cores had a p99 of 4,944 ms, and of 877 ms
once the validators took turns as the only relay. Below 2 Mbit/s the direct copies stay, because a faulty relay then costs nothing.
