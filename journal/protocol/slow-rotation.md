# Seven slow producers, and a leader that is catching up

## Problem

Two [limits of P5](../bugs/remaining-time-bounds.md) needed no attacker, and each had a test that was expected to fail.

- With seven producers of 450 ms at δ = 50 ms, up to 6 of 240 slots were missed. A block needs its parent, so each took 450 ms, one delay, a replay and a build: about 512 ms.
- A leader that is catching up could not replay a backup's block, and so did not propose it. The slot of a mute primary got a fallback block.

## Seven slow producers

| Option | Verdict |
|---|---|
| Start earlier, or allow more lag | Not built. The period stays above 500 ms, so the lag grows without bound |
| Two consecutive slots per producer | Not built. It saves every second delay, and changes the schedule that clients and receipts know |
| Overlap only the parent's replay, with a draft | 506 ms by computation, and the expected failure remained on that build |
| Build on the header that the draft yields | Chosen. No slot of 240 is missed, at 3,000 trades/s or at 10 |

The next primary executes the draft, and so knows the parent's id before the parent has left its producer. It builds on that id once its slot has started and the block is still missing
150 ms after the draft's execution. The ledger keeps no state of such a child. Its producer replays it like any other block, so no block counts as executed before its parent has arrived. That second execution is the cost, and the 150 ms keep an ordinary late chain from paying it.

This helps a producer whose build is slow. One whose link delays the draft as well still falls behind, which `chain_that_falls_behind_discards_no_block` now uses. A primary that sends a draft and no block costs the next
primary one build. As a side effect, six producers of 630 ms no longer make the chain skip slots.

Small blocks had no draft. The first version sent one to the next primary in every slot. That message changed the random draws of the simulator, and two tests with narrow timing failed, although neither built on a draft.
It is now sent only if the build starts over δ late, so a healthy chain has no further message.

## A leader that is catching up

An ahead proposal names a producer and not a block, so it needs no replay. If the slot is overdue, the leader has not executed the parent and no vote has arrived, it proposes the first live backup in that way.
It does so once, and only after 650 ms. Such a leader may see no header at all, so its counts of late blocks would otherwise take the slots of slow, live primaries. A second mute producer still costs the slot.

Stopping the leader's heartbeats was the alternative. A leader that lags under load would then change the term as well.

## Without drafts

The two tests that drop every draft still fail, and no schedule can make them pass. A block names its parent's id and executes on its state. If nothing of a block leaves its producer for 450 ms, the next producer
starts 450 ms and one delay later, which is the whole slot before any replay. Only consecutive slots of one producer would avoid that delay.
