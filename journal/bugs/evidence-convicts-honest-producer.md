# `evidence verify` convicted an honest producer

A tester (a model) found it. A record with the first block that a restore had abandoned, unaltered and once final, got the verdict `proven`: "the header has epoch 0; expected 9".
So did the first block of a new release, when the previous binary checked it. The guide tells the operators to remove a node on that verdict.

**Cause.** Every error of the replay counted as proof. The replay uses the latest epoch that continues the parent, and not the one in which the block was signed.

**Fix.** A block is convicted only if its own epoch continues its parent, and the error is neither an unknown release nor an epoch that has not started. `audit replay` also names an unknown release as the program's limit.

**Cost.** A block that is truly invalid, and is a child of a restore's start block in the old epoch, stays unproven.

**Test.** `export_that_ends_in_an_abandoned_epoch_is_left_unchanged` accuses every block of an abandoned export.
