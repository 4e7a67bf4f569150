# A backup of a validator that was catching up halted a restored network

Found by a tester (a model). After the restore of a whole network every node stayed `syncing` for good.

**Cause.** Recovery stored its lock at once, while the validator still lacked the blocks up to it. After the restore that lock spread, and all nodes waited for blocks that no disk had.

**Fix.** The lock rises at once in memory, and is stored with its blocks, or with the first vote. Nothing depends on it before: every start recovers again, and a validator that has lost data
counts as faulty until it is `active`, which is later.

**Cost.** A validator on an empty disk signs statuses only once it has caught up.

**The model.** The fix adds a behaviour: a validator can restart without the lock that it had recovered, even after it has stopped counting as faulty. `--max-restarts` in
[`spec/`](../spec/README.md) adds that step, and finds no violation. `skip-recovery-after-restart` forks, so the fix does depend on the second recovery.

## An epoch proof without its blocks

A node stores an epoch proof before the blocks up to it. From such a backup the proof spread to every node, and `abandon-epochs` did not remove it from the data directories.

With that declaration a node now drops the proofs whose start block is above its log, and a safety record of such an epoch, which `53f6384` stored. A network that has already stalled needs only a restart.
Doing so without the declaration was rejected: the proof shows that later blocks were final, a node that starts later may hold them, and the old keys may be erased.

## Still open: a finality proof that names a later block

Found by reading, by a model, and shown only in a unit test. A lagging node proves a block by the certificate of a descendant, and stores the descendant later. If a backup ends in between and is the newest,
every restored node waits for that descendant. The operators restore again without that backup. No design was built:

| Design | Why not |
|---|---|
| Store the descendants first | A node that fetches blocks does not hold them yet, and a certified block that never became final is on no peer |
| Continue from the last stored block | A proposal needs a certificate of its parent, which the proof lacks |
| Withhold the certificate | The others would then abandon that backup's blocks without a word, even where another backup completes them |
| Truncate the log to the last complete proof, on a declaration | It would work, but the log, the checkpoints and both indexes only grow, and it saves only the second restore and the blocks since the previous backup |

**Tests.** `validator_stores_the_recovered_lock_only_with_its_blocks`, `stored_epoch_proof_without_its_blocks…`, `restored_network_abandons_an_epoch_without_blocks…` and
`declaration_abandons_exactly_the_epochs…` failed before their fixes. `stored_finality_proof_of_a_missing_descendant…` is an expected failure.
