# A scrub never reached some blocks

**Found** by reading, by a model.

| Cause | Fix | Cost | Test |
|---|---|---|---|
| Each start began at height 1, so a node whose restarts interrupted every pass never read its later blocks | The first pass starts at a random height and wraps around | An archive states height 0 until the pass has wrapped | `rotated_first_pass_starts_within_the_log…` |
| After an error such as `EACCES` the scrubber retried one block for ever, and reported no gap | Any error but a lack of memory or descriptors makes the block a gap, which peers repair | After a wrong file mode is corrected, a block that no peer has needs a restart | `segment_that_cannot_be_opened_becomes_a_gap…` |
