# An archive lost a SIGTERM during its restart

**Found** by a reviewer (a model) by reading, and shown by a tester (a model). An archive that [returns to its complete index](archives-stuck-after-restore.md) restarts within its process. After a SIGTERM at that moment it became `active` again, and `host stop` or systemd had to kill it.

**Cause.** Each run registered its own listeners. Between two runs Tokio's handler stayed installed, and discarded the signal.

**Fix.** One task, on a runtime that outlives the runs, waits for the signals. It also starts the shutdown timeout while a run's threads are still ending.

**Cost.** One idle thread per node.

**Test.** `archive_stops_on_a_signal_during_its_restart`.
