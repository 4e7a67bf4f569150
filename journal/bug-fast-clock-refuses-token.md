# A clock over 24 h ahead failed every command

A tester (a model) found it.

**Cause.** A token's expiry counted from the later of the system clock and the chain's time, and nodes refuse one that far ahead.

**Fix.** A synchronization measures the system clock's lead over the median of a quorum, and tokens subtract it, as in Python. A limit
from the latest block's time was rejected, because tokens would then be expired after a long stall.

**Cost.** Such a client needs one quorum before its first private read.

**Test.** `submit_works_with_a_clock_that_is_two_days_ahead`.
