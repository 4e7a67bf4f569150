# Many clients in one process used up its descriptors

A tester (a model) found it. With 1,000 clients, 100 validators and 20,000 descriptors, 45% of the trades got no result, and
nothing named the cause.

**Cause.** Each client kept an idle connection for 20 s to every node that it had asked, and a late block makes it ask random
nodes.

**Fix.** Connections to nodes other than producers close after their request unless all pools of the process fit in a quarter
of its limit. The library logs an error at the limit, and `bench` reports it.

**Cost.** Such a process makes a handshake per request to a validator.

**Test.** `many_clients_settle_within_a_low_descriptor_limit`.

That was not the only cause: see [the producers' scan of the signers](producer-scans-signers-per-event.md).
