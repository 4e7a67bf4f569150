# Streams and regional relays

## Problem

At `a79798b` a producer sent every byte to 109 nodes, and nothing told it what had arrived. On the `ordinary` network (four regions 80 ms
apart, MTU 1,500, CUBIC, 0.1% loss, 100 Mbit/s per validator), 3,000 trades/s had a p99 of 1,056 to 1,392 ms, and 3 Mbit/s of trades became
324 to 361 Mbit/s between regions. At 30,000 trades/s over 90% got no result: a late block caused fetches, resends and backup blocks, which filled the links further.

The traffic was measured, and this chain of causes was inferred from the code:

1. Clients released a slot's trades in its last 100 ms, so the copies crossed the regions in bursts, on connections that had been idle.
2. A producer sealed blocks of data that was still queued, and admitted more.
3. A late block made nodes fetch, the leader forward, clients resend and backups build. Even without a fault, the leader sent 90 Mbit/s at 3,000 trades/s.
4. The stall was blamed on the leader. Hundreds of terms followed, and each repeated step 3.

Three rules follow. Bulk data flows steadily, under limits that its receivers enforce. No timeout multiplies bulk traffic. No amount of client load ends a term.
Narwhal, Autobahn and Raptr are known for the principle, Turbine and Rotor for relays, and SBFT for collectors.

## Options for delivery

A prototype sent only the messages: 110 bytes per trade, spread evenly over seven streams, in a chunk every 25 ms. It had no clients, signatures, execution, disk
or flow control, so its figures are the network's floor. The `poor` network has 0.5% loss and 100 Mbit/s for every node. Each cell is the p99 of one emulated 20 s run, in ms.

| Design | `ordinary` 3,000/s | `poor` 3,000/s | `ordinary` 30,000/s | `poor` 30,000/s |
|---|---|---|---|---|
| Steady direct sending, one collector | 795 | | | |
| Steady direct sending, a collector per region | 688 | 692 | 1,735 | |
| One relay per region | 683 | 829 | 761 | 988 |
| Two relays, of which the second announces (chosen) | 680 | 684 | 692 | 737 |

The last had 945 ms at 60,000 trades/s and 1,237 ms at 80,000, with chunks of 23 and 31 KB, which are too large. At 30,000 a producer sent 32 Mbit/s, against 432 directly.
Without a budget for repairs it collapsed at 60,000. [Erasure coding](erasure-coding.md) was compared later.

The [implementation](../../docs/internals/data-path.md) differs from the first design in five ways. An adaptive repair delay replaces a fixed 30 ms with a budget.
A stream has its own key and continues across epochs. A manifest has one bit per batch and no digests, because `payload_root` authenticates the result.
No window is sent again, because receivers repair. The producer, not the leader, computes the size limit.

[Flow control](flow-control.md) has the first measurements of the implementation.
