# The height of `/v1/epochs` decreased

**Found** by a tester (a model). After a restart on an empty disk it fell from 5 to 0.

**Cause.** The route reported the node's height in every state.

**Fix.** It is null while the node recovers or catches up. A removed node that holds the end of its last epoch reports its height, which no longer
changes.

**What failed or was rejected.** A null from removed nodes too would keep those clients from following a replacement of all nodes.

**Cost.** A Rust client of an earlier release cannot parse the null, and asks another node.

**Test.** `epochs_have_no_height_while_the_node_recovers` fails without the fix.
