# Two large files got `quota_exceeded` for up to half of their rows

A tester (a model) found it. Both parties submitted the same 1,000,000 rows in opposite order.

**Cause.** The refusal was reported although quota was released a few blocks later.

**Fix.** Once all rows have an answer, `submit` sends those without quota again, if any row has got a final result since the
last round.

**Cost.** Refused rows take block space in each round. The library still returns the refusal of a single trade to its caller.

**Test.** `files_in_opposite_order_settle_although_they_exceed_the_quota`.
