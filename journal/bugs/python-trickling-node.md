# One node held Python's reads, and a slow link never finished them

A tester (a model) let one validator send an endless body at 2 MiB/s. That counted as progress, so no other node was asked. Conversely, below 1 MiB/s every node was asked at once, and all shared the link until the timeout.

Only the body counts as progress now, 4 KiB at a time, and framing has its own limit. During a download a further node is asked every 1 to 8 s, including nodes that failed before. A short honest answer wins at once. A long one continues if it is over twice as fast as the leading one, and is otherwise cancelled. Requests also end with their call.

Extending the deadline for any progress would have let one node hold a call. It is extended only by such a cancellation, which takes two nodes at similar rates. Two colluding nodes can therefore delay the error of a read that no honest node can answer, by the response's limit at 16 KiB/s. Until the body ends, the client sees the same from two honest nodes behind a slow link, so any earlier end would fail those reads. The answer is an error in either case. `test_two_nodes_that_send_endless_responses_do_not_extend_the_deadline` is an expected failure.

The first version still doubled the requests whenever all downloads paused for 250 ms, which on a lossy link kept up to ten of them competing. It no longer does during a long body.

Uploads had a fixed timeout of 1 s. Their timeout and concurrency now follow an estimate of the uplink.

With `tc` on loopback and 30,000 trades, one run each: the feed took 25 s at 4 Mbit/s, a resubmission 24 s at 10 Mbit/s, and a submission 53 s over an uplink of 0.5 Mbit/s.

Cost: a long download shares the link with a further node's answer every 1 to 8 s.

Tests: `test_endless_response_of_the_preferred_validator_does_not_hold_a_read`, `test_response_that_takes_longer_than_the_read_timeout_arrives_over_a_slow_link` and `test_full_batches_leave_over_a_slow_uplink`.
