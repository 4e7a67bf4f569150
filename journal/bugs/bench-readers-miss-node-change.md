# `bench` read no final balance after every node was replaced

A model found it by reading.

**Cause.** The readers of the balances are idle during a run, so they knew only nodes that had stopped.

**Fix.** They take the epochs that the clients have verified.

**Cost.** None: the epochs are copied in memory, from clients that have already verified them.

**Test.** `bench_checks_the_balances_after_every_node_is_replaced`.
