# A change to nodes without a working quorum was accepted

Found by a tester (a model). A change rekeyed two of four validators whose `.next` files were absent, and the chain stopped. In another run
a removed validator was added again with its old keys, which it then erased.

**Cause.** Nothing compared a change with the running nodes, or with the keys of earlier epochs.

**Fix.** Before it accepts a change, a producer asks the peer address of every validator and producer of the new set whether it holds its
keys, and needs a quorum and one producer. It otherwise answers 503, not 400: the same file can still execute, so a definite refusal would
be false. From rules version 3 the ledger refuses a retired key.

**Cost and limits.** The producers must reach every peer port, and `submit` names the missing nodes only at its timeout. The ledger cannot
observe liveness, so a Byzantine producer that holds the signed file can skip the query, and a node can fail after it.

**Tests.** `a_change_waits_until_a_quorum_and_a_producer_hold_their_new_keys` and `a_removed_node_returns_only_with_new_keys` failed before
the fix.
