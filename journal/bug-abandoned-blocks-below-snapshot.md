# A node served abandoned blocks while no archive answered it

**Found** by a tester (a model). After a restore of the network, a validator that had not been restored loaded a snapshot and became `active`. Its verified feed printed trades as `settled` that the chain does not contain.

**Cause.** Only the child of its last block [shows the fork](bug-forked-node-keeps-serving.md), and only the archives still had that. Until then the API served the log below the gap.

**Fix.** Before it stores a snapshot's block, a node writes the last height below it to the file `unlinked`. Until the child is stored, the API treats the blocks up to that height as missing, in the log, the caches and the member index.
A gap alone cannot be the signal, because one damaged block would then hide all earlier ones.

Peers still get those blocks: they compare them with their own neighbours, and may need the only copy. An archive hides nothing, or [lost blocks](bug-archives-stuck-after-restore.md) would make all older ones unreadable.
The others prune only up to its statements, so they keep the child of an abandoned archive's last block.

**Cost.** After a snapshot, reads of the node's older blocks get 503 for up to about 4 s, or for as long as no peer has the child.

**Not covered.** A peer that holds a longer part of the same abandoned branch can supply a matching child. A proof would need every header of the gap, which a pruning node never fetches.

**Tests.** `node_serves_no_block_below_a_snapshot_until_a_peer_supplies_the_next` and `blocks_below_a_snapshot_are_absent_until_their_child_is_stored`.
