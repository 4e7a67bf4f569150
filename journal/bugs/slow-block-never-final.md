# A valid block of over 1.2 s never became final

**Found** by testers (models), in five ways: the rotation of a busy member's key, a new risk price, the expiry of positions, and two outages of a large chain. Only empty fallback blocks became final, and `status` exited 0.

**Cause.** The fallback block always won, no timeout grew, and each producer selected the oldest batch again. After an outage, fallback blocks advanced the chain's time more slowly than the clock, so the slow work stayed due.
No diagnosis or checker looked at what final blocks contained.

**Fix.** [Timeouts follow the node's own tasks](../protocol/measured-timeouts.md), and producers defer the batches of a slow block. That is commit `da3b6480`, whose parent is the release `eb350c3`.
The problem `settlement_stalled` fails `status` and raises an alert. A node finds five fallback blocks in a row by itself. For other empty blocks it needs a producer's report of a waiting batch, and believes that only while its own final blocks are empty.

**Recovery of a stuck chain.** On four cores, `eb350c3` with 2,000 members, 10 million positions and an outage of 31 min settled 0 of 1,000 trades. The nodes were then restarted one by one with that commit's binary.
The chain's time was current once the leader, both producers and two of the four validators had it, and 1,000 of 1,000 trades then settled with a p99 of 0.6 s.

**Tests.** `slow_blocks` in the simulator's scenarios, `random_schedules_with_slow_blocks_keep_every_promise`, `status_fails_while_a_batch_waits_and_only_empty_blocks_become_final` and `detects_trade_that_waits_while_only_empty_blocks_are_final`.
