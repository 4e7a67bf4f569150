# An abandoned snapshot kept the disk full

**Found** by reading, by a model. If a snapshot filled the disk, the node stopped, and a start that had to write its index failed too.

**Cause.** A start deleted the unfinished generation only after it had loaded the state.

**Fix.** It first deletes the temporary files and every generation without a checkpoint, which no start can use.

**Cost.** None.

**Test.** `abandoned_snapshot_is_deleted_before_a_start_writes`.
