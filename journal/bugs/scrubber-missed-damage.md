# An archive missed damage to its last segment

**Found** by a tester (a model), who changed one byte of a final block in the last segment of both archives. Both kept stating that they held it, the other nodes pruned it, and it was lost.

**Cause.** The scrubber compared file metadata, and suspected the last segment only if it had become shorter. It also assumed that a block's finalization record is in the same segment or the next.
A repair can reuse a much older block record, and damage between the two appends was never read.

**Fix.** An archive reads and checks the synced part of its last segment before each statement. The catalog records which final heights have a record in each segment, and a segment is read again when that set grows.
Comparing modification times around each append was rejected, because a foreign write within one timestamp tick passes.

**Cost.** An archive reads up to `segment_bytes`, 32 MiB by default, every 2 s.

**Tests.** `scrubber_finds_a_modification_or_short_truncation_of_the_growing_last_segment` and `scrubber_finds_damage_to_a_block_that_is_several_segments_before_its_finalization`.
