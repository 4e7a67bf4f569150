# A clock over 24 h ahead failed every command

A tester (a model) found it.

**Cause.** A token's expiry counted from the later of the system clock and the chain's time, and nodes refuse one that far ahead.

**Fix.** A synchronization measures the system clock's lead over the median of a quorum, and tokens subtract it, as in Python. A limit
from the latest block's time was rejected, because tokens would then be expired after a long stall.

A tester (a model) then showed that `feed --follow` exited after a step of either clock, and blamed a rotation. Only the read of the directory
synchronized after the refusal of a token's expiry. Now every read does, and without a quorum that refusal counts as unavailability.

**Cost.** Such a client needs one quorum before its next private read.

**Tests.** `submit_works_with_a_clock_that_is_two_days_ahead` and `a_reader_whose_clocks_have_fallen_behind_the_chain_signs_another_token`.
