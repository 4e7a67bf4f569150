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

**Cost.** A waiting call holds one descriptor and wakes twice a second. A warning appears up to 0.5 s later, or with the next call.

**Tests.** `test_servers.py`, `test_logging.py`, `test_concurrent_calls_share_one_descriptor_and_need_no_executor`, and in `process_cases.py` `call_from_every_line`, `fork_during_wait`, `wait_for_blocked_signal` and `submit_after_main_thread`.
