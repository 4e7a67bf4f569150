# Naming the cause of a stall

## Problem

The dashboard inferred health from recent final blocks, which end when the chain stalls. With 4 of 10 validators killed it showed "10 / 10" and blamed all
seven producers. Three killed validators gave no sign for 45 s. One producer's clock error of 0.5 s raised everyone's p99 by as much. The options were
compared by argument; the cost of the heartbeats has not been measured.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Which nodes work | A heartbeat per second to each leader and producer, which already connect to all. The reply carries that observer's survey | Signers of final blocks: a stall has none. Connections alone: a paused process keeps them open |
| Whose survey counts | What more than half state | Any one: a faulty producer could blame healthy nodes |
| A clock's offset | An interval bounded by the round trip, against the validators' median | A point estimate takes a slow path for skew |
| A wrong clock | Leaders and producers follow the median of a quorum | Correcting validators too: their clocks are the check on the other roles |
| Two processes with one key | A process id that returns after it was replaced | Any change of id: a restart causes one |
| A hanging fsync | The node reports `syncing` after a write of 3 s | The protocol's state: it follows the chain in memory |
| An unread log | A thread with a queue of 4,096 lines, which drops and counts further ones | Blocking writes stopped the node, and it ignored SIGTERM |

The first version derived its timeouts from the genesis file's `network_delay_ms`, and so ignored a [later change](../ledger/changeable-settings.md).
