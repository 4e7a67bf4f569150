# The Rust client reported a restore only after the chain had regrown

A tester (a model) found it. `feed --follow` printed warnings for as long as the backup was old.

**Cause.** Only another block at the height of the cursor counted as a mismatch.

**Fix.** A cursor above the certified heights of a quorum is a mismatch too. A waiting reader or client checks that every
second, asking one validator first.

**Cost.** A height without a block id cannot be checked once the chain has passed it again: it holds nothing that tells the
two chains apart. The commands print only cursors with the id.

**Test.** `a_cursor_above_the_height_of_a_quorum_is_a_mismatch`.
