# The gateway's SQL tables

## Problem

Each member wrote its own copy of the feed into a database, with the cursor, the undoing after a restore, and every kind of cash movement.

## Decisions

| Question | Choice | Other options |
|---|---|---|
| Drivers | `rusqlite`, `tokio-postgres` and `refinery` | `sqlx` has both databases and migrations, but runs each SQLite statement on another thread, and the outbox has three statements per trade. We did not measure it |
| One logic for two databases | Rows are text, and each database has one function that writes them. PostgreSQL uses `COPY` | Typed rows for each driver would list every column three times |
| Exactly once | Each transaction first updates the cursor where it has the expected value. After any error, the gateway reads the cursor again | Upserts by key would not protect the sums in `balances` and `positions` |
| Durability | None is required | PostgreSQL documents that an asynchronous commit risks the loss of the last transactions, and SQLite the same for `synchronous = NORMAL`. Each is lost together with its cursor. The tests run PostgreSQL with `synchronous_commit = off` |
| Numbers in SQLite | Exact text, and a generated `REAL` under the plain name | With text alone, `price_per_mwh > 9` compares strings. `NUMERIC` rounds beyond 15 digits. Integer units overflow, because an amount has 128 bits |
| A restore | Undo one block per transaction, from the top, until the chain contains the cursor's block. A cash entry holds its delivery, so it can undo its position | A rebuild from height 0 needs the whole history, and hours |

## What we got wrong

- The first auditor's mirror merged the feed pages of all participants, with one request per participant and step. The feed of the whole house replaced it.
- It took each result from its submitter's feed. The submitter of a booked trade is an operator, who has no feed.
- The first view `trades` listed cancelled trades, so a sum over it would have been wrong.
- The API refused an overloaded request before it read the body. At 30,000 trades/s the load generator got a broken connection instead of status 429. It now reads and discards the body.
