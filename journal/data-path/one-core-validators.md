# One core or two for a validator

At `9527d10`, one-core validators on separate machines carried 20,000 trades/s on the `ordinary` network, but not 30,000. At `cb0fb29` they carry 30,000 at a p99 of 792 to 794 ms, where
two cores had needed 848 to 978. [Compressed streams](validator-cpu.md), the [repair delay](repair-delay.md) and the [clients' routing](one-region-load.md) changed in between, and were not timed alone on these machines.
[Scaling](../../docs/reference/scaling.md#ordinary-network) has the method. It still recommends two cores, because of the single runs below.

## Faults

| Fault at 30,000 trades/s | One core, `cb0fb29` | Two cores, `7a713f4` |
|---|---|---|
| 33 validators are killed, after a producer and a leader | p99 per second is 1.7 to 3.2 s for 7 s, and then 1.1 to 2.2 s | 1,145 ms in the worst second |
| A region returns after 15 s | 28 nodes are not active 30 s later, while the load continues. All are within 65 s, after it has ended | 19 nodes are syncing after 24 s |

Neither was profiled. With 33 dead, every block waits for the slowest remaining machine, and each one relays half as much again.

## Overload

Offered 65,000 trades/s for 64 s, the chain settled 23,240/s, which is less than the 30,000 that it carries. No term ended and no slot was missed, but backups built 22 of 138 blocks.
112,354 trades got `quota_exceeded`, so counterparties did not keep pace. Loopback runs [with the CPU as the limit](../protocol/late-blocks.md#with-the-cpu-as-the-limit) show the same loss to pending confirmations, and the
simulated overloads of the links do not. The run began as soon as 35 restarted nodes had caught up. With two cores at `7a713f4`, 100,000 offered trades/s settled about 57,000/s.
