# Catching up under load

## Problem

A region that was cut off for 15 s at 30,000 trades/s needed up to 65 s to catch up. On separate machines at 40,000 trades/s, a validator on 100 Mbit/s
[never caught up](../measurements/where-the-time-goes.md#why-the-last-ones-were-last): it received 129 MB in 16 s and finalized 2 blocks.

## Roofline

A trade takes 143 bytes in a plain block and about 45 [by column](column-encoding.md). At 40,000 trades/s the streams take about 20 of 100 Mbit/s. The rest carries plain blocks at 1.7 times the
chain's rate, and packed ones at 5.5 times. Applying a block takes about 2.5 µs per trade, which is ten times the chain's rate on one core. So the link is the limit on separate machines, and the processor where nodes share one.
An outage of 15 s at 30,000 trades/s is 20 MB, or 2 s of a link. It crosses to a region in about 2 s more, because one connection carries 0.7 MB/s at 80 ms and 0.1% loss.

A node that loads a snapshot needs 48 bytes per retained identity. For 180 million that is 8.6 GB, or at least 70 s at 1 Gbit/s and 12 minutes at 100 Mbit/s. No change here affects that, and it was not run.

## Causes and changes

Reading and the simulator's traces gave the first four causes, and `perf` on a returning validator the fifth. No run isolates the first three from each other.

| Cause | Change | Evidence for it alone |
|---|---|---|
| Blocks travelled plain, and the server decoded and encoded each | They travel as the log stores them, and are decoded when they are applied | A third of the bytes |
| A node with a slow replay, or with a second gap, fetched again the blocks that the streams had delivered | It keeps them, and fetches their write sets | A slow validator fetches no whole block in the simulator |
| It relayed for its group, and received streams however far behind it was | [Lag notices](../../docs/internals/data-path.md#lagging-nodes) | No relay duty, and no stream bytes beyond 20 s of lag |
| A repair timed out after 25 ms behind the blocks on the link. The node sent 819 requests and got 476 repairs beside 198 live chunks in 4 s. It also fetched the batches of recent blocks, plain | A lagging node repairs only what a manifest names, and waits 300 ms | On 5 Mbit/s at 3,000 trades/s, a region took over 20 s and now takes 3.4 s |
| Applying blocks used four threads at normal priority, and took a shared machine from the voting nodes | One thread at low priority. Batches are not verified meanwhile | The others' p99 was 1,447 and 820 ms before, and 782 and 770 ms after. Catching up took 5.9 and 2.8 s, and then 4.0 and 3.8 s |

The last row is `measure --network loopback --validators 10` at 20,000 trades/s on five cores of a busy AMD EPYC host, with three validators down for 10 s.

## Results

Each figure is one run of `hinterland-scenarios measure` with 40 members and `RUST_LOG=info,phase=debug`, read with `scripts/summarize_lag.py`. A time runs from the return to the last node's last late block.

On five cores of that busy host:

| Case | Before | After |
|---|---|---|
| `ordinary`, 16 validators on 25 Mbit/s, 7,500 trades/s, the leader's region cut off for 15 s | 14.1 s, p99 1,015 ms | 4.2 s, p99 843 ms. Without the limit on send buffers, 3.4 s and 861 ms |
| Loopback, 10 validators, 10,000 trades/s, all 20 nodes restarted in turn | | Each within 1.7 s. No missed slot, p99 654 ms, and 1,585 ms in the worst second |

That "before" is the first build with the column encoding, so it also lacks the drafts and the pacing of the same day.

On an idle machine with 32 vCPU, without link-time optimization, `48f22f2` against the first three changes:

| Case | Before | After |
|---|---|---|
| Loopback, 31 validators, 100,000 trades/s, 10 restarted with empty disks | 17.2 s, p99 4,977 ms, gap 1,427 ms | 13.6 s, **p99 2,226 ms**, gap 1,048 ms |
| `ordinary`, 100 validators, 30,000 trades/s, 33 down for 12 s | 13.9 s, and 25% of the trades without a result | **20.4 s, and 15% without a result.** In both, all but four took under 12 s |
| The same, with the leader's region cut off for 15 s | 26.4 s, and 36% without a result | **25.6 s, and 31% without a result** |

That machine was the limit. The nodes took 26 to 28 cores beside the emulator, and p99 was over 3 s before the region was cut off. In each run latency jumped at the moment of the return, which led to the low priority.
These three runs have not been repeated with the last two changes.

## What failed

- **Low priority without a floor.** On two saturated cores a returning validator applied one small block per second, and was still behind after 18 s. The blocks after a slow one now run at normal priority, until
  the node is back at three times the chain's rate. It then took 12 and 15 s in the two runs in which the chain itself kept up.
- **A send buffer of 64 KiB on the bulk connections of a region** (`ab5454b`), so that served blocks would not fill the queue that votes pass. In six pairs of runs p99 was 843, 1,100, 1,153, 1,085, 869 and 1,274 ms with it, and 861, 1,519,
  878, 809, 968 and 1,208 ms without. The host's noise exceeded any effect, so it was removed. It deserves a run on separate machines.
- **Leaving the streams at any lag** was not built. A block that the streams deliver costs the link no more than one that is fetched. A region without them would also stay a transfer between regions behind, and might never return to them.
- **Links of 5 Mbit/s with empty disks.** Timeouts assume 1 MB/s within a region. An answer of 620 kB was fetched four times, the servers' relaying suffered, and five validators still lagged after 20 s in the simulator. At 15 Mbit/s and twice the load they take 1.3 s.

## Pauses on scarce processor time

The [loss of a paused node's sessions](dead-lanes.md) was the suspected cause of a slower catch-up. Seven of 22 validators paused for 12 s at 2,000 trades/s on two cores, with and without a patch that kept the sessions for 30 s.
With the patch the last node needed over 20 s, 26 s and 15 s, and without it over 22 s, 21 s and 12 s. The first pair lacked the floor above, and the chain collapsed in the second. The load average was 180 to 260, so these runs show only that keeping the sessions is no large gain.
A node that keeps them has 12 s of obsolete messages to process instead of handshakes. Nothing was changed there.

Two later runs of each build took 6 to 10 s with `d178784`, 7 to 14 s with `edb5b93b` and up to 8 s with `7b1e617b`. The chain was overloaded in five of the six, so they show no difference either.

## Why the loss of a third raises p99

With f validators down, every vote of the others is needed. The simulator separates the effects, with 100 validators in four regions at 3,000 trades/s for 20 s:

| Validators down | Packet loss | Two validators replay a block in 400 ms | p99 (ms) | Median age of a block at finality (ms) |
|---|---|---|---|---|
| 0 | 0.1% | No | 754 | 142 |
| 0 | 0.1% | Yes | 753 | 142 |
| 33 | None | No | 771 | 147 |
| 33 | 0.1% | No | 946 | 148 |
| 33 | 0.1% | Yes | 1,754 | 531 |

The dead relays cost almost nothing, and a retransmission on any of 67 paths about 170 ms. The rest is the slowest machine: it sets the time of every block, and its replay sets the size limit, so a backlog forms. On separate
machines the slowest tenth replayed in 203 ms against 59 ms at the fastest, and one took 400 ms. A quorum cannot do without that machine, so only a cheaper validator helps. On equal cores, with drafts and the column encoding, p99 was
930 to 1,080 ms per second while 33 were down at 30,000 trades/s. The run on one-core machines has not been repeated. Relieving a slow validator of its relaying, with a further kind of lag notice, is untried.
