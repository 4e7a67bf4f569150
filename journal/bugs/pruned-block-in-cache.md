# A node served a pruned block from its cache

**Found** by a model that reran the testers' scripts, which poll a lookup until it gets 410 `pruned`.

**Cause.** Only newer blocks displaced a cached one, so the answer depended on earlier reads.

**Fix.** A read ignores a cached block that the log has pruned.

**Cost.** A read from the cache also compares its height with the log's pruned height.

**Test.** `pruned_block_is_not_served_from_a_cache`.
