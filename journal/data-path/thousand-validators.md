# 1,000 validators in four regions

The target is a p99 of 900 ms at 3,000 trades/s and 1.2 s at 30,000, and a gap of 2 s when a region is lost. **All three are missed or unproven.**
A [later run](../measurements/thousand-validators-on-50-machines.md) has [two levels of relays](rows.md).

Every run had four regions 80 ms apart, CUBIC, 0.1% loss, an MTU of 9,000, and one `bench` shard per region. Producers had eight cores and leaders four, on
1 Gbit/s. The virtual machines had AMD EPYC cores and tunnels that use them. Each figure is one run of 12 to 28 s.

## Roofline

A producer sends each chunk to two relays in each of 40 groups. At 30,000 trades/s, or 26 Mbit/s, that is 300 Mbit/s for each of seven equally loaded producers, and over
1 Gbit/s if all clients are near two of them. A validator's traffic is the same as with 100. The leader writes 20,000 heartbeats per second.

## Rehearsal: ten validators on each of 100 four-core machines

| Design | Trades/s | Latency p99 (ms) | Seal to final p50 (ms) | A producer sends (Mbit/s) |
|---|---|---|---|---|
| One level of relays, a collector per region (kept) | 2,250 | 790 to 814 in three shards | 204 | |
| The same | 11,250 | 887 to 906 | 240 | |
| The same, before a region is cut off | 15,000 | 963 to 1,204 per second, in one shard | | 200 |
| The same | 22,500 | Over 6,800 | 506 | |
| Only the leader collects | 3,000 | 1,085 in one shard | 298 | |
| Two levels of relays | 15,000 | 1,015 in one shard | 255 | 26 |
| The same | 22,500 | 5,034 in one shard | 458 | 42 |

One shard started late in the runs at 2,250, 11,250 and the first at 22,500, hence those rates. At 22,500 trades/s with two levels, the validators' machines were 80 to 88% busy.

Regional collectors save 94 ms. A second level, in which one validator per region passes a chunk to one of each group, saves the producers seven eighths of their
bytes and no latency. It was not kept: the links allow one level, and the producer could no longer avoid a slow relay. It may be needed after all, for the reason below.
Commit `093536a` has both alternatives, behind the environment variables `TWO_LEVELS` and `ONE_COLLECTOR`.

### What the rehearsal found

| Fault | Cause | Change |
|---|---|---|
| `bench` took 38 s to start | Ten readers each asked 1,000 validators for their heights on one thread, timed out and began again | The readers of a process share one synchronization. It starts within 14 s |
| A region without the leader was cut off for 9 s at 15,000 trades/s. After healing, 11 terms began in 7 s, 12 slots were missed and the longest gap was 2.2 s | The returning producers complained that their batches had waited, which installed a standby | A producer does not count the time of its own partition or lag. A simulator test fails without this |
| The same | Up to 16,000 messages waited for a standby's protocol thread, which also wrote to 2,000 sockets, so its heartbeats were late | From 400 validators, leaders and producers serve those sockets on a thread pool. **Its gain is unmeasured** |

## One validator per machine

At `3b29529`, 1,000 validators ran on 986 machines with 100 Mbit/s and one core per validator. Fourteen machines held two, because 1,000 machines were available in all.

| Trades/s | Latency p99 per shard (ms) | Seal to final p50 (ms) | Longest gap (ms) | Result |
|---|---|---|---|---|
| 3,000 | 1,382, 1,455, 1,564, 1,801 | 336 | 1,212 | All settled, and no slot was missed |
| 30,000 | None | 765 | 2,084 | 81% had no result 4 s after the load, and 23 slots were missed |

The loss of a region was not run, and no metrics or logs were collected, so **the cause is not established**. The candidates are a producer's tunnel, which here had 1,000 peers instead of
114 and reported six of them unresponsive; the thread pool, which the rehearsal did not have; and the [first touch of memory](slow-relays.md#a-confounder) on new machines.
