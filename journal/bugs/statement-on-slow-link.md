# A large statement never completed below 800 kbit/s

A tester (a model) found it with 15,000 trades at 400 kbit/s.

**Cause.** Every node had to deliver 100 kB/s.

**Fix.** The second attempt needs a quarter of that, and later ones the 8 kB/s of every download. Requiring only 8 kB/s from the
start was rejected, because one faulty archive could then slow every statement.

**Cost.** On such a link, up to two attempts are wasted.

**Test.** `a_later_attempt_accepts_a_slow_link`.
