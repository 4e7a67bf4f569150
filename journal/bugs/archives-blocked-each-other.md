# Two archives with different gaps blocked each other

**Found** by reading, by a model, and then shown by a tester (a model). Two archives that together held every block stayed incomplete once one had to apply its log again.

**Cause.** That archive stops at its first gap, and a node served only blocks up to its published height. It thus refused the block that the other needed, and then waited for that same block from the other.

**Fix.** Archives ask each other for blocks above their published heights, and answer from the log. Every stored block has its finality proof.

**Cost.** A refusal between archives takes a lookup in the log.

**Test.** `missing_blocks::archives_that_apply_their_logs_again_repair_each_others_gaps`.
