# One state machine for old blocks, and links instead of timeouts

**Problem.** About 30 of the bug notes concern old blocks. The thread that syncs votes also chose the gaps to fetch, pruned, watched for another branch, and declared blocks linked after 12 s. The event loop read a Prometheus gauge to choose its peers. The simulator discarded the archives' statements, so it never ran any of that. Four tests were expected failures: a node served a block of another branch from the middle of a gap, restored archives served an abandoned branch, and lost blocks stopped pruning and lookups for ever.

**Cause.** A finality proof shows that a block was final on some branch. The code had to guess whether that was the node's branch, and each guess had an exception: archives hid nothing, other nodes hid for ever or for 12 s, and a stalled backfill fetched random parts of its gap. [The earlier note](../bugs/abandoned-blocks-below-snapshot.md) shows why no guess can be right: below a lost block, a valid block and an abandoned one look the same.

**Decision.** The crate `hinterland-history` has a map with one state per height, and a machine that turns the map, the chain and the disk's sizes into actions. A node thread and the simulator both drive it.

- A block is linked if the node finalized it, or if parent ids lead down to it from a linked block, the final block, an epoch's start block or a declared id. Nothing else is stored by a backfill, or served to anyone.
- A repair asks for blocks in descending order, so every prefix of an answer verifies.
- The fact that no node can know, that a gap will never close and which block precedes it, comes from the operators in `declare_lost_blocks`.

| Option | Result |
|---|---|
| Keep ascending answers, and verify an answer once it reaches the linked block | Rejected. An answer ends at 4 MiB or at the peer's first absent block, so it may never reach the top, and nothing of it could be stored |
| Derive the links at each start from the adjacent blocks alone | Rejected. One damaged block would hide all earlier ones until its repair, and two nodes could each hide what the other needs. The file `links` costs two more syncs per answer of a backfill after a snapshot. The derivation remains as the fallback without that file, which is also the migration |
| Read every header when a range is linked | Rejected. It is 63 million reads for a year. Adjacent stored blocks are compared before they are written, so one comparison links a whole range |
| Replace an unlinked block that a child contradicts | Rejected. It would destroy the only record of a fork. The node exits, as before. After a signed restore it sets those blocks aside at its start |
| Prune unlinked blocks without a check | Rejected for the same reason. The node still fetches one child first, which it does not store |
| Mark abandoned blocks with a record in the log | Rejected. Damage to that record would bring them back. Moving whole segments needs no new format, and leaves a directory that opens as a log |
| Add the expired entries of the log to the trade index of an archive that has skipped blocks | Built and removed before it landed. It needed a file, a restart and a new tie-break in the index's sort. The identity record, which the bulk lookup needed anyway, gives the same answers without those |

**Wrong guesses.**

- The first version let an archive's statement pass over lost blocks and said nothing else. A node that returned with the only copy of a wrongly declared block would have pruned it within seconds. The statement now also names the last lost height that the archive lacks, and a node keeps its copies up to there. At first it kept only linked ones, and a tester (a model) showed that the snapshot, which such a node always needs, unlinks them first. A statement from before a corrected declaration would then have released the copy, so a statement carries a digest of the declared heights, and counts only if the node has the same. With that one height, a later gap also held the copies of a range that had returned, so the statement has a bit for each declared range too. Keeping them unconditionally would let one mistaken declaration stop pruning for ever.
- The final block was at first always a source of links. Between a snapshot's mark and its publication, the old final block would have linked the old branch again. It counts only at the end of the log, and a link that was decided before a snapshot is void.
- The thread at first polled right after it had verified an answer, before the blocks were stored, and so waited a further interval. A node on an empty disk took 51 to 78 s to become ready on a chain of 10 ms blocks, and 21 to 41 s once the poll followed the write. Each is one run on a busy machine, with the shorter chain in the second.
- With the decision on another thread, `status` could have passed between the removal of an archive and the node's reaction. The API therefore counts pruned blocks as missing whenever the epoch has fewer than two archives.

**Cost.** After a valid loss, the blocks below the gap get 503 until the operators act, where archives used to serve them at once. That also holds after an upgrade of an archive that already has such a gap.

**No fix exists** for a wrong `previous_block_id`. Only the lost blocks could confirm it, so `status` prints the id that the nodes hold and says that it has no proof.

**Tests.** The machine has unit tests for each rule. In the simulator, one seed in nine has two archives and prunes, unless it restores the network. The checker requires that both archives hold each pruned block, unless a fault took it within a statement's lifetime, and that every served block is on the reference chain. `checker_detects_pruning_on_the_statement…` and `block_of_another_branch_in_a_gap…` show that both checks can fail. In 1,000 such seeds, 520 pruned, 79,092 blocks in all, and none failed. The simulator has no declarations and no disk limit; `end_to_end/lost_blocks.rs` covers the former on real processes.
