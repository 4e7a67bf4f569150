# A slow JSON or CSV statement sent nothing until 32 KiB were ready

Found by reading, by a model, and shown by a test. A proxy could time out although the node had found rows.

**Cause.** Only a full buffer was sent.

**Fix.** The scan sends what it has once a second. The first second stays buffered, so that an early error still gets its status.

**What remains.** The node is silent while it reads blocks without a trade of the day. Padding would depend on its member index, and every node must return the same bytes.
The formats `proven` and `count`, which the `statement` command uses, show progress for every block.

**Cost.** Up to one small chunk per second. An error after the first of them ends the stream and gets no status.

**Test.** `slow_statement_sends_its_rows_before_a_chunk_is_full` fails without the fix.
