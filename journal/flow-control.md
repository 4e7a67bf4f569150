# Streams, relays and flow control

## Problem

At `a79798b` a producer sent every byte to 109 nodes, and nothing told it what had arrived. On the `ordinary` network (four regions 80 ms
apart, MTU 1,500, CUBIC, 0.1% loss, 100 Mbit/s per validator), 3,000 trades/s had a p99 of 1,056 to 1,392 ms, and 3 Mbit/s of trades became
324 to 361 Mbit/s between regions. At 30,000 trades/s over 90% got no result: a late block caused fetches, resends and backup blocks, which filled the links further.

## Options for delivery

A prototype sent only the messages, without signatures, execution or flow control. Each cell is the p99 of one emulated 20 s run, in ms.

| Design | `ordinary` 3,000/s | `poor` 3,000/s | `ordinary` 30,000/s | `poor` 30,000/s |
|---|---|---|---|---|
| Steady direct sending, one collector | 795 | | | |
| Steady direct sending, a collector per region | 688 | 692 | 1,735 | |
| One relay per region | 683 | 829 | 761 | 988 |
| Two relays, of which the second announces (chosen) | 680 | 684 | 692 | 737 |

The last had 945 ms at 60,000 trades/s and 1,237 ms at 80,000. Without a budget for repairs it collapsed at 60,000. Erasure coding has not been built for this path.

The [implementation](../docs/data-path.md) differs from the first design in five ways. An adaptive repair delay replaces a fixed 30 ms with a budget.
A stream has its own key and continues across epochs. A manifest has one bit per batch and no digests, because `payload_root` authenticates the result.
No window is sent again, because receivers repair. The producer, not the leader, computes the size limit.

## What limited it at 30,000 trades/s

Each row is one run of 12 to 18 s with 100 validators. The machines differ between rows, so no row isolates one change.

| Build | Machines | Result | What the metrics showed |
|---|---|---|---|
| Window of rate × (4δ + period) | Emulator, 32 vCPU | 46% settled 6 s after the load | The two loaded streams stayed at their windows. 19% of the chunks arrived twice |
| The same | One core per validator | 17,100/s, p99 14.7 s | The same, with 26% duplicates |
| Relays chosen by recency, not position | One core per validator | No gain | |
| Window + 400 ms, repair delay decays by 1/256 instead of 1/64, voting in three delays | Emulator, 32 vCPU | 59% | Windows had room, and duplicates fell to 8%. The size limit was 9,375 and 11,718 of the 30,000 needed. 27 vCPU were busy or waiting |
| The same | One core per validator | 57% | The node used 22% of its core, the tunnel 50%, and 20% waited for the host |
| The size limit recovers with any final block | Two cores per validator | All settled, p99 842 ms | 7% duplicates, of which 4% are the second relay's |

A quorum position waits for the slowest chunk, so a retransmission or a replay delays it as a queue does. The first window took both for congestion.
The size limit halved after one late block, and grew by a quarter only with the same producer's next block, 3.5 s later.

A wrong guess: nodes sent three times the expected TCP segments, which looked like a storm of repairs. The counter included the tunnel's own TCP.

## Open

- One-core validators behind tunnels have not carried 30,000 trades/s, and were not measured after the last change.
- At 50,000 trades/s, seal to final stays at 198 ms, but a receipt takes 478 ms more to reach its client, and p99 is 3.4 s. The feed has not been profiled.
- The send buffers of 32 and 64 KiB were compared with unlimited ones only on an overloaded host.
