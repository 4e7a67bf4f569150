# Waiting submissions took 2.6 GB of a producer's memory

**Found** by a tester (a model). 1,800 requests with `wait=true` for one batch each built 1,000 receipts at once.

**Cause.** The budget was checked before the wait, and a response is charged only once it is complete.

**Fix.** After the wait, a client builds one such response at a time, and only while it has memory and CPU time left. A feed also waits for its budget
before it builds a frame.

**Cost.** A request that gets no turn within 2 s is answered with 429, although its batch has executed. Sending it again returns the results.

**Test.** `submissions_that_wait_for_one_block_do_not_hold_their_receipts_at_once` fails without the fix.
