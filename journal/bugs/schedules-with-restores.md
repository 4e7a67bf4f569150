# Four schedules with restores that failed

Found by the simulator. None affects safety, and none of the causes is in a restore. A seed reproduces only at its commit, so each cause also has a scripted test.

**Cost.** A chunk can arrive twice if a manifest names it while its producer's answer is under way.

| Seed | Symptom | Cause | Fix |
|---|---|---|---|
| 20200236 | A backfill ended 0.1 s late | The validator had downloaded a snapshot at 61 s, and waited 29 s for the replay of an uncertified block below it | The installation waits only for tasks at or above the snapshot |
| 20248150 | Two trades never settled | The simulator restarted the twin of a producer whose fault it had removed, and counted that producer as honest | A retired twin stays stopped |
| 20033245, with `--restores` | A fallback block took a slot | Two needed validators had just asked a withholding producer for a chunk. The manifest of a late block then named a node that held it, but they waited 130 ms for the first request | A manifest makes them ask its sender at once |
| 21001120 | No block for 5 s | A needed validator asked a withholding leader, its only near peer, again after each `Busy` | While the chain is stalled, other peers are preferred to a busy one |

The third fix also made `backup_fills_the_slot_of_a_withholding_primary_although_removed_nodes_are_connected` pass, which was an expected failure. The last fix was made from the trace of an earlier commit, and checked only by its scripted test.

## Wrong guesses

- The first looked like a slow backfill, because that was what the checker named.
- The third looked like a leader that proposes its fallback block too early. Waiting longer for a primary's block would have let a Byzantine primary pass the stall timeout and end an honest term.

## A restore that undid a release

Seed 1237 reported that a restore omits a locked block. That block was the first of a new release, and not final. The simulator made its plan with the first binary, which since the fix of rollbacks
leaves such a block out on purpose. The checker is unchanged, and the simulated operators now plan with the binary that they keep.
