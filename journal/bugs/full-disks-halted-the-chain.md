# Without two complete archives every disk filled, and the remedy needed the halted chain

**Found** as a known issue, and by a tester (a model), who showed that archives which were added to a running chain never enabled pruning.

Both were reproduced on `eb350c3` with a tmpfs of 48 MiB per node, four validators, no archive and a retention of 20 blocks:

| Case | `eb350c3` | Now |
|---|---|---|
| Trades until one fails | After 105,000, five of seven nodes had exited with 0 to 160 KiB free | After 96,000 the producers refused trades. Every node ran, with 3.7 to 4.4 MiB free |
| Two archives are added | With space left, the change executed, `status` passed, and no node freed a byte | A trade settled 5 s after the change began, and each disk had 40 MiB free |
| The chain that `eb350c3` has halted | | The runbook's steps, with one larger disk and 10 MiB freed on the others, gave the same result |

**Causes.** `deploy` accepted an inventory without archives. Generated configurations listed the archives of the genesis file, and a list of fewer than two meant "keep every block" for ever.
And nothing stopped trades from taking the last byte, which the transaction that adds an archive needs.

**Fix.** `deploy` requires two archives. `history.archives` defaults to those of the current epoch, and an old list that names all archives of the genesis file counts as that default.
The last fortieth of the disk budget takes no trades. Nodes report that in their health heartbeats, and a producer refuses trades once the chain needs such a node. Empty blocks took 3 kB/s, so the 8 GiB of a large disk last a month.

| Rejected, by reasoning | Why |
|---|---|
| Validators refuse to vote for blocks with trades | It changes the voting rule, and the producers' queues would still hold the refused trades ahead of the transaction |
| Refuse when f + 1 validators report the problem | Validators with small disks exit first and report nothing, so the count may never be reached. Unavailable validators count too |
| Use the combined diagnosis of all leaders and producers | They may all lie, and could then stop an honest producer |
| A preallocated file that the operator deletes | It takes gigabytes from each of 100 devnet nodes, and the waiting trades would take the space at once |
| Prune with one copy | It can lose confirmed data |

**What remains.** Trading stops until someone adds storage, since no node may delete the last copies. A faulty producer can still put trades into its blocks. `genesis`, devnets and test deployments accept fewer than two archives.

**Cost.** Trading stops with 2.5% of the disk, and at least 6 MiB, unused. A node that omitted `history.archives` now prunes what two archives hold.

**Tests.** `nodes_without_space_refuse_trades_and_prune_once_archives_are_added`, `trades_stop_only_if_the_chain_needs_a_node_without_space` and `deploy_refuses_an_invalid_inventory_and_leaves_no_output`.
