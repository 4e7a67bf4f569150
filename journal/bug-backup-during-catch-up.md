# A backup of a validator that was catching up halted a restored network

Found by a tester (a model). After the restore of a whole network every node stayed `syncing` for good.

**Cause.** Recovery stored its lock at once, while the validator still lacked the blocks up to it. After the restore that lock spread, and all nodes waited for blocks that no disk had.

**Fix.** The lock rises at once in memory, and is stored with its blocks, or with the first vote. Nothing depends on it before: every start recovers again, and a validator that has lost data
counts as faulty until it is `active`, which is later.

**Cost and limits.** A validator on an empty disk signs statuses only once it has caught up. An epoch proof must be stored before its blocks, so a backup of a node that is catching up
across a change of the nodes still needs another backup with the blocks up to that change.

**Tests.** `validator_stores_the_recovered_lock_only_with_its_blocks` failed before the fix. `stored_epoch_proof_without_its_blocks…` is an expected failure.
