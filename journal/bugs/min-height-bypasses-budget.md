# Reads with a future `min_height` held a validator's API

**Found** by a tester (a model). 4,000 of them delayed another member's lookup by 10 s.

**Cause.** They were admitted when they had cost nothing, and one block woke them all.

**Fix.** The CPU budget is checked again after a wait for a height or a body, and a client's requests continue one at a time, between other tasks.

**What failed.** With the check alone, the burst of the budget still held the thread for 4 s.

**Cost.** None for a client within its budget.

**Test.** `requests_that_wait_for_a_block_do_not_outlast_the_cpu_budget` fails without the fix.
