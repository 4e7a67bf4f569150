# A staged binary returned to the old one because of an earlier restore

**Found** by a tester (a model), by reading, and then reproduced with `eb350c3`: restore a chain, upgrade it by a common restart, and start the old binary with the new one staged, as its error advises.

**Cause.** A staged binary took its release for undone if the epoch had an earlier release and the chain had any restore. A common restart leaves no trace in the epochs, so that held for ever.
The node deleted its `release` marker, and executed the old binary on blocks of the new rules.

**Fix.** A release that stores its first block without being scheduled also writes `release-unscheduled`, and is never undone. The ledger's rules version could not decide it, because a release may change only the protocol.
The marker itself could not hold the flag, because released binaries parse it.

**Cost.** If the operators restore such a chain to before the restart and return to the old binary, a node with the later blocks needs an empty data directory.

**Test.** `restore_does_not_undo_a_release_that_a_common_restart_has_started`.
