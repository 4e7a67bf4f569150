# Python calls hung under gevent, in uWSGI's workers and after an exception in `logging`

**Found** by testers (models). The trades settled, and the calls never returned, whatever their timeout. The pure Python client of `d178784` had worked in each case.

**Cause.** One Python thread per process completed every call.

| Host | What happened to that thread |
|---|---|
| gevent | It was a greenlet, and its wait in Rust blocked the only real thread |
| uWSGI | It forks without Python's fork handlers, so a worker believed that the master's thread was running |
| A logging filter that raises | It ended, and nothing started another |
| A signal handler | Its call waited for the lock that the interrupted call held |

`AsyncClient` also converted each reply in the default executor, which refuses work once the main thread has returned. The caller then lost the result of a settled trade.

**Fix.** The caller [waits on an eventfd](../clients/python-binding.md#how-python-waits) itself, and logs the warnings. `Chain` lost its lock, which a signal handler or a forked child could find held.
`close` is a task like any other, so it blocks neither gevent's hub nor an executor. The client's threads block all signals, because one of them took a `SIGTERM` that the application had blocked for `sigwait`.

**Wrong guess.** uWSGI's default was expected to fail for lack of threads. Since 2.0.27 it has them, and only a worker that is forked after a first call hung.

**A defect of the first fix.** Every blocking wait took a descriptor. With 2,000 greenlets and a limit of 1,024, the client could not open its trust file, and 1,017 submissions raised.
Waits now take at most a sixteenth of the limit. The others sleep for a tenth of the time that they have waited, from 10 ms to 0.5 s. One descriptor for all of them was not built, because eventlet refuses a second reader.

The same run showed an older defect. Each of 10,000 concurrent first calls connected by itself, and they exhausted a limit of 20,000. That had been a warning, and became an error once a client needed its trust file.
First calls now share one attempt, and a later one continues for the rest of its own timeout.

**Cost.** A waiting call holds one descriptor and wakes twice a second. A warning appears up to 0.5 s later, or with the next call.

The first steps of `measure_client.py 120000`, and a loop of `submit([])`, in alternating runs. Python 3.11, no LTO. The client and a devnet of 4 validators shared 3 vCPU of an Intel Xeon with a load average of 68 to 190.

| Step | Before | After |
|---|---|---|
| One trade, median of 30 | 360, 355, 366 ms | 350, 412, 351 ms |
| 120,000 trades, with `get_resolutions` | 2.71, 2.84, 2.59 s | 2.64, 2.72, 2.57 s |
| Its CPU time | 0.89, 1.02, 0.87 s | 0.89, 0.89, 0.85 s |
| One call that needs no request | 117, 90, 62 µs | 55, 45, 59 µs |

One trade waits for its block. We attribute the 412 ms to the host, whose load also raised the maximum of the next run of the old version to 873 ms.

**Tests.** `test_servers.py`, `test_logging.py`, `test_concurrent_calls_share_one_descriptor_and_need_no_executor`, and in `process_cases.py` `call_from_every_line`, `fork_during_wait`, `wait_for_blocked_signal`, `submit_after_main_thread` and `start_more_calls_than_descriptors`, and `test_concurrent_first_calls_share_their_attempt_to_connect`.
eventlet, uvloop and uWSGI 2.0.31 from its source package passed one run each. CI uses the wheel `pyuwsgi`, which needs no compiler.
