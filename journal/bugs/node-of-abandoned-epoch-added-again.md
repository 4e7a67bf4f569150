# A node of an abandoned epoch passed the check before a change

Found by a tester (a model). After a restore with `abandon-epochs`, the operators repeated the change that had added two validators. Those kept their floors, confirmed their keys, and then stayed in the abandoned
epoch of the same number, so the chain stalled and no log named the cause.

**Cause.** The key query did not compare epochs, and a node ignored a second proof for an epoch that had ended.

**Fix.** The answer names the node's epoch and its start block, which the producer must know. A node that lacks the start block of its epoch exits if a verified proof starts that epoch in a later slot.
One that holds the block still ignores such a proof, because a quorum of retired keys could otherwise stop a running chain.

**Cost.** Such a quorum can stop a node that is catching up. A resent change can get 503 while the producer enters the new epoch after the others.

**Tests.** `node_of_an_abandoned_epoch_is_not_ready_for_a_change` and `node_that_lacks_the_start_of_its_epoch…` failed before the fix. The first was removed with the key query, and readiness signatures have no test of that case.
