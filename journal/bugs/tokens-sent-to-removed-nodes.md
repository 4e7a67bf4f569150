# The Rust client sent its token to removed nodes

It was found by reading, by a model, and a tester (a model) reproduced it. A listener on a removed validator's port got an
auditor's token, and read later trades with it.

**Cause.** The first synchronization signed a token for a public route, before it knew the epoch.

**Fix.** Public routes get no token, and neither does a node outside the latest known epoch. An idle reader synchronizes
before a private read.

**Cost.** Headers count against the budget of the address. A client that has not learnt of a removal, because it is seconds
old or no node with its proof answers, can still send a token of 5 minutes.

**Open.** No client can know of a removal at once, so only a token that names its node or epoch would close that. It was not built: released nodes
would refuse such a token as signed with a wrong key.

**Test.** `a_removed_node_gets_no_token`. `a_removed_node_gets_no_token_before_the_client_learns_of_it` is expected to fail.
