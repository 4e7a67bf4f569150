# `wait=true` answered 410 for a batch that had settled trades

Found by a tester (a model). The batch held a new trade, and one whose original block was pruned.

**Cause.** The failure to load one duplicate's original failed the whole response.

**Fix.** That entry has its outcome and location, and a null receipt, which an archive supplies.

**Cost.** A client must accept a null receipt for a duplicate, and ask an archive for it.

**Test.** `a_missing_original_of_a_duplicate_leaves_the_other_results` failed before the fix.
