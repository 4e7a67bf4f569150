# A connected client ignored the batches of one that its process closed

A tester (a model) found it with two clients of one member in one process. One was closed with a delayed batch, the other's withdrawal got `not_pending`, and the trade settled.

**Cause.** A client read the [closed clients' batches](close-forgets-batch-in-flight.md) only at its first block.

**Fix.** It reads them again before new calls if a client has been closed since, which costs one atomic load.

**Test.** `withdrawal_of_a_connected_client_outlasts_the_batch_of_one_that_is_dropped`.
