# The order of the calls on one trade

## Problem

Three rounds of patches each fixed one order of events, and testers (models) then found eleven more. Random load met none of them, because each needs two or three calls on one identity and a fault between them.

## The contract

`crates/client-core/src/testing/contract.rs` is a sequential model of one identity. A run is correct if some order of its calls explains every answer and the ledger's last state. The calls of one process keep their order, and no call precedes one that
was answered before it was made. Only an overtaken call may have no effect, and it must not be signed after its correction. A replacement never undoes a later call.

| Option for the test | Result |
|---|---|
| The real ledger and dispatcher | Not built. Each block needs a certificate, at a few milliseconds, and the test runs millions of blocks |
| A model that predicts each answer | Not built. It would repeat the tracker's queues, and agree with their mistakes |
| **The real tracker, a copy of the ledger's rules for one identity, and a search for an order** | 7 s on four cores. A second test compares the copy with the real ledger for all sequences of three batches |

The dispatcher's part, which is expiry and resending, is imitated by the test's driver, and has its own tests.

The first four failures were mistakes of the model. An answer may be later than the call's own execution, so a refused call can truly report what a later call has made of its terms. A superseded call orders nothing.
Writing the model showed three faults that no tester had reported:

- A replacement stopped an earlier withdrawal, so the trade stayed open.
- After `confirm A`, `confirm B`, `withdraw A`, stopping only A left B pending.
- A first `replace` that was signed and then delayed overwrote another process's later confirmation.

## When a call ranks

| Option | Result |
|---|---|
| Exactly at the call | A backlog needs a batch for each slot of calls, where signatures are the nodes' largest cost. A client whose blocks arrive late ranks its call too early, and loses against terms that it has seen pending |
| **At the signature, but at most 2 s after the call** | Ordinary traffic is signed as before, and the guide's three seconds still hold. A submission needs a lower bound from the client's earlier ones, which may have been ranked later |

## What the ledger cannot order

A withdrawal has no order, and `not_pending` leaves no trace. If another process's confirmation is still on its way, it becomes pending afterwards. The answer was true, and the member sees it.
