# An archive's wrong clock stopped all pruning

**Found** by reading, by a tester (a model), and shown by another with a shifted clock.

**Cause.** A node ignores an archive's statement whose timestamp is 30 s off, so that no old one can be replayed. The archive used its system clock, which nothing else on it depends on.

**Fix.** The archive limits the timestamp to the 20 s after the start of the latest final block's slot. Using that block on the receiving side was rejected: a node that is cut off would accept old statements.

**Cost.** Pruning pauses from 20 s after the latest final block. An archive whose clock is wrong makes one statement per block at most.

**Test.** `nodes_prune_although_the_clocks_of_the_archives_are_a_minute_off`.
