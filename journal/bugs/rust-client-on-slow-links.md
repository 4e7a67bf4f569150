# The Rust client made no progress on slow links

A tester (a model) found it. `feed` never passed a large block, a rerun reported `unknown`, the result stream stopped at a
large frame, and a slow uplink sent almost nothing.

**Cause.** Each request was cancelled after a fixed time, and repeated on further nodes that shared the link.

**Fix.** A read now times out on silence. While a response arrives, one further node is tried at intervals and is cancelled
unless it is over twice as fast, so a node that trickles loses. The feed fetches an unfinished frame that way. Uploads share
one limit, which halves when slow requests meet no fast reply.

A tester (a model) showed that the first limit took silent producers for a slow link. It now needs a backlog, and a silent producer is
avoided until it answers.

**Cost.** A response extends a read by 1 s per 8 kB. So while no honest node answers, a faulty one can delay the error by the
length limit of the route at that rate.

**Test.** `a_response_that_needs_100_s_of_the_link_gets_most_of_it`,
`nodes_that_trickle_neither_delay_a_read_nor_prevent_its_timeout`, `reads_a_frame_whose_remainder_is_late_from_every_node`
and `a_backlog_passes_a_link_that_carries_one_batch_in_two_seconds`.
