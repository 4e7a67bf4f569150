# `submit` printed `pending` for settled trades while their results were arriving

A tester (a model) found it. At 256 kbit/s, the frame with 24,000 results took longer than `--timeout-s`.

**Cause.** Only a complete block with a result of the file moved the deadline.

**Fix.** After the deadline, `submit` and `withdraw` wait until the feed has reached the blocks of that time. They give up after `--timeout-s`
without a block or 4 KiB more of a frame. A part that a node sends again does not count, so repeated failures end too.

**Cost.** If the chain stalls just before the deadline, the command takes up to twice its timeout.

**What stays open.** A rerun downloads its original results outside the feed. At 128 kbit/s, 10,000 rows take longer than the default timeout and stay `unknown`, as a
tester (a model) showed. A greater `--timeout-s` avoids it. Waiting for those downloads was rejected by reasoning: each attempt for a block that no node holds takes the whole
timeout, so the command would wait once per eight blocks, and counting their bytes would let one node hold it.

**Tests.** `a_deadline_waits_for_the_earlier_results_that_a_slow_link_is_delivering`. `a_deadline_waits_for_the_original_results_that_a_slow_link_is_delivering` is an expected failure.
