# A fallback block took a backup's slot

**Found** by the simulator: seeds 9019153 and 9025544 of 50,000 at `d7f3715` broke P6.

**Cause.** The primary sent heartbeats and built nothing, because its clock was behind. The leader asked the backups after 650 ms, and gave the first block only a round trip
before it proposed a fallback block. In both traces, validators that the quorum needed lacked a chunk of that block. In one, the primary had died while it sent the chunk, and the repair took 140 ms.
In the other they had not asked for it after 150 ms, which fits a repair delay that was still long from an earlier saturation. The wrong clock was only the trigger: any silent primary does the same.

**Fix.** Once a validator has voted for a backup's block, the leader waits 350 ms longer. That is the longest repair delay of a block, and a round trip.
Without a vote the fallback block comes as before. Limiting backups to acknowledged chunks [had failed before](../protocol/late-blocks.md#options-that-failed).

**Cost.** If that block still gets no certificate, the stall timeout ends the term.

**Test.** `backup_fills_an_overdue_slot_although_a_needed_validator_repairs_a_chunk` fails without the fix, and so does seed 9025544 in `schedules_that_lost_a_slot…`.
Seed 9019153 is in that test too, but later changes have moved it away from the fault.

## With Byzantine producers

**Found** by seeds 10041412 and 11012547, once the checker covered several faulty producers, and by 600 scripted schedules with a mute primary beside producers that withhold or equivocate.

| Cause | Fix | Test, which fails without it |
|---|---|---|
| An honest backup's block took streams that their producers had withheld, and a quorum could not repair them in time | The block of an overdue slot takes another producer's stream only up to its quorum position, if it lags or an unacknowledged chunk came by request | `backups_of_an_overdue_slot_omit_a_stream…` |
| The backup of a dead primary equivocated, and split off one vote. The leader named a block only after f + 1 such votes, but with a mute validator the quorum needed that one | After a quorum has voted, any split counts once the other votes are 2δ + 50 ms late | `slot_is_filled_although_an_equivocating_backup…` |
| A backup that withholds reached only one validator, and the longer wait needed f + 1 votes | One vote suffices. The higher threshold protected nothing, because such a backup could choose to reach f + 1 | `backup_fills_an_overdue_slot_although_all_validators_but_one…` |

**Attempts that failed.** The lag alone missed chunks that the backup had itself only just repaired, because it counts from their arrival. Stopping every other stream of an overdue slot at its quorum
position omitted the batches that clients had just resent (`backup_of_a_mute_primary_takes_the_few_batches…`). Applying the rule to every late block let one height get a third block in `at_most_one_backup_builds…`.

**Cost.** Withheld batches wait for a later block. A faulty validator that votes for another block adds a round when the quorum's last vote is 150 ms behind its first.

## With wrong clocks

| Seed | Cause | Fix | Test, which fails without it |
|---|---|---|---|
| 13030646 | The leader chose a slot while its clock was 50 s ahead, and kept waiting for it after the clock was corrected | It chooses again when the slot is in the future | `leader_fills_the_next_slot_once_its_clock…` |
| 13039247 | A primary whose clock was ahead got its block final before its slot. The fallback block of the next, silent primary was then due before the backups were asked | That timeout counts from the parent's slot, if that is up to 100 ms later | `backup_fills_the_slot_of_a_silent_primary_after_an_early_block` |

## Open: a leader that does not find a withheld chunk

**Found** by seed 16058585. A primary that withholds reached five of eight validators, and not the leader. The backup had repaired one of its chunks, and sent its block 120 ms into the slot. The leader never replayed that block,
and still lacked the chunk: it had asked the backup too early, and then the primary, a validator without it, and three removed nodes that were still connected. The slot got a fallback block.

The checker allows that under a primary that withholds. It reported this one because the schedule removed the fault 10 ms before the block was final.

No fix was built, so there is no cost. Repair could skip removed nodes, or ask the producer of a block that waits for the chunk. 27 scripted runs with a withholding primary and no change of the nodes missed no slot.
The seed shows it at `30d0d65`. A later change of the protocol's timing moved it away from the fault.

**Test.** `backup_fills_the_slot_of_a_withholding_primary…` is expected to fail. Its primary sends no block, and its stream only to the backup. In runs of 15 s, 7 of 40 missed a slot with 8 or 24 connected
non-members per role, and none of 40 without them, with 8 or 30 validators. A real node connects to removed nodes only while its log has a gap or no block of the current epoch.
