# Waiting submissions took 2.6 GB of a producer's memory

**Found** by a tester (a model). 1,800 requests with `wait=true` for one batch each built 1,000 receipts at once.

**Cause.** The budget was checked before the wait, and a response is charged only once it is complete.

**Fix.** After the wait, a client builds one such response at a time, and only while it has memory and CPU time left. A feed also waits for its budget
before it builds a frame. A tester (a model) still grew a producer by 300 MiB, because a waiting request was charged for its body and held the
larger decoded batch. It is now charged for that. The buffers of connections are bounded only by their number.

**Cost.** A request that gets no turn within 2 s is answered with 429, although its batch has executed. Sending it again returns the results.

**Tests.** `submissions_that_wait_for_one_block_do_not_hold_their_receipts_at_once` and `a_waiting_submission_is_charged_for_its_decoded_batch` fail without the fix.
