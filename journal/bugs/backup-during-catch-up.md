# A backup of a validator that was catching up halted a restored network

Found by a tester (a model). After the restore of a whole network every node stayed `syncing` for good.

**Cause.** Recovery stored its lock at once, while the validator still lacked the blocks up to it. After the restore that lock spread, and all nodes waited for blocks that no disk had.

**Fix.** The lock rises at once in memory, and is stored with its blocks, or with the first vote. Nothing depends on it before: every start recovers again, and a validator that has lost data
counts as faulty until it is `active`, which is later.

**Cost.** A validator on an empty disk signs statuses only once it has caught up.

**The model.** The fix adds a behaviour: a validator can restart without the lock that it had recovered, even after it has stopped counting as faulty. `--max-restarts` in
[`spec/`](../../spec/README.md) adds that step, and finds no violation. `skip-recovery-after-restart` forks, so the fix does depend on the second recovery.

## An epoch proof without its blocks

A node stores an epoch proof before the blocks up to it. From such a backup the proof spread to every node, and `abandon-epochs` did not remove it from the data directories.

With that declaration a node now drops the proofs whose start block is above its log, and a safety record of such an epoch, which `53f6384` stored. A network that has already stalled needs only a restart.
Doing so without the declaration was rejected: the proof shows that later blocks were final, a node that starts later may hold them, and the old keys may be erased.

## A finality proof that names a later block

Found by reading, by a model. A lagging node proves a block by the certificate of a descendant, and stored the descendant later. If a backup ends in between and is the newest,
every restored node waits for that descendant. To show it on real processes, a validator was paused four times, and its log was cut after such a proof, as a file system snapshot can.

**Fix.** Before a proof, a node stores the later blocks that it names, if it holds them in its tree or has fetched them. After a restore it replays them.

| Block interval | Proofs that name a later block | Of those, stored before that block | Restore |
|---|---|---|---|
| 500 ms, before | 8 of 34 | 6 | Stalls |
| 500 ms, after | 7 of 34 | 0 | Resumes |
| 100 ms, before | 79 of 135 | 32 | Stalls |
| 100 ms, after | 81 of 139 | 0 | Resumes |

Each row is one run of four validators on two cores.

The first version synced each such block by itself. One of the 12 seeds of `links_of_10_mbit_per_s_keep_their_goodput…` then settled 2,536 trades/s against a limit of 2,550, and the mean of 36 seeds fell from 3,097 to 3,036.
Whether the syncs were the cause, or only changed the random schedule, was not established. They were needless, because the proof's sync covers the blocks before it, and without them the test passes.

**Cost.** The same bytes are written earlier. A fetched descendant's signature is verified twice.

## Still open: a named block that the node does not hold yet

That is the case at the end of what a node has fetched, after a snapshot, for a certified child that has not arrived, and in backups of the releases. The node warns of it at its start,
so the operators can choose another backup before the others start.

Once such a backup exists, no fix keeps every final block. Its proof shows that a block is final, or locks the validators on one, that no disk has:

| Design | Why not |
|---|---|
| Continue from the last stored block | A proposal needs a certificate of its parent, which the proof lacks. With a new voting rule, the chain would contradict a proof that it keeps serving in the receipts of that block |
| Withhold the certificate | The others would then abandon that backup's blocks without a word, even where another backup completes them |
| Truncate the log to the last complete proof, on a declaration | It drops final blocks that the backup holds, if fewer than an older backup does. Not built |

Prevention was attempted: a fetched block was applied only once the node held a block at every height that its proof names, and the window grew to that height. The first expected failure below then passed, as did 1,000 seeds.
But `finality_proof_with_too_many_headers…` failed, because a valid block waited for 1,023 others. Any peer can form such a proof from the real chain, and so make a lagging node buffer 1,024 blocks of up to 64 MiB in place of 64 MiB in all.
It was discarded. With a limit on that wait the case remains. It also remains for a snapshot, and for a certified child that never became final, which is in no peer's log.

**Tests.** `validator_stores_the_recovered_lock_only_with_its_blocks`, `stored_epoch_proof_without_its_blocks…`, `restored_network_abandons_an_epoch_without_blocks…`,
`declaration_abandons_exactly_the_epochs…`, `node_that_replays_several_final_blocks…` and `node_stores_the_fetched_blocks_that_a_proof_names…` failed before their fixes.
`node_stores_no_proof_before_it_has_fetched…` and `stored_finality_proof_of_a_missing_descendant…` are expected failures.
