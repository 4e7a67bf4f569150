# A node on an abandoned branch kept serving it

Found by reading, by a model, and then shown by a tester (a model): after the restore of a network, an archive that had not been restored entered the next epoch, was `active`, and
served blocks beyond the end of epoch 0.

Epoch proofs, certificates and fetched blocks were compared with the node's own final blocks only by height.

A node now exits, and erases neither data nor keys, if its epoch ended before or beside its final block, a later certificate excludes that block, or the next proven block
has another parent. A snapshot skips that check, so the backfill compares its blocks with their stored neighbours too. The node stores the epoch proof first, so that a restart fails too.

The first version treated both branches alike. Another tester (a model) started a node with a newer backup late: three of four validators of the live branch exited, and the leader
proposed to itself without end. Views cannot tell the branches apart, because the abandoned one may have a higher term. Slots can, so a node now refuses a contradicting certificate of an
earlier slot, and exits only for a later one. The check also ends the loop of an event.

A third tester (a model) found that a pruning node never backfilled as far as its old blocks, so it stayed `active` and served both branches. A node now always
fetches the child of its last block before a snapshot, even beyond its retention, and prunes nothing until then. Waiting for that block before the snapshot was rejected:
no node that lags beyond the retention could then catch up while the archives are down.

## Epoch proofs of another branch

Heights alone missed a branch that is shorter but later, which is what a restore produces. Its blocks verified against a known end of the epoch, and its nodes entered the
next epoch and erased their keys. Every height has a later slot than the one below, so nodes and both clients now also require at least as many slots as heights between a block and the end.

An epoch proof of the abandoned branch stopped the live nodes, and proofs are public, so one faulty peer could do that again and again. Ignoring every proof of an earlier slot was rejected: the same
proof is what ends [an accidental fork](fork-in-earlier-epoch.md). Only the operator knows which branch is meant, and says so with `abandon-epochs` in the floor file. The node records the time at which it found that, and
ignores an epoch that ended before that time and before its own last final block, and every message of a peer that sends its proof.

At first an empty floor file declared both that and a plain loss of the floors. A tester (a model) then restored backups of two epochs in the wrong order, and both branches ran for good.
A truncated file did the same. Each declaration now has its own word, and an empty file is a lost one. `only_an_explicit_declaration_abandons_epochs` failed before.

A forked node that loads a snapshot [hides its old blocks](abandoned-blocks-below-snapshot.md) until the gap is closed. An emptied node could [join the abandoned epoch](emptied-node-joins-abandoned-epoch.md).

No fix is possible for a block of another branch whose height and slot both precede the end. A receipt of that time has only a certificate of the epoch's keys, as the other branch's has, and must
keep verifying offline. The end's header depends on the true block only through the hashes of the headers in between, which an offline verifier lacks. An accumulator in the header would not help, because
a receipt cannot hold a path to a later root.

Cost: availability: a node on another branch exits until its operator restores or empties it. After a snapshot, a node prunes nothing until it has fetched the child of its last block.

Tests: `tests::epochs::` in `hinterland-consensus`, `ended_epoch_finalizes_no_conflicting_or_later_block`, `test_lower_block_of_a_slot_after…`, and `…_abandoned_…` in the end-to-end tests.
`block_of_another_branch_does_not_verify…` is an expected failure.
