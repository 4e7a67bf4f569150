# A forked Python client returned another request's answer

A tester (a model) forked workers after a read, and got another member's open items in up to 2 of 1,600 reads. The processes shared the pooled sockets.

Each process now has its own pool, and never closes the inherited one, whose shutdown would also end the parent's connections. An open item of which the participant is no party is refused. The cost is a `getpid` per request.

Test: `test_forked_process_neither_uses_nor_closes_the_connections_of_its_parent`.
