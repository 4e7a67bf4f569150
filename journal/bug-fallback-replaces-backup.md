# A fallback block took a backup's slot

**Found** by the simulator: seeds 9019153 and 9025544 of 50,000 at `d7f3715` broke P6.

**Cause.** The primary sent heartbeats and built nothing, because its clock was behind. The leader asked the backups after 650 ms, and gave the first block only a round trip
before it proposed a fallback block. In both traces, validators that the quorum needed lacked a chunk of that block. In one, the primary had died while it sent the chunk, and the repair took 140 ms.
In the other they had not asked for it after 150 ms, which fits a repair delay that was still long from an earlier saturation. The wrong clock was only the trigger: any silent primary does the same.

**Fix.** Once more than f validators have voted for a backup's block, an honest one holds it, and the leader waits 250 ms longer. That is the longest repair delay of a block.
Without such votes the fallback block comes as before, so faulty backups that withhold their data cannot end the term. Limiting backups to acknowledged chunks [had failed before](late-blocks.md#options-that-failed).

**Cost.** If that block still gets no certificate, the stall timeout ends the term.

**Test.** `backup_fills_an_overdue_slot_although_a_needed_validator_repairs_a_chunk` fails without the fix. Both seeds pass.
