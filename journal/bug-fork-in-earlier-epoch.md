# Restored validators resumed an earlier, smaller epoch

A tester (a model) grew a chain from 4 to 13 validators, and restored the first four from a backup of epoch 0, which the manual allows. They finalized a second chain, and
one trade settled twice with valid receipts. After growth from 1 to 4, one empty disk sufficed.

Only the data directory recorded that epoch 0 had ended, so the four were a quorum for each other's recovery. They refused the keys of the later nodes, and
asked only each other for proofs.

The fix has [three parts](../docs/protocol.md#epochs). The epoch floor holds in any partition. Pushed proofs, and 500 ms without peers, cover a floor that is lost with the
keys' directory. The only validator of an epoch no longer recovers from nobody. A push must be signed by a member of the pushed epoch, because proofs are public and
anyone could otherwise stop a network that was restored to before a change. A limit on growth was rejected, because it helps no existing chain.

Not covered: a quorum of an earlier epoch that starts from backups, without floors, while no current node reaches it. Its inputs equal those of the restore of a whole network.

Cost: every validator starts 500 ms later. After a change, a node needs a writable floor file to vote. The only validator of a chain needs a backup or `init` after the loss of its disk.

Tests: `epochs::recovery::` in the end-to-end tests, `epochs::` in the tests of `hinterland-node` and `hinterland-network`, the mutation `recovery-without-status`, and
`skip-epoch-floor` in `spec/`.
