# The gateway took all of PostgreSQL's connections, or could not use the server

Testers (models) found these.

| How it showed | Cause | Fix |
|---|---|---|
| While maintenance locked `results`, 130 requests that timed out took all 100 connections | A dropped request released its permit, and the server kept waiting for the lock | A task holds one of four permits until the query ends, and `statement_timeout` ends it after 10 s. A pool would keep idle connections across a failover for no gain at this rate |
| The id `Łódź-1` stopped the tables for ever in a LATIN1 database | The server cannot convert it, and the block is final | The tables do not start in such a database, and `/v1/status` says why. Escaping the id would break joins with the member's own tables |
| `sslmode=verify-full` was refused | The driver lacks that mode | It maps to `require`, which already verifies the name and the chain |
| With two hosts, a silent first one stopped the tables | One timeout covered all hosts. The driver's own covers only the TCP handshake, which a paused server completes | Each host gets its own attempt |
| A host that froze after the connection stopped the tables without an error | Its kernel still answers, so no TCP timeout ends the write | A write fails after 70 s. Only the tester's script shows this, because a test would take that long |
| An error printed a part of the password | An unescaped `@` ended the password, and the rest became the host or a parameter | A URL with two `@` is refused, and the error has no text of the URL |

**Cost.** Tables in a database of another encoding must be rebuilt. `load_balance_hosts` has no effect.

**Tests.** `postgresql_gets_a_bounded_number_of_connections_and_must_store_unicode`, `postgresql_tables_are_rebuilt_and_a_list_has_the_height_of_its_rows`, and `error_holds_no_part_of_the_password`.
