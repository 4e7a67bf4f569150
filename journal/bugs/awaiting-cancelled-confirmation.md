# `awaiting` listed a confirmation that its own block had cancelled

Found by a tester (a model). A confirmation executed in the block that rotated its signer's key, and the other party's feed showed it as
pending.

**Cause.** The list followed from the outcomes alone.

**Fix.** It omits the signers whose keys the block rotates. A block does not show its rules version, so this also applies to one of release
0.1.0, which cancelled nothing. A member index that is already written keeps its lists.

**Cost.** For a block of release 0.1.0 that rotates a key, `awaiting` omits that signer's confirmations although they stay pending.

**Test.** `a_confirmation_that_its_own_block_cancels_awaits_nobody` failed before the fix.
