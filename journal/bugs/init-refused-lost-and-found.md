# `init` refused a new volume

**Found** by a tester (a model). A data directory that held only `lost+found` was refused as not empty, and the message did not say what it held.

**Cause.** Any entry counted as data.

**Fix.** `init` ignores `lost+found`, unless it can see files in it, which may be what remains of a node that has voted. The message names the entry.

**Cost.** None.

**Test.** `init_accepts_lost_and_found_unless_it_holds_files`.
