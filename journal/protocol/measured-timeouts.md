# Timeouts that follow a node's own tasks

## Problem

Every height started from the shortest timeouts. A leader proposed an empty fallback block 1.23 s after the last final block, which discarded the regular block, and the next producer selected the same batches.
So [a block of over 1.2 s never became final](../bugs/slow-block-never-final.md), and [a slow disk](../bugs/slow-disk-breaks-5-s.md) had the same effect.

Three constraints shape the fix. A faulty node must gain no way past 5 s. The steps of an attempt must stay equal on all nodes. And a stuck chain executes no transaction, so the fix can use no new message or version.

## Options

| Option | Verdict |
|---|---|
| Double the timeouts after each fallback block | Not built. Faulty leaders cause any number of fallback blocks, and could then stall for the doubled time |
| Extend by the time of any running replay | Mutation `unlimited-stall-slack`: one batch of 20 s gives a gap of over 5 s, and a faulty producer chooses its block's cost |
| Extend by twice the overrun, as a margin for slower peers | Mutation `extension-outlasts-its-task`: a disk that blocks for 10 s delays the next attempt by as much again |
| Extend by the overrun itself, in full for tasks that no peer controls and up to the slack of the sum for the others | Chosen |
| Only extend, and select batches as before | Mutations `no-deferrals` and `no-empty-block`: one expensive batch holds back all others, and the work after an outage never gets a block for which validators wait |

[The protocol](../../docs/internals/protocol.md#slow-blocks-and-disks) has the rules. A validator waits in full only for a block that a faulty producer cannot make slow, so an honest producer reduces a lost block to
such a one: an empty block for the work of the time, and a block of one transaction for that of the operators.

## Results

Simulated, with 4 validators and 7 producers (`slow_blocks` in the simulator's scenarios):

| Case | Result |
|---|---|
| A batch of up to 1.2 s | Final without a fallback block |
| A batch of 2 s | Final after 4 s, or 12 s under load |
| A batch of 3 or 20 s | It expires. The trades of its first block wait 10 s, and later ones at most 2.2 s |
| A transaction of the operators of 2 or 8 s | Final after 8 or 20 s |
| A block of 1.3, 3 or 10 s after an outage | The first trade settles after 4, 5 or 12 s |

## What the review of the first version found

- `reveal_references` and `activate_change` count as the operators' but need no signature, so any producer could have earned the full extension. Only a signed transaction does now, and the ledger verifies signatures before it executes.
- A producer remembered every build until its height was final, so a faulty leader could grow that list throughout a stall.
- The leader's wait for slow disks hid the rule `no-repair-time` from its test, which now also delays three validators.

## Cost and limits

- A faulty producer can lengthen a stall by the slack. With seven producers the longest gap is 4.75 s instead of 4.1 s, or 4.95 s with a replay of 600 ms.
- A member's batch that takes a quorum over 2.1 s expires, because a validator cannot tell it from an attack. The ledger must keep every batch far below that.
- Deferred batches settle after batches that arrived later.
