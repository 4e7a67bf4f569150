# The order of the requests on one trade

## Problem

Testers (models) found six orders of events in which the gateway sent corrected terms or lost a withdrawal. [One submission in flight](outbox-order.md) had made the sequencer call a submission sent while it only waited for a read, and block every correction behind it.

## Design

The sequencer now takes one step at a time: a check of the id, a lookup, or the handover to the library. Each answer returns to it, so it alone decides whether terms leave.
A correction stops what it overtakes, by the tracker's `overtakes_submission`, and goes to the library at once. The tracker knows which batches can still execute, and orders it behind those.

| Option for terms that the library has | Result |
|---|---|
| Leave them, as before | They are signed again after an outage, and settle |
| Stop resending their batch, as Python does | A gateway's batch holds up to 1,000 unrelated trades, which would wait 30 s for its expiry after one lost request. So would the withdrawal, while earlier terms can settle |
| The same, and let the withdrawal pass the stopped batch | It needs a second lookup of the pending terms in the tracker, and the unrelated trades still wait |
| **Sign no further batch, and resend the signed one** | Chosen. The gateway cannot know that its first copy was lost, so those terms could execute anyway |

The outbox's file is unchanged, so `eb350c3` and this version open each other's. Whether a withdrawal ends any pending terms follows from the history, and terms that another process has replaced are stored as `superseded`.
A gateway of `eb350c3` wrote an outbox with an open replacement and withdrawal. This version finished them, and `eb350c3` then read the same statuses and a receipt.

The extra step costs no CPU time that we could measure. Six agents' gateways in turn each settled 60,000 trades on four cores. The old code took 1.45, 2.00 and 2.69 s, and the new code, after each of those, 1.79, 2.34 and 2.89 s. The times grow because each gateway also copies the earlier trades into its tables.

## Open

A gateway that starts during a stall ranks its requests by a chain time that is too low, until the next block. By reading, another process's earlier call in that stall can then outrank its replacement. The tracker's [repetition](../bugs/replacement-in-stall-loses-to-earlier-terms.md) does not cover it, because the outbox stores the rank. The validators' median time would, but a gateway may start without their quorum. `eb350c3` has the same gap, and the guide states it.

## Test

`sequencer/model_tests.rs` runs the real sequencer and tracker against the [client core's model](../clients/order-of-calls.md), with 15 faults in every interval of up to four calls. A list stands for the SQLite file, because the test makes millions of runs.
The selection of what a restore reopens moved from SQL to Rust for that reason. Beyond the model, the test requires that every stored status is true at the end, that a correction takes effect within three blocks of a working link, and that a recovery neither loses nor undoes one.

The test found three mistakes in the new code before it ran on a network:

- A withdrawal trusted a lookup that preceded an earlier confirmation's execution.
- A late answer `pending` followed the list that showed another process's replacement, so the submission stayed open.
- The same happened with the gateway's own replacement under an extended gate.

Its other failures were of the model, which now permits these orders. They change no state:

- A replacement may precede an unanswered confirmation of the same terms.
- Two withdrawals of any terms may swap.
- Overtaken terms that were never signed order nothing.
