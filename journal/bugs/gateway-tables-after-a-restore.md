# The gateway's tables were wrong after a restore or a failover of their database

Testers (models) found three bugs with the manual's own procedures.

## A WAL was applied to a backup

After a backup had replaced `ledger.sqlite`, `trades` had 10 of 20,020 rows at the current height, without an error. The gateway had exited without closing its connections, so the
WAL remained, and SQLite applies a WAL to whichever file has its name.

A stop now checkpoints both databases. SIGKILL still leaves a WAL, so the start needs a check too.

| Check | Decision |
|---|---|
| `integrity_check`, or the sums against the entries | It reads the whole file after each crash, and a mix of pages can pass |
| The files' modification times | A checkpoint makes the file newer than its WAL, as a copy does |
| A rollback journal in place of the WAL | The members' reports would block the writer, and get `database is locked` |
| A generation in a further file | It needs its own order of syncs with each checkpoint |
| **A count of the commits in `user_version`, compared with the WAL's frames** | Chosen. It reads only the WAL, and costs one page per commit |

The gateway refuses to start in place of deleting the WAL, because a file-by-file copy of a running gateway looks the same, and its main file may be torn.
A program that opens the pair before the gateway still mixes them, so the manual's procedure deletes the WAL first.

## A list claimed a height that its rows lacked

After a failover to a lagging standby, `/v1/results` stated height 7 without the trade of height 7. The height came from memory and the rows from a new connection.
Both now come from one snapshot, which must also belong to this member and hold no abandoned block. `/v1/status` has no height after an error of the database.

## Dropped tables never returned

The manual says to drop the tables for a rebuild, and the migration library kept its own table, which said that they exist. The gateway now drops that one if `mirror` is absent.

The documented `.backup` of the outbox never ended at 75 trades/s, because each commit restarts it. `VACUUM INTO` reads one snapshot, and took 0.3 s for 74 MB. The tester's script needs
`BACKUP_COMMAND = "VACUUM INTO '{path}'"`.

**Tests.** `wal_is_accepted_only_beside_a_state_that_it_continues`, `sqlite_tables_equal_the_ledger_after_a_restore_or_a_rebuild`, and `postgresql_tables_are_rebuilt_and_a_list_has_the_height_of_its_rows`.
