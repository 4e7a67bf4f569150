# An outage of 1 s ended `audit export` and `statement`

It was found by reading, by a model, and a tester (a model) reproduced it. Both exited 1 at once, despite `--timeout-s 60`.

**Cause.** Each node was tried once.

**Fix.** Unavailable nodes, and those of later epochs, are tried again until the timeout passes without progress.

The first version recognised only errors at the start of a download, because the decoder of an export hides the type of a later
one. A tester (a model) had a rolling restart of the archives that showed this.

**Cost.** A download that no node can serve fails after the timeout.

**Test.** `an_export_asks_the_nodes_again_after_all_were_unavailable`.
