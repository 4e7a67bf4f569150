# A change of leader cost a silent primary's slot

**Found** by a model, with a simulator test of a producer that sends headers without batches. That producer's complaint ended the term during its own slot. The checker excused such a fallback block.

**Cause.** The new leader gave the primary another 650 ms. Its fallback block was due earlier, because that time counts from the last final block, so it asked no backup.

**Fix.** With a final parent, a slot is overdue a round trip before the fallback block is due at the latest, but never under 650 ms after its start.

**Cost.** A producer of 450 ms that no leader has asked until about 200 ms into its slot can lose the slot to a backup. It already lost it to a fallback block when asked about 100 ms later.

**Test.** `backup_fills_the_slot_of_a_silent_primary_although_the_leader_changes` fails without the fix.
