# One archive with a fast clock failed every lookup of an unknown trade

A tester (a model) found it, with a clock 10 min ahead. The archive stayed `active` and answered every read with a token with 503.

**Cause.** The libraries' tokens last 5 min, so each had expired by that clock. An absence needs the answer of every archive.

**Fix.** A node derives the chain's time from its final blocks and its monotonic clock. While it is `active`, it accepts a token that has expired by its
system clock if that time is over 10 s and a block interval before the expiry.

A reviewing tester (a model) showed that the first version accepted expired tokens for 5 s on an archive that started during a stall. The chain's time now
counts only once the node has published blocks over 3 s while it was `active`.

| Rejected, by reasoning | Why |
|---|---|
| Correcting the clock by the producers' | They may all be faulty, and could then end or prolong tokens |
| The time of the latest block alone | A node that was paused publishes old blocks while it is still `active`, and would accept an expired token |

**Cost.** A node that is `active` and has received every block since its start over 10 s late accepts a token for that much longer. It then serves only blocks
that precede the expiry. During a stall, and for 3 s and a block after its start, a node follows its system clock, so the lookup then waits or fails.

**Tests.** `active_node_whose_clock_is_far_ahead_expires_tokens_by_its_blocks` and `archive_whose_clock_is_ten_minutes_ahead_answers_a_lookup` fail without the fix.
`late_block_does_not_revive_an_expired_token` covers the pause, and `node_that_catches_up_with_a_stalled_chain_accepts_no_expired_token` the start.
