# A step of all clocks expired trades and halted the chain

**Found** by a tester (a model). All system clocks stepped three days forward, and were corrected after 20 s. A pending trade got the result `expired` two days before its gate, and no block could follow for three days.

**Cause.** Slots followed the system clock, and no node compared that with a clock that cannot step.

**Fix.** A node [leaves out a step forward](../protocol/clock-steps.md) of over 2 s until it is confirmed, and reports `clock_stepped`. Each reading of the time costs two more calls of `clock_gettime`.

**Tests.** `chain_follows_a_step_of_all_clocks_only_once_it_is_confirmed`, and the unit tests of `system_clock.rs`.

The testers' recorder skips days by stepping running clocks, so its `schedules.py` must now confirm each step:

```diff
@@ def advance_running_clocks(cluster):
         cluster.advance_clocks(random.choice((0, 900, 2700, 3600, 3600, 20700, 70200)) + -int(time.time() + random.randint(1, 8)) % 900)
+        cluster.send_signal(signal.SIGUSR1, cluster.list_members())
         time.sleep(3)
```
