# A node on an abandoned branch kept serving it

Found by reading, by a model, and then shown by a tester (a model): after the restore of a network, an archive that had not been restored entered the next epoch, was `active`, and
served blocks beyond the end of epoch 0.

Epoch proofs, certificates and fetched blocks were compared with the node's own final blocks only by height.

A node now exits, and erases neither data nor keys, if its epoch ended before or beside its final block, a later certificate excludes that block, or the next proven block
has another parent. A snapshot skips that check, so the backfill compares its blocks with their stored neighbours too. The node stores the epoch proof first, so that a restart fails too.

The first version treated both branches alike. Another tester (a model) started a node with a newer backup late: three of four validators of the live branch exited, and the leader
proposed to itself without end. Views cannot tell the branches apart, because the abandoned one may have a higher term. Slots can, so a node now refuses a contradicting certificate of an
earlier slot, and exits only for a later one. The check also ends the loop of an event.

Cost: an epoch proof of the abandoned branch still stops the live one, because it looks like a fork in an ended epoch. Not covered: a forked node that loads a
snapshot serves its old blocks until the backfill starts, and an offline verifier accepts a block of the abandoned branch below the end of its epoch, because it lacks the headers in between.

Tests: `tests::epochs::node_halts_…` in `hinterland-consensus`, and `node_of_an_abandoned_branch_…` in the end-to-end tests.
