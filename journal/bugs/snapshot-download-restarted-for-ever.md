# A snapshot download restarted for ever

**Found** by a tester (a model). With 5,000 participants and 30 ms of delay, a validator on an empty disk was still at height 0 after 20 minutes and seven attempts.

**Cause.** The state has a chunk per account, and each took a round trip. The peer deleted the checkpoint after two intervals, before the download ended.

**Fix.** An answer holds consecutive chunks up to 2 MiB, and a shorter one counts as false, so a faulty peer cannot force a round trip per chunk either. That alone would leave the same loop on a slow link.
The peer therefore keeps the checkpoint's file open for as long as requests continue.

**Cost.** The peer protocol changes. A node retains the disk space of up to four deleted checkpoints.

**Tests.** `history::state_chunks::tests::small_chunks_arrive_in_one_answer_and_a_shorter_answer_is_false` and `snapshot_reader_serves_a_checkpoint_that_is_deleted_during_the_download`.
