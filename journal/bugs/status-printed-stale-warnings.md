# `status` printed stale warnings

**Found** by a tester (a model). Just after a restart, `status` listed a node as `active`, and warned that it was unavailable.

**Cause.** The warnings come from the other nodes' diagnoses, which follow a change after up to two heartbeats.

**Fix.** If all nodes are healthy, `status` prints its table and asks again for up to 3 s while such a warning remains. Omitting it at once would hide an active node that most leaders and producers cannot reach.

**Cost.** The command ends up to 3 s later.

**Test.** `status_prints_a_warning_about_a_healthy_node_only_if_it_persists`.
