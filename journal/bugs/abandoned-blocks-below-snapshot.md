# A node served abandoned blocks while no archive answered it

**Found** by a tester (a model). After a restore of the network, a validator that had not been restored loaded a snapshot and became `active`. Its verified feed printed trades as `settled` that the chain does not contain.

**Cause.** Only the child of its last block [shows the fork](forked-node-keeps-serving.md), and only the archives still had that. Until then the API served the log below the gap.

**Fix.** Before it stores a snapshot's block, a node records the gap below it in the file `unlinked`. Until that is closed, the API treats the blocks below it as missing, in the log, the caches and the member index.
The first version waited only for the child. A second node that was not restored can supply a matching one, and a faulty peer could join both branches within one answer, whose links are now checked.
A gap alone cannot be the signal, because one damaged block would then hide all earlier ones.

Of the peers only archives get those blocks, because they may need the only copy. At first all did, and a reviewer (a model) showed that a stalled backfill stored them in the middle of its gap, where no neighbour contradicts them. An archive hides nothing, or [lost blocks](archives-stuck-after-restore.md) would make all older ones unreadable.
The others prune only up to its statements, so they keep the child of an abandoned archive's last block.

The same reviewer showed that without archives one lost block then hid the whole history on every node. Nobody prunes there, so a forked node gets its child within seconds, and hiding ends after 12 s in the state `active`.

At first an empty log recorded no gap, so a node that had lost its disk served whatever its backfill stored. It now records one from height 0.

**Cost.** After a snapshot, reads of the node's older blocks get 503 until its backfill ends, and clients ask another node. If the gap reaches beyond the retention, those blocks are pruned anyway. With two archives, a node that has lost its disk serves no block below one that no node has.

**Not covered.** A faulty peer, or one that has not yet loaded its snapshot, can still pass such a block to a stalled backfill that hides nothing: on an archive, in a gap that damage has left, or after the 12 s. Below a lost block, a valid block and an abandoned one both have a proof and no stored child, so a node must serve both or neither. Serving neither was tried twice, [on archives](archives-stuck-after-restore.md) and on chains without them, and each time one lost block made the whole earlier history unreadable. Hiding for a limited time would only delay the wrong answer, because the peer can wait. `block_of_another_branch_in_the_middle_of_a_gap…` is an expected failure.

**Tests.** `block_of_another_branch_in_the_gap_of_a_snapshot…`, `lost_block_below_a_snapshot_does_not_hide…`, `blocks_below_the_gap_of_a_snapshot_are_not_served_to_a_peer`, `node_serves_no_abandoned_block_below_a_snapshot…`, `blocks_below_a_snapshot_are_absent_until_the_gap_is_closed` and `repair_ends_at_a_block_with_another_parent`.

**Superseded** by [links and declarations of lost blocks](../storage/history-state-machine.md), with which the expected failures above pass.
