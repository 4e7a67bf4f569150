# A restore from the intact node continued the fork

**Found** by a tester (a model), in 4 of 4 runs. All nodes but one validator started from disk images, and that validator returned over `snapshot_threshold_blocks` behind them. Every node [halted](fork-stopped-the-intact-nodes.md).
The operators emptied the other data directories, as the guide says. The plan started at height 87 of the fork with `abandoned_block_count: 0`, and a settled trade was `unknown` afterwards.

**Cause.** Heights and slots do not exclude the two branches once the fork has outgrown the other, so the validator installed a snapshot of the fork. Only the backfill found the conflict.
The log then had the true blocks, a gap and blocks of the fork, and `restore report` described the last block.

**Fix.** `StoppedNode::open` reads the stored fork proof. If it verifies in the current epoch, and one of its branches contradicts an unlinked block but not the last one, the blocks and checkpoints above the unlinked range move to `abandoned/`.
The node then loads its earlier checkpoint, or applies its log from genesis. The report is that of a node that has loaded no snapshot, so the operators can select either branch.

| Option | Verdict, by reasoning |
|---|---|
| Fetch the child of the final block before a snapshot is installed | It removes the cause, but only if a peer serves that block in time. A faulty peer must not delay the snapshot, so it needs a timeout, and a repair like this one after the timeout. Not built |
| Refuse the report | The operators would have to delete checkpoints by hand |
| Move only the checkpoints | The report would list the fork's blocks as a later run. Another intact node with a greater height could then appear to lead to that run, and the plan would select the fork |
| Keep the earlier generation of checkpoints until the gap is linked | It would help a pruned node. It doubles the index on disk during every backfill, and a pruned gap is never linked |

**What remains.**

- A node that has pruned cannot apply its log from genesis, and its first checkpoint or start after the snapshot deletes its earlier state. The report warns, and the plan counts the blocks as abandoned unless a backup of another node reaches them.
- Without a fork proof nothing is set aside: if the node stops between the snapshot and the halt, or if the fork has changed the nodes. The plan then warns only of the gap.

**Cost.** None while a node runs. The proof does not show the branch of the snapshot, so a node that halts during the backfill of a snapshot of its own branch may also report only its earlier blocks. The source of the snapshot has the later ones.

**Tests.** `fork_halts_both_branches_although_the_intact_node_loads_a_snapshot` now restores the intact branch, and `restore_can_select_the_fork_although…` the other one. `restore_keeps_the_branch_of_a_pruned_node…` is expected to fail.
