# Relayed heartbeats, and finality proofs that are rarely forwarded

## Problem

With 1,000 validators the leader wrote 20,000 heartbeats per second, which was five sixths of its messages. [Rows](rows.md) has all counts. A relay must be able neither to end a healthy term nor to hide a dead leader, within the timeout of 250 ms.

## Options

| Option | Verdict |
|---|---|
| Direct heartbeats every 125 ms, with proposals and certificates counting as one | Still about 8,000 per second, and one lost packet would exceed the timeout |
| Two or three relays per group | With f faulty relays some group still gets nothing, so the request below is needed anyway |
| One relay per group, and a request for direct heartbeats after 100 ms | Chosen. The answer takes 2δ, which leaves 50 ms |
| A hash chain instead of a signature | It would save a validator under 1 ms per second, and could not carry `handback_term` |

A sequence number is not enough. A relay can pass heartbeats on 90 ms apart, save almost half of them, and keep delivering for a second after the leader's death. Comparing wall clocks would allow for their skew of 200 ms, which is most of the
timeout. So a heartbeat carries the leader's monotonic clock, and advances the validator's estimate only by the difference from the previous one. A direct heartbeat resets the estimate, so drift corrects itself through a request.

In the simulator with 0.1% loss the leader sends 1,181 heartbeats per second, of which 800 are for the relays, and gets 19 requests. Validators also time out less: 1 timeout per second reached a producer instead of 21, because a
request repairs a lost packet sooner than TCP does.

## The cost

On 50 machines at 3,000 trades/s the leader sent 11,100 segments per second instead of 23,300. When the validators' machines were overloaded it sent 24,000 to 25,000, because a validator cannot tell its own delay from a relay's, and asks.

## Finality proofs

Each validator sent each finality proof to all seven standbys, so that one honest standby can give every validator the same final block. That matters only in a stall.

| Option | Verdict |
|---|---|
| The final height in the collected acknowledgement | A standby would wait 450 ms for it, and a dropped one would need its own request |
| Forward a proof only when it has been the latest for 650 ms | Chosen. A healthy chain forwards none |

The timely sum of the time bound had 900 ms of slack, and this takes 640 of it. The longest gap under the scripted attacks rises from 4.09 to 4.62 s. If the standby also waited 650 ms from its own first sight of the proof,
the sum would exceed 5 s, so it waits 2δ from the first validator's report. Smaller networks keep the previous rule, and its slack.
