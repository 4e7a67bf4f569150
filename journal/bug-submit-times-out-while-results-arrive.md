# `submit` printed `pending` for settled trades while their results were arriving

A tester (a model) found it. At 256 kbit/s, the frame with 24,000 results took longer than `--timeout-s`.

**Cause.** Only a complete block with a result of the file moved the deadline.

**Fix.** After the deadline, `submit` and `withdraw` wait until the feed has reached the blocks of that time. They give up after `--timeout-s`
without a block or 4 KiB more of a frame. A part that a node sends again does not count, so repeated failures end too.

**Cost.** If the chain stalls just before the deadline, the command takes up to twice its timeout.

**Test.** `a_deadline_waits_for_the_earlier_results_that_a_slow_link_is_delivering`.
