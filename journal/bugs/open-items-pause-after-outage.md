# A watcher of open items slept for nine times an outage

A tester (a model) found it. After 12 s without nodes, `open-items --follow` printed a change about 100 s late.

**Cause.** The pause was a multiple of the duration of the last poll, waiting included.

**Fix.** It depends on the number of items, from 2 s to 20 s.

**Cost.** None.

**Test.** `a_slow_poll_does_not_postpone_the_next_one`.
