# A gate extension that waits through an outage

## Problem

The first block after an outage expired every pending confirmation whose gate had closed, even if the operators had signed an extension and were
submitting it. After an outage of more than 1 h it also dropped the results, so that the gate could not reopen. The options were compared by argument.

| Option | Verdict |
|---|---|
| An extension precedes the expiries of its own block | Kept, but insufficient: producers refuse writes during a stall, and a restarted one builds a block before any client reconnects |
| Producers accept extensions during a stall | They may all be down, and a faulty one would decide what expires |
| Expiry always lags the gate | Delays every `expired`, and a lag in time is used up by the outage itself |
| **Expiry and retention stay at the last slot before the outage, for 10 s of blocks** | Chosen. Gates still close on time, so nothing settles without an extension |

The hold is counted in blocks, because a recovery may produce one block and fail again. A first version ignored an outage that began during a hold, which
could leave it one block. Such an outage now restarts the count, at most four times, so that a chain with constant gaps still expires confirmations.

Tests that skip slots to reach a gate now look like outages. They run through the hold. We first moved them to a chain without operators, which
left the default configuration without a model test. The model now has the hold, and it and the storage tests run on both kinds of chain.
