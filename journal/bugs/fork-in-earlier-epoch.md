# Restored validators resumed an earlier, smaller epoch

A tester (a model) grew a chain from 4 to 13 validators, and restored the first four from a backup of epoch 0, which the manual allows. They finalized a second chain, and
one trade settled twice with valid receipts. After growth from 1 to 4, one empty disk sufficed.

Only the data directory recorded that epoch 0 had ended, so the four were a quorum for each other's recovery. They refused the keys of the later nodes, and
asked only each other for proofs.

The fix has [three parts](../../docs/internals/protocol.md#epochs). The epoch floor holds in any partition. Pushed proofs, and 500 ms without peers, cover a floor that is lost with the
keys' directory. The only validator of an epoch no longer recovers from nobody. A push must be signed by a member of the pushed epoch, because proofs are public and
anyone could otherwise stop a network that was restored to before a change. A limit on growth was rejected, because it helps no existing chain.

## The second attempt

That left a fork when the floors were lost too. Reading, by a model, found that it did not even need a partition:

| Gap | Fix |
|---|---|
| A lost floor looked like a chain that had never changed | Epoch 0 has a floor too, and a marker in the data directory records it. A validator with the marker and no floor withholds its keys until it has recovered from others |
| The wait of 500 ms was below one push from δ = 50 ms | It is 500 ms + 5δ, and lasts while a push is in progress |
| A connection attempt to a host that was down blocked the next for 700 ms | Attempts overlap |
| Members pushed only to their peers: to no removed validator or validator of another group, and to nobody during their own wait | They also push to the validators of earlier epochs, 16 per interval |
| A node asked for proofs only after 1 s without a block | A validator asks during its wait |

With a lost floor the n − f − 1 statuses come from validators that have theirs. One of them is locked on the block that ended the epoch, so no partition forks the chain.

## A changed `epoch_floor_file`

Reading, by a model, found two more ways. A node ignored the floor at its previous path, so a restore together with a change of the setting lost the epoch. And that file stayed behind, so a backup from
before the change took it as proof that no floor was lost. A node now loads the previous floor, writes the new one, and deletes the previous one. At first it withheld its keys until the deletion succeeded. A tester (a model) showed that a read-only
key directory, which is the setting's purpose, then stalled the chain at the next change. A failed deletion is now only logged.
Another tester (a model) reached the same file through a bind mount, and the node deleted its only floor. It now compares inodes, not paths.

A file that the operator left could then still hide a lost floor. That restore has the same files as the first start with the new setting, so a validator now treats both as a lost floor: only the configured path counts.
Trusting the previous file if its directory is writable was rejected, because that does not show that it was writable earlier. The cost is that the operator copies the file, or restarts the validators one at a time.
Otherwise they withhold their keys, and log the remedy.

`floor_at_the_previous_path_does_not_hide…`, `restored_validator_adopts_the_floor_at_its_previous_path`, `previous_floor_that_cannot_be_removed…` and `backup_from_before_a_change_of_the_floor_path…` failed before.

## What cannot be fixed

Take two runs. In the first, a quorum Q of epoch e stops at time t and starts again at u, and all other nodes stay down. P5 requires Q to finalize blocks. In the second, every file of Q
is copied at t, the chain goes on into epoch e + 1, and at u Q starts from the copies while no message passes between it and a node that knows of e + 1. Files, clocks and messages
are the same in both runs, so Q finalizes blocks in the second too. Only state that cannot be rolled back, such as a hardware counter, or an operator's consent to every restart could tell
them apart. A backup from before the node's first start with a marker counts as such a copy if the floor is lost too, because it equals an upgrade or a first start. The age of its last block
does not tell them apart either: a network may be upgraded after any outage, and its stored data must open. The restored nodes exit at their first contact with the
later epoch, and whoever knows that epoch refuses their blocks.

Cost: a validator starts 750 ms later. After a change, a node needs a writable floor file to vote. The only validator of a chain needs a backup or `init` after the loss of its disk.
A network in which fewer than n − f − 1 validators keep their floors waits until the operator declares a restore. Once over f validators of an epoch have left, each node of the other roles dials up to 64 of their
addresses a second, for good.

Tests: `epochs::recovery::` in the end-to-end tests, `epochs::` in the tests of `hinterland-node` and `hinterland-network`, the mutation `recovery-without-status`, and
`skip-epoch-floor` in `spec/`. `isolated_quorum_of_an_earlier_epoch_with_rolled_back_floors…` is the second run, and an expected failure.
