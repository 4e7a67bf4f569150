# Two large files got `quota_exceeded` for up to half of their rows

A tester (a model) found it. Both parties submitted the same 1,000,000 rows in opposite order.

**Cause.** The refusal was reported although quota was released a few blocks later.

**Fix.** Once all rows have an answer, `submit` sends those without quota again, after one final result per 16 of them or once half
of its pending rows have one. Testers (models) showed that retrying after any result floods the chain, and that retrying only 16 rows per
result misses the other party's pending rows.

**Cost.** Refused rows take block space in each round. The library still returns the refusal of a single trade to its caller.

**Test.** `files_in_opposite_order_settle_although_they_exceed_the_quota`.
