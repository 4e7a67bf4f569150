# An export lacked the last blocks before a gap

**Found** by a reviewer (a model). After a restore that left [blocks on no node](archives-stuck-after-restore.md), `audit export` appended no block, although the archives held the first ones. It exited 1, but did not say that the file was incomplete.

**Cause.** A scan discards its buffer of 32 KiB at an error, and the HTTP server discards its own. Every retry lost the same blocks.

**Fix.** The export flushes its buffer before it fails, and the body is pending once before its error, so that the server writes. If the socket is full, the next request gets the rest. The command's error names the height at which the file ends.

**Cost.** None. A request whose first block exists now always gets 200, and its body is aborted at the gap, as that of a long export always was.

**Tests.** `export_sends_every_block_before_a_missing_one_and_then_fails` and `export_holds_every_block_before_lost_ones_and_fails`.
