# A slow JSON or CSV statement sent nothing until 32 KiB were ready

Found by reading, by a model, and shown by a test. A proxy could time out although the node had found rows.

**Cause.** Only a full buffer was sent.

**Fix.** The scan sends what it has once a second. The first second stays buffered, so that an early error still gets its status.

**What remains.** The node is silent while it reads blocks without a trade of the day. Padding by time would depend on its member index, and every node must return the same bytes.
Padding by height would be the same everywhere, but CSV can pad only with empty rows, which the programs of released versions would read as records.
A chunk cannot be empty, so the framing offers none either. The client gets a timeout and never a wrong statement.
The formats `proven` and `count`, which the `statement` command uses, show progress for every block.

**Cost.** Up to one small chunk per second. An error after the first of them ends the stream and gets no status.

**Test.** `slow_statement_sends_its_rows_before_a_chunk_is_full` fails without the fix.
`slow_statement_shows_progress_while_it_finds_no_row` is an expected failure.
