# An emptied node joined an epoch that a restore had abandoned

Found by a tester (a model). After a restore with `abandon-epochs`, an added host rebooted and one validator got an empty disk. It stored and served the abandoned epoch proof, and every new client then refused the restored chain.

**Cause.** Only the data directory recorded the restore. And a node refused the proof only if it had a final block of a later slot, which an emptied node lacks.

**Fix.** At its first final block after the restore, a node writes the restore's time to its floor. It then has every epoch that the restore kept, so any further one that starts before that time is abandoned. It also
refuses a data directory in such an epoch. Refusing by the time alone, from the declaration on, was rejected: a node with an older backup must still enter the epochs that a newer one keeps.

**Limits.** A node that has not yet finalized such a block, or has lost its floor too, can still join a running abandoned epoch, so the manual has the files of the added nodes moved aside. Such a node sees what it would see
in an accidental fork, where it must follow the proof. A client cannot tell which branch the operators
mean, so it refuses the restored chain, and gives no wrong answer, if any node that it asks supplies the abandoned proof.

No fix is possible while only the abandoned nodes answer: the node's files and messages equal those on a chain that was never restored, where it must enter the epoch to catch up. Asking the restored
nodes first would not help either. Their later certificate is also what the restored quorum of an [accidental fork](fork-in-earlier-epoch.md) shows, and the declaration is a local file that nobody has signed.
A declaration that the operators sign would tell the two apart, but only for a node that reaches a restored one first, and it would let the operators' keys alone void final blocks.

**Cost.** One more write of the floor after a restore, and the restore's time in that file. A node whose data directory is in an abandoned epoch no longer starts.

**Tests.** `emptied_node_of_a_restored_network_does_not_enter…` failed before the fix. `node_refuses_a_data_directory_of_an_epoch…` covers the second check.
`node_without_data_and_floor_does_not_enter…` is an expected failure.
