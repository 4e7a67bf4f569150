# With 60 s blocks, `submit` printed `unknown` for trades that settled

A tester (a model) found it.

**Cause.** The default timeout was 60 s, whatever the block interval.

**Fix.** It is at least four block intervals, in the commands and in Python. A replacement waits for a block before it is signed, and a
batch can miss a slot. An explicit timeout is unchanged.

A run with 60 s blocks then showed that a new client always missed its first block. It took the latest block for a fresh one, and so its
correct system clock for a wrong one. That clock may now be a block interval ahead of the first block.

**Cost.** With blocks of over 15 s, a call in a stall takes longer to time out: 240 s with blocks of 60 s. A clock that is ahead by up to a block interval and 2 s is now trusted, which affects only latency.

**Tests.** `default_timeout_covers_four_long_blocks`, `test_default_timeout_covers_four_long_blocks` and
`uses_the_system_clock_if_the_first_block_is_almost_an_interval_old`.
