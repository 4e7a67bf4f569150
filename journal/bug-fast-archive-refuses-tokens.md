# One archive with a fast clock failed every lookup of an unknown trade

A tester (a model) found it, with a clock 10 min ahead. The archive stayed `active` and answered every read with a token with 503.

**Cause.** The libraries' tokens last 5 min, so each had expired by that clock. An absence needs the answer of every archive.

**Fix.** A node derives the chain's time from its final blocks and its monotonic clock. While it is `active`, it accepts a token that has expired by its
system clock if that time is over 10 s and a block interval before the expiry.

| Rejected, by reasoning | Why |
|---|---|
| Correcting the clock by the producers' | They may all be faulty, and could then end or prolong tokens |
| The time of the latest block alone | A node that was paused publishes old blocks while it is still `active`, and would accept an expired token |

**Cost.** A node that is `active` and has received every block since its start over 10 s late accepts a token for that much longer. It then serves only blocks
that precede the expiry. During a stall a node follows its system clock, so the lookup fails with both faults.

**Tests.** `active_node_whose_clock_is_far_ahead_expires_tokens_by_its_blocks` and `archive_whose_clock_is_ten_minutes_ahead_answers_a_lookup` fail without the fix.
`late_block_does_not_revive_an_expired_token` covers the pause.
