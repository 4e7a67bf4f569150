# An auditor's checkpoint called the restored chain bad

A tester (a model) found it. After a restore had abandoned a change of the nodes, `audit replay --checkpoint` refused the true export for ever, although its checkpoint was at a kept block.

**Cause.** A thread verifies the export's records ahead of the replay, and the checkpoint stored every epoch that this thread knew.

**Fix.** A replay that continues from a checkpoint drops the epochs that start at or above its block. Doing so on loading also repairs the checkpoints that exist.

**A regression.** The first version also dropped a change whose last block was the checkpoint's. Its proof comes with that block, which the replay does not read again, so a second tester's valid chain was
refused at exactly those heights. Such a change now stays.

**Tests.** `export_that_ends_in_an_abandoned_epoch_is_left_unchanged`, and `replay_continues_from_its_checkpoint_and_only_on_the_same_chain`, which stops at every block.
