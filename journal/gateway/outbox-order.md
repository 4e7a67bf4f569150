# What the outbox sends after a restart

## Problem

The client library orders the submissions of one trade in memory. A gateway that simply sends its open submissions again after a crash loses that order, and the
replay itself is a hazard. Take a trade that was confirmed at 1, replaced by 2 and replaced by 3. All three are open until the trade is final. Sent again in order, the
replacement by 2 is pending for a block, and the other party can match it. We found this and the cases below by reading `tracker.rs` and the ledger's rules, before any code existed.

## Options

| Option | Result |
|---|---|
| Send all open submissions again, in order | Our first plan. It revives replaced terms, as above. After a restore it also confirms a trade again that the member was told is withdrawn |
| Store a mark before each send, and resume after it | One more fsync on the path of every trade. It does not help after a restore, which undoes what has executed |
| Send in order, and make every overtaken replacement a plain confirmation | Safe while the later terms are pending. After a key rotation or a restore nothing is, so the first terms return for a block |
| A recovery mode that holds the earlier submissions back | Correct until a new request arrives for a held trade, or a held one is retried. Each such case needed a further rule |
| **One submission in flight per trade, and the latest intention first** | Chosen. The same rule runs in normal operation, so a restart and a restore only insert the open submissions |

A correction that takes effect ends the earlier submissions locally, as `superseded` or `retracted`. That holds only while the ledger retains their results. After a long
outage the identity may be free again although the earlier terms have settled, so such terms are sent, and get their own result. That was wrong under an extended gate, and they are now [looked up](order-of-requests.md).

## Batches of the previous process

A batch stays valid for 30 s. After a restart, a withdrawal can therefore get `not_pending`, and the old confirmation can then execute and settle. The member would have had two answers.
The outbox keeps a refusal of a recovered trade until those batches have expired, and then asks again. A final result needs no such wait. The cost is up to 36 s for a
refusal, only for trades that were open at the restart.

## Repeated requests

The ledger makes a repeated confirmation harmless, so we first meant to keep no history. A repeated replacement is not harmless: it undoes a later one. The outbox therefore
looks each request up among the earlier submissions of its trade, which costs an index on a random key. Requiring an idempotency key would have needed the same index, and
would have made the safe use the harder one. The key is optional, and only marks a deliberate return to earlier terms.

## Restores

A restore reopens the submissions whose final result or confirmation is abandoned. It does not reopen a refusal, because the member may have booked that trade under another id since.
We first wanted to store the restore's epoch and reopen everything above its height. A gateway that runs through a harmless restore would then reopen days of trades at its next start, so
the outbox stores a cursor per block instead.

## Durability

In WAL mode, SQLite syncs each commit only with `synchronous = FULL`. With `NORMAL`, a power loss can undo commits. A test makes the sync fail, and expects no acknowledgement.
No test cuts real power.

A killed process can leave a commit that is written and not synced. The next process sees it, and would acknowledge a repeated request without writing anything. It therefore starts with a checkpoint.

The outbox is SQLite even if the tables are in PostgreSQL, so that an outage of the database does not stop trading.

## What a tester found

A tester (a model) showed four defects on real processes, which our fault test had missed because it never refuses a correction or restores twice.

| Defect | Our wrong assumption | Fix |
|---|---|---|
| After a refused replacement, the terms that it had overtaken were sent and settled | That the earlier terms still stand if the correction fails. That holds only if they are already pending | Corrected terms are looked up, and sent only if the ledger has them |
| After a second restore, withdrawn terms were confirmed again | That the correction is reopened whenever its target is | Recovery reads the whole history of a trade, and a restore reopens its last withdrawal |
| A second withdrawal returned the first one's `not_pending`, and the trade settled | That the rule for a repeated replacement suits a withdrawal | A refused withdrawal always gets a new attempt |
| A revoked agent reported `unauthorised` for a trade that had settled before its restart | That a refusal is a result | The status `unknown` |

A second pass found two lost trades.

| Defect | Our wrong assumption | Fix |
|---|---|---|
| After a fork and its restore, an abandoned result stayed `settled` | That a certificate which keeps a height keeps our block | On a chain with a restore, each start compares the latest stored block id |
| After a restore, a settled trade whose late replacement had got `conflict` became `superseded` | The first fix above: that every refused replacement overtakes | It does not overtake terms that have been pending or final |

## Test

`HINTERLAND_FAULT_ROUNDS=20 cargo test --release -p hinterland --test end_to_end gateway::faults` killed the gateways 40 times, and PostgreSQL and a node 20 times each. The buyer
got 134,550 acknowledgements, each with the expected result. 44,850 trades settled, and three sets of tables equalled the proven balances and positions.
