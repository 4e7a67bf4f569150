# Two large files got `quota_exceeded` for up to half of their rows

A tester (a model) found it. Both parties submitted the same 1,000,000 rows in opposite order.

**Cause.** The refusal was reported although quota was released a few blocks later.

**Fix.** `submit` sends two refused rows again for each row that is resolved. From the first refusal it also reads the feed's
`awaiting`, and sends again the rows that the other party has confirmed, which need no quota. A node can invent those, so each
counts once. A file therefore costs at most four confirmations per row, in any order. A node can also hide them, as a model found by
reading, so a match in the open items of f + 1 validators counts too. Python reads those before it reports the refusal.

**What failed.** Testers (models) showed that retrying all rows after any result floods the chain, and that retrying 16 rows per
result misses the other party's pending rows. Retrying all once half of the pending rows had a result still cost 79,994 confirmations
for 15 trades when earlier files held most of the quota.

**Cost.** After a refusal the command reads its feed twice. Python reports the refusal later by one read of the open items. The Rust
library still returns the refusal of a single trade to its caller.

**Tests.** `files_in_opposite_order_settle_although_they_exceed_the_quota`, `rows_without_quota_are_sent_again_only_when_they_can_execute`,
`row_without_quota_settles_although_the_feed_hides_its_match` and `test_trade_over_the_quota_is_sent_again_although_the_feed_hides_its_match`.
