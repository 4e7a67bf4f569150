# Nodes pruned on the old statement of an archive that was down and empty

**Found** by a tester (a model). One archive stopped, later the other stopped and lost its disk, and 35 s after that the first returned. The seven other nodes
deleted 25 segments, whose blocks then had one copy.

**Cause.** The pruner kept a statement until every archive had made one, without a time limit.

**Fix.** A statement counts for 5 s from its receipt. Archives send one every 2 s. The time is taken before the storage queue, so a blocked disk does not prolong it.

**Cost.** None in normal operation. An archive can still lose its disk just after a statement, which is why there are two.

**Test.** `pruning::tests::expired_statement_permits_no_pruning`.
