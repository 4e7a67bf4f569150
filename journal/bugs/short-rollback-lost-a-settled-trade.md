# A short rollback, or one after failed writes of the watermark, lost a settled trade

**Found** by a tester (a model). All nodes crashed, and their data directories returned by 2 s. The chain resumed without a trade that had a receipt, and the trade settled again at another price.
With unwritable watermarks, a rollback of any length did the same.

**Cause.** The watermark recorded a vote every 10 s, and a validator kept voting when that write failed.

**Fix.** Each vote is synced to the watermark before it leaves, in parallel with the log, and a failed write withholds the keys.

**Tests.** `watermark_holds_each_vote_before_it_leaves`, `killed_validator_adopts_one_missing_vote_and_is_rolled_back_by_two`, `failed_write_of_a_vote_withholds_the_keys…`,
`network_resumes_unattended_after_a_power_loss_at_every_step_of_a_vote`, and `--watermark` in `spec/`.

Three tests asserted the old behaviour, in which a validator votes without its watermark. Two now assert that it stops and resumes. The third made two of four validators unwritable to hold back a change, which now stops
the chain, so it makes the added node unwritable.
