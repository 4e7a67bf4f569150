# The tail at 3,000 trades/s, and 100 validators on one machine

All runs are from an otherwise idle virtual machine with 32 vCPU (AMD EPYC), with data on tmpfs. They have 100 validators and last 12 to 44 s unless stated.
[Performance](../../docs/reference/performance.md) has the final figures and their commands.

## Healthy streams counted as congested

On the `poor` network, 3,000 trades/s had a p99 of 1,061 ms. The history showed blocks that omitted the last 200 to 500 ms of a whole stream. A block stopped at a stream's quorum
position if 64 KiB lay beyond it and the oldest chunk there was 250 ms old. At this rate validators acknowledge every 200 ms, so a healthy chunk is acknowledged after 280 ms.
The limit now includes the time between two acknowledgements at the current rate. That alone lowered p99 to 802 ms, and the mean wait for the slot from 204 to 193 ms.

| Also tried | Result | Decision |
|---|---|---|
| A direct copy to the next primary of the chunks of the last 2δ before its slot | 792 against 802 ms in one run each. Two simulator tests failed with it, one of them on saturated links | Dropped |
| Acknowledging after 32 KiB | Not built: it doubles the acknowledgements, and the nodes already use their 6 cores | |

The later changes for saturated links, up to `9527d10`, raised p99 again: from between 726 and 740 ms to 834 on `ordinary`, and to 909 and 926 on `poor`. With `5480a8c` and `b91c808` it is 788 ms
on `ordinary`. Most of the rise seems to come from the repair delay: a late relay now raises it by half instead of an eighth, and it decays per chunk, so slowly at a low rate.
With an eighth, one run on `poor` had 816 ms against 880. Using the half only once a third of the relays are late failed three simulator tests of saturated links, and was dropped.

## The CPU of a validator has doubled

At 30,000 trades/s on loopback, 100 validators used 22 to 24 cores at `5e9b19d`, and 11 to 12 at `a79798b`. The profile of one validator is flat:

| Thread | ms per second | Largest parts |
|---|---|---|
| Protocol | 88 | Kernel 20, chunk signatures 14, Tokio 10, allocator 7, BLAKE3 6, BLS 6, TLS 5 |
| Executor | 31 | |
| Member index | 31 | Its limit of 3% |
| Verifier | 24 | Batch signatures 9 |
| Storage | 15 | LZ4 8 |

A validator gets 370 to 480 chunks per second, of 7 to 8 KB on average. Each costs about 150 µs, of which an estimated 95 do not depend on its size. Fuller chunks and fewer wake-ups are the next steps, and were not built.
Each row below is one run of that load, where p99 was 803 and 831 ms.

| Change alone | p99 (ms) | Decision |
|---|---|---|
| No member index | 749 | Statements need it |
| The indexer at niceness 19 | 791 | It would hold locks for longer |
| The indexer paced by elapsed time instead of CPU time | 806, 771 | Chosen. It takes 1.4 cores instead of 3.0 from a busy machine, and the same from an idle one |
| Huge pages | 807, with 3 GB more memory | No |
| No return of memory to the kernel | 824 | No |
| The verifier at normal priority | 847 | No |

With the emulator, the machine is saturated at that rate. Two runs at `5e9b19d` had a p99 of 7.3 and 25.5 s, the second with term changes. At `9527d10` it was 1.07 s. Halving the emulator's
workers saved at most 0.3 cores. One first run on a new machine had a p99 of 10 s on loopback, probably from the first touch of its memory, so the final runs touched 48 GB first.

Fewer validators are no substitute on `poor` or near the links' capacity. Each TCP connection of a producer then carries more, and the second relay's copy is a greater share of a group's traffic.

## 30,000 trades/s on the poor network

With 68 validators, p99 was 8.0 s. All clients are in one region, whose two producers each carry 31% of the bytes. Eight copies of that are 64 Mbit/s on a link of 100, and more
shortly before a slot, when only near producers are in time. The prototype spread the load evenly. [The feeds were the other half of the cause](one-region-load.md).

## Short block intervals

On the `ideal` network at 3,000 trades/s:

| Interval (ms) | p50 / p99 (ms) | Note |
|---|---|---|
| 60 | 335 / 442 | 78 missed slots |
| 100 | 277 / 417 | 239 / 304 with 8 validators and 1,000 trades/s |
| 110 | 283 / 444 | At `9527d10` |
| 120 | 261 / 337 | |

The wrong guess was that batches missed their slot. Neither 8 ms more margin in the client nor an immediate flush of partial chunks helped. The receipt times show blocks that fall further and further behind their slots. A
block has to reach the leader before it asks the next producer, which takes 80 ms and two executions. A shorter interval needs a request that precedes its parent.
