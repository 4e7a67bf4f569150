# A full disk aborted a node

**Found** by a tester (a model). A validator that caught up on a small file system ended with SIGABRT in 27 of 33 starts, and not with exit status 1. A core dump would hold its keys.

**Cause.** The flush and merge threads of the trade index turned every error into a panic.

**Fix.** They record the error and end. The index keeps later entries in memory, so its answers stay right. The checkpoint writer returns the error at the next block, also during a restore, and the node stops as after any failed write.

**Cost.** The node runs for one more block.

**Test.** `failed_write_of_the_trade_index_is_an_error_of_the_next_block`.
