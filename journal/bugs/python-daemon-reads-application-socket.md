# A Python client in a daemon consumed data from the application's socket

**Found** by a tester (a model). A service made a call, forked, and closed the inherited descriptors. A new client then failed with `EBADF`, or silently drained one of the application's sockets.

**Cause.** With Tokio's feature `signal`, every runtime duplicates a process-wide socket by its descriptor number, and reads it. The workspace enabled `full`.

**Fix.** Only `hinterland-node` enables that feature. Cargo unifies features within one build, so `scripts/prepare-python` builds the binding alone, as maturin does for a wheel.

The same mistake was elsewhere. A task's abort handle and a watcher keep the runtime's descriptors, and a child would have written to them or closed them. A child now leaks both.
The binding also no longer contains `parking_lot`, whose process-wide table a child can inherit locked. That was found by reading, and has no test.

| Option | Decision |
|---|---|
| `enable_io()` in place of `enable_all()` | It starts the signal driver too |
| Remove the feature from the node as well, and keep one build | Any dependency of the workspace could enable it again, and the tests would still not run what a wheel has |

**Cost.** The binding's dependencies compile a second time, in 54 s with 12 jobs on a busy machine. An idle client holds three descriptors instead of four.

**Test.** `run_daemon` in `process_cases.py`, under `python-daemon`.
