# A short rollback, or one after failed writes of the watermark, lost a settled trade

**Found** by a tester (a model). All nodes crashed, and their data directories returned by 2 s. The chain resumed without a trade that had a receipt, and the trade settled again at another price.
With unwritable watermarks, a rollback of any length did the same.

**Cause.** The watermark recorded a vote every 10 s, and a validator kept voting when that write failed.

**Fix.** Each vote is synced to the watermark before it leaves, in parallel with the log, and a failed write withholds the keys.

The watermark holds the new safety record and the last vote that is durable in the log. A start adopts the record if the log lacks only that one, so a power loss between the two syncs is no rollback.
The record overwrites one of two slots in place. Writing the log first and the watermark afterwards was rejected by reasoning, because a vote would wait for two syncs in turn.

**Cost.** One more `fdatasync` and one short-lived thread per vote, and a validator whose watermark's volume fails stops voting. These are three alternating runs of `bench --rate 500 --duration-s 15` on a devnet of four validators,
on four cores of a busy Xeon host with one ext4 disk. The new build lacked link-time optimisation and had other changes, so the differences are within the noise of that host:

| Build | Mean of `fsync_seconds` on validator-0, ms | p50, ms | p99, ms |
|---|---|---|---|
| `eb350c3` | 0.84, 1.11, 1.96 | 268, 282, 291 | 519, 521, 525 |
| With this fix | 0.71, 2.89, 2.89 | 270, 284, 293 | 516, 536, 539 |

**The format.** A stopped validator leaves the format of `eb350c3`. That release cannot read the file with slots that a crash leaves, and takes it for lost, so its validator counts as rolled back and does not vote.
A tester (a model) ran its `restore` commands after a switch, on older backups, and the plan omitted how far the validators had voted. The guides now install the new binary before such a restore.

| Rejected, by reasoning | Why |
|---|---|
| A format version that makes the old binary fail | It reads the watermark before it starts the staged binary, so no crashed validator would restart |
| The slots in a second file | The old format cannot name that file. A move of the watermark alone, or the loss of the second file, would hide a short rollback again |

**Tests.** `watermark_holds_each_vote_before_it_leaves`, `killed_validator_adopts_one_missing_vote_and_is_rolled_back_by_two`, `failed_write_of_a_vote_withholds_the_keys…`,
`network_resumes_unattended_after_a_power_loss_at_every_step_of_a_vote`, and `--watermark` in `spec/`.

Three tests asserted the old behaviour, in which a validator votes without its watermark. Two now assert that it stops and resumes. The third made two of four validators unwritable to hold back a change, which now stops
the chain, so it makes the added node unwritable.
