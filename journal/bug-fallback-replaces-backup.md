# A fallback block took a backup's slot

**Found** by the simulator: seeds 9019153 and 9025544 of 50,000 at `d7f3715` break P6. An earlier run of 50,000 other seeds, before the stricter
checker and the changes of timing, had no failure.

**Cause.** Not established. In both traces the leader asks one backup because a producer is unreliable, asks five more after timeouts, and then
replaces a backup's block by a fallback block. One producer had a clock 19 s behind in the first, and a repeatedly emptied disk in the second.

**Fix.** None yet.

**Cost.** The slot's trades wait for the next block.

**Test.** `backup_fills_the_slot_of_a_primary_that_is_unreliable_or_wiped` is expected to fail.
