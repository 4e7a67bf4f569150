# Reads that belong together have one height

**Problem.** `account` read each member's balance on its own. With 1,000 trades/s and blocks of 100 ms, 2 of 200 lists did not sum to zero on this run, and 30 of 200 on an earlier one.
Nothing showed that a list had all members. An [earlier patch](../bugs/account-mixes-heights.md) read the directory again until its height happened to equal that of one account.

**Decision.** `GET /v1/accounts` returns every leaf of the tree of accounts together with the directory of the same block. The client hashes the leaves to the root that the
directory's proof already names, so the list needs no Merkle path and no new commitment, and an omitted leaf changes the root. The clearing balance is in the hidden part of
the state. The client checks the node's figure against the proven sum, which catches a lying node and a ledger that has lost cash alike.

| Rejected | Reason |
|---|---|
| A `height` parameter on each read | Nodes would have to retain old states, and 9,000 requests would outlast any short retention |
| Retrying until all heights are equal | It never ends under load |
| Testing the cached directory against each account's proof | It saves a download, but needs retries while members are being admitted |

Four validators and the client share 4 cores of a busy virtual machine. The two releases ran alternately, three times each.

| `account` | `d178784` | One route |
|---|---|---|
| All of 41 accounts | 0.06 to 0.10 s | 0.015 to 0.032 s |
| All of 9,001 accounts | 16.5 to 18.9 s | 0.16 to 0.20 s |
| One of 9,001 accounts | 0.05 to 0.08 s | 0.09 to 0.11 s |

One account became slower, because the directory now arrives a second time, with the account.

## The other reads

| Read | Finding |
|---|---|
| `account` of one member | `with_directory=true` gives the agents and the suspension of the same block. `directory_height` is gone |
| `positions`, `get_positions` | The response always had the balance too, but Rust dropped it. `get_account_with_positions` and the command now return both |
| `statement` | [`--height`](complete-statements.md) cuts the statements of any members and days at one block |
| `feed`, `audit export` | Parent ids link the pages |
| `open-items` | Pages and validators can be at different heights. An item that is open throughout is listed, and no figure is summed. One height would need old states |
| `bench` | It reads the balances only after the last result |

## Two faults of the statement file

A trade across midnight had its whole quantity in the rows of both days. Splitting only the quantity would have broken programs that cut each row at midnight themselves,
so the row's start and duration are cut too, and those programs still get the right answer. A quarter of 0.001 MWh needs five decimals, which only such a row has.

`--output` renamed a temporary file over a link or a pipe, and so did `transaction sign`. Resolving the link is not enough: `/dev/stdout` can lead to a log file, which a rename
would replace. A path under `/proc` or `/dev/fd` is therefore appended to.
