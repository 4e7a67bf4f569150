# With 60 s blocks, `submit` printed `unknown` for trades that settled

A tester (a model) found it.

**Cause.** The default timeout was 60 s, whatever the block interval.

**Fix.** It is at least four block intervals, in the commands and in Python. A replacement waits for a block before it is signed, and a
batch can miss a slot. An explicit timeout is unchanged.

**Tests.** `default_timeout_covers_four_long_blocks` and `test_default_timeout_covers_four_long_blocks`.
