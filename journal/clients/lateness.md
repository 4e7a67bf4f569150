# Reactions to lateness that do not multiply the load

## Problem

Once the CPU was short, 2,000 members got their receipts 8 to 24 s late while blocks were final on time. After a pause of 4 s they never recovered.
Every client meets a slow block at the same moment, and each reaction that is cheap for one client is 2,000 requests or connections.

## What the clients did

We counted every request, connection, resend and move in `bench`, by cause, in a temporary build. The setup was that of [the members' cost](many-members.md#method).

| Reaction | Why it fired for everybody | Now |
|---|---|---|
| Asking other nodes for their height from 100 ms after the slot's start, every 100 ms | With large blocks, finality always takes longer. From the fifth request it went to a random node, on a new connection | The threshold follows the median delay, the intervals double, and there is a budget |
| Leaving a node that is 50 ms behind or 250 ms silent | A busy producer needs that long to serve its feeds. The tolerance was back at its minimum after three blocks | It takes 11 blocks per move. A late timer of the client's own extends the timeout |
| Probing 32 validators for a nearer one | A queue made every producer look distant. A frame that waited behind the client's own verification looked like a congested link | Distance is a minimum over 100 s, only long frames are timed, and no search starts during an overload |
| Probing all producers again after 12 s | Clients that start together stay in step. p99 rose from 1 s to 3 s at that moment | Random intervals, and one request |
| Resending after 54 ms without an acknowledgement | Every producer was as slow, so a batch went to all seven | A resend that the first recipient beats lengthens all timeouts |
| Trying the next producer after status 429 | 11,000 requests per second during a stall, for 3,000 batches | A pause from the fourth request on |
| Asking a validator for a restore after 1 s without a block | One new connection per client and second | 2 to 12 s |
| Flushing as usual during a stall | The backlog had as many signatures per trade as ever, and clients took the stall's empty blocks for a quiet network | A late member flushes every third slot, so a backlog is cheaper per trade |

## Result

Four validators, five producers and 12,000 trades/s used about 80% of 8 shared vCPU. Two validators paused for 4 s. Each row is one run.

| Clients | Requests with batches per second, at the peak | Outcome |
|---|---|---|
| Without the pause after refusals and the skipped flushes | 11,100 and 13,200 | p99 reached 29 s and 17 s, and the backlog drained only as the load ended |
| With all | 3,900 | p99 reached 6.8 s, and was below 1 s from 6 s after the pause |

The second of the first two runs and the last one had the same nodes. The changes were not measured one by one.

On 32 idle vCPU, 31 validators carried 40,000 trades/s among 2,000 members over TLS, and 16 of them paused for 4 s. In the 4 s that began 15 s after the pause, p99 was 1,002 ms, and every trade
settled. That is one run of `3bef2ef6`, with the later work on the nodes. Without the pause after refusals and the skipped flushes, 81% of the trades of a similar run had no result.

    hinterland-scenarios measure --network loopback --validators 31 --participants 2000 --event 5:pause:validator-0..15 --event 9:resume:validator-0..15 -- --rate 40000 --duration-s 28 --warm-up-s 24

## Failover

The adaptive threshold lets a lying node raise the delay by which it is judged. One block in 16 therefore has an early check. The first three requests for a feed, and for a batch, have no further pause.
A node that pauses just before a frame is left as early as before: 250 ms after the frame was due. One that pauses earlier in the slot used to be left before the frame was due, and no longer is.

With 40 members at 3,000 trades/s on four busy vCPU, one producer was paused for 4 s. The old and the new client alternated against the same build of the nodes, eight times each.

| Client | p99 of the run (ms) |
|---|---|
| Old | 858, 892, 561, 817, 610, 581, 651, 558 |
| New | 576, 800, 598, 866, 706, 579, 550, 847 |

The slow runs of both have one slot that some batches missed. Seven earlier pairs had such a slot five times with the new client and twice with the old. A grown timeout could then end after the slot,
because the early flush ignored it. We changed that without proving that it was the cause.

After a spell of overload, the tolerance needs up to 29 s to return to 50 ms, and a failover in that time is slower by its value.

## Options that were not chosen

- Calling a probe reliable if its samples agree. By reasoning, a closed loop of 14,000 probes has a steady queue, so they would.
- The kernel's round trip of the connection. It ignores both schedulers, and is wrong behind a proxy.
- Pausing all producers after a second 429. A large backlog needs all of them at once, so the pause is per batch, for small batches among many members.
