# Waiting submissions took 2.6 GB of a producer's memory

**Found** by a tester (a model). 1,800 requests with `wait=true` for one batch each built 1,000 receipts at once.

**Cause.** The budget was checked before the wait, and a response is charged only once it is complete.

**Fix.** After the wait, a client builds one such response at a time, and only while it has memory and CPU time left. A feed also waits for its budget
before it builds a frame. A tester (a model) still grew a producer by 300 MiB, because a waiting request was charged for its body and held the
larger decoded batch. It is now charged for that.

One large body also grew its connection's read buffer for good, to 105 KB in all. Reads are now too small to make it grow, a buffer that
large headers have grown is charged, and TLS holds one unsent record instead of four. The tester's script then grew a producer by 135 MiB instead of 152, one run each.

**What stays open.** Every connection takes 38 KB, of which 16 KiB are fixed buffers of the HTTP library, so a client's 4,096 take 150 MiB. Charging them would leave a
client 880 connections and no memory for requests, and break the promise of 4,096. `the_connections_of_one_client_fit_in_its_memory_budget` is an expected failure.

**Cost.** A request that gets no turn within 2 s is answered with 429, although its batch has executed. Sending it again returns the results. A large body takes one read per 8 KiB.

**Tests.** `submissions_that_wait_for_one_block_do_not_hold_their_receipts_at_once`, `a_waiting_submission_is_charged_for_its_decoded_batch`,
`a_large_request_leaves_no_large_buffer_in_its_connection` and `large_unfinished_headers_count_against_the_memory_of_their_address` fail without the fix.
