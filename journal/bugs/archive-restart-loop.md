# An archive restarted 30 times a second on an unwritable store

**Found** by a tester (a model): 1,027 starts in 30 s, and no read was served.

**Cause.** The start could not write its manifest and used its own copy. The first check found another manifest in the store and restarted the node, whose write failed again.

**Fix.** The archive restarts only after it has read the store's manifest and written a probe, and at most every 5 s. Until then it follows the chain and reports the store's error. A backoff alone would still have interrupted every read.

**Test.** `archive_with_an_outdated_manifest_restarts_only_once_the_store_accepts_a_write`.
