# `audit export` deleted verified blocks after a restore

**Found** by a tester (a model). The export ended in an epoch that a restore had abandoned, and each run removed its last record.

**Cause.** An intact record can end with zeros, so the [check for a torn tail](export-with-a-zero-tail.md) verifies the last one. It used the network's epochs, under which that record is false.

**Fix.** The command follows the changes of the nodes in the file itself.

**Cost.** One more verification per epoch.

**Test.** `export_that_ends_in_an_abandoned_epoch_is_left_unchanged`.
