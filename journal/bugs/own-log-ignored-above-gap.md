# A node ignored its own log above a gap

**Found** by reading, by a model. A node that applied its log again stopped at the first gap, and fetched every later block from peers. If it held the only copy of one, it stayed `syncing` until its next restart,
and served that block only to an archive.

**Fix.** After each publication the storage thread passes the next block to the protocol if the log holds it. The protocol verifies it like a peer's, and asks no peer meanwhile.
Answering the node's own requests locally would not do, because it sends none for a block that all peers have announced to lack.

**Cost.** One lookup in memory per publication. Such blocks are read and applied one at a time.

**Test.** `archive_applies_the_blocks_above_its_gap_from_its_own_log`.
