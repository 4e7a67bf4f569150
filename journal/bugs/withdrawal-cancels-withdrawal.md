# A withdrawal that matched nothing cancelled a valid one

A tester (a model) found it by comparing 3,432 sequences of Python calls with a sequential model. A member withdrew two versions of a trade in concurrent calls. The first, which named the pending terms, got `superseded`, and the trade settled.

**Cause.** Every withdrawal stopped every earlier submission of its identity, even a withdrawal, and even if it named other terms. A replacement stopped a withdrawal too.

**Fix.** `overtakes_submission`: nothing overtakes a withdrawal, and a withdrawal overtakes only the terms that it names. It also stops the confirmations that follow those, which would otherwise be pending where the calls in their order leave nothing.
A later call waits while a withdrawal looks the pending terms up. Terms that are stopped while no batch holds them end at once, and not when they reach the front of the queue.

**Cost.** A withdrawal of other terms waits for an earlier confirmation to execute.

**Test.** `calls_on_one_identity_follow_the_sequential_model`, with the mutations `withdrawal-is-overtaken`, `withdrawal-overtakes-other-terms` and `withdrawal-leaves-following-terms`.
