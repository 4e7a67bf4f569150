# `devnet up` timed out with blocks of 60 s

**Found** by a tester (a model). The start took 125 s, and the default timeout was 62 s.

**Cause.** A validator is `active` only two final blocks after its recovery, and the timeout ignored the block interval.

**Fix.** The default adds five block intervals.

**Cost.** A start that hangs is reported five block intervals later, which is 2.5 s by default.

**Test.** `launch_timeout_covers_the_first_three_blocks_of_the_longest_interval`.
