# Two large files got `quota_exceeded` for up to half of their rows

A tester (a model) found it. Both parties submitted the same 1,000,000 rows in opposite order.

**Cause.** The refusal was reported although quota was released a few blocks later.

**Fix.** Once all rows have an answer, `submit` sends up to 16 of those without quota again per final result since the last
round. The first version sent all of them, which a tester (a model) showed to flood the chain in the Python client, if the other
party confirms one trade per second.

**Cost.** Refused rows take block space in each round. The library still returns the refusal of a single trade to its caller.

**Test.** `files_in_opposite_order_settle_although_they_exceed_the_quota`.
