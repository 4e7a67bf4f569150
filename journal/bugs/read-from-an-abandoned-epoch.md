# One validator that had missed a restore made reads report abandoned trades

**Found** by a tester (a model). One `trade` in five printed `settled` for an abandoned trade, while three of four validators ran the restored chain.

**Cause.** The quorum of statuses gave a height without its epoch. The client then took the block of that height, and the epoch proofs, from any one node.

**Fix.** A status counts only in the client's epoch. The client fetches later proofs once f + 1 validators report the same later epoch, and adds them only if they reach it. The search of all endpoints compares their answers for up to 500 ms, and takes the latest epoch.

**Rejected.** Fetching from the first validator with a later epoch. The stale one then gives the client the abandoned change, which excludes the restore until an import.

**Cost.** A client that has missed a change waits up to 500 ms longer if fewer than f + 1 of its known validators answer and another node is silent.

**Test.** `validator_that_missed_a_restore_does_not_give_the_epoch`.
