# A signed restore never resumed

**Found** by a tester (a model), in three forms. Each time `plan` gave no warning, the validators signed irrevocably, and every node stayed `syncing`.

| Trigger | Cause | Fix |
|---|---|---|
| One damaged block below the newest backup's checkpoint | Only archives loaded a snapshot that is nearer than `snapshot_threshold_blocks`, and a halted chain never gets that far ahead | Every node asks for a snapshot once its peers have refused its next block for 5 s |
| The pack with the checkpoint's block is absent | A snapshot needs that block, so the archive served none | The report skips such a checkpoint, or writes a new one at its last intact block |
| Only a node that a pending change adds holds the start block | No member connects to it | `plan` refuses, and `restore import` copies its blocks to a member |

The common mistake: the plan asked whether one node can rebuild the start block, and not whether the others can obtain it. A report now imports its own snapshot as a peer would, or else reads its blocks, and says from which height it can serve.
`plan`, `approve` and `sign` follow those ranges for every member (`reach.rs`). The same data lets a plan keep blocks above one node's gap if another node holds the gap.
The summary names the abandoned final blocks and the gaps, and `approve` needs the number of the former.

| Option | Why not |
|---|---|
| Let members fetch from the added node | The restore discards the change, so its keys have no standing in any epoch |
| Refuse the plan, and offer only to leave out the report | That abandons final blocks which exist |

**Formats.** The new fields are at the end of the plan's binary form, and only if one is set, so the approvals of a plan of `eb350c3` stay valid.

**Cost.** A report scrubs its log and its packs for about 10 s each, and verifies its snapshot, for which it holds the state twice.

**Tests.** `nodes_load_a_near_snapshot_if_the_newest_backup_lacks_their_next_block` with the mutation `no-snapshot-after-refusals`, `plan_cannot_resume_unless_every_node_can_obtain_the_start_block`,
`blocks_that_only_a_node_outside_the_epoch_holds_are_imported_before_any_signature`, and the [property test](../storage/restore-property-test.md).
