# A segment that was copied back from a backup was ignored

**Found** by a tester (a model), who followed the runbook of `ArchiveIncomplete` after one restart with the damaged file. The archive still lacked the block.

**Cause.** The restart stored a summary that listed the damage. The restored file had the same salt and length, so every later start trusted that summary.

**Fix.** A start scans each segment whose summary lists damage. It keeps the entry for a truncation at the end of a record, which no scan can see. Without that entry a second start would report an old safety record as the latest.

**Cost.** Each start reads every segment that is still damaged.

**Tests.** `segment_that_is_restored_after_a_scan_found_it_damaged_is_used`. `truncation_at_the_end_of_a_record_hides_the_safety_record_at_every_open` guards the fix.
