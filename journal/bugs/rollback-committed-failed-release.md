# The rollback of a failed release committed that release

**Found** by a tester (a model), who crashed two of four validators at the commit vote of the release's first block. The plan preferred that certified block, the certificate finalized it, and the nodes ran the failing binary again.

**Fix.** A plan that a binary of another release writes sets `undoes_release`, if no report proves a final block of the new one. The selection then leaves out that release's blocks.
The flag is part of the plan, so every signer derives the same outcome whichever binary it runs. The summary names the release after the restore, and what is undone.

The block may have been final if a quorum has locked it. Unless f + 1 reporting validators have no lock above the start of the epoch, it therefore counts in `abandoned_block_count`, which the operators must name.

**Limit.** The binary that writes the plan decides. A rollback to `eb350c3` uses that binary, which has the bug, so check its `start_block` against the last block of the old epoch before anyone signs.

**Test.** `only_another_binary_undoes_a_release_and_only_one_without_a_final_block`.
