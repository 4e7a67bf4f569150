# One budget for the disk

**Problem.** Two testers' scripts (models wrote them) filled disks of 48 MiB that were 12% full. Removing one of two archives, as the manual advised, made all ten nodes fetch the whole chain and exit within 30 s, and the remedy needed the halted chain. And after [the earlier limit](../bugs/backfill-fills-pruning-node.md) had stopped a backfill at 53%, the member index of the fetched blocks, 2.6 times their size, took the rest.

**Cause.** Only the backfill looked at the disk, and only with two archives.

**Decision.** `DiskBudget` derives every limit from four sizes. The member index stops growing, then shrinks, and only then does the backfill stop. Blocks beyond the retention take at most half, because the node prunes nothing while it needs them. A merge waits if its output would not fit. A node that stops fetching says so in `status`, and the `transaction` commands say what a removal of an archive will cause.

| Option | Result |
|---|---|
| Shares of the file system's capacity, as before | Rejected. The development machine had 54 GB of 252 GB available, so no node there would fetch its pruned blocks, and a reserve of a tenth would stop the member index of a tiny devnet. The budget is the node's own files plus the available space, which is the capacity on a dedicated disk |
| Index no block beyond the retention | Rejected. It fixes one script, and leaves archives and a chain without pruning unlimited |
| Delete the member index whenever the backfill is paused | Rejected. With one archive the pause lasts, so reads would stay slow beside a half-empty disk. The index counts as free space for the limit of one half instead |
| Refuse a change that leaves one archive | Rejected. An archive that must skip lost blocks waits for a dead one, and the operators may have no replacement ready |
| Prune on the statement of one archive when the disk is short | Rejected. It trades a halt, which loses nothing, for a single copy of confirmed data |

Listing the data directory takes at most 0.5% of one thread's time, and runs at most once a second. The available space is read at every decision.

**No complete fix exists.** A node that may not prune and must store each new block fills any disk. It can delete the last copies, stop, or ask for help in time. The budget keeps half of the disk for that time, and the alerts ask. Its last part was later [kept for the remedy](../bugs/full-disks-halted-the-chain.md).

**Tests.** `member_index_is_deleted_before_the_backfill_stops`, `node_with_one_archive_fetches_its_pruned_blocks_while_its_disk_permits`, `node_without_disk_space_pauses_its_backfill…` and `merge_waits_while_its_output_does_not_fit`.
