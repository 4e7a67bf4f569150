# The rollback of a failed release committed that release

**Found** by a tester (a model), who crashed two of four validators at the commit vote of the release's first block. The plan preferred that certified block, the certificate finalized it, and the nodes ran the failing binary again.

**Fix.** A plan that a binary of another release writes sets `undoes_release`, if no report proves a final block of the new one. The selection then leaves out that release's blocks.
The flag is part of the plan, so every signer derives the same outcome whichever binary it runs. The summary names the release after the restore, and what is undone.

The block may have been final if a quorum has locked it. Unless f + 1 reporting validators have no lock above the start of the epoch, it therefore counts in `abandoned_block_count`, which the operators must name.

At first only the old binary could undo a release. A tester (a model) noted that the next rollback is to `eb350c3`, which has the bug. So `--undo-release` lets the new binary do the restore.
With the tester's script on nodes of `eb350c3`, it undid a certified block in three of six attempts, and the old binary resumed in all six.

**Test.** `release_is_undone_by_another_binary_or_on_request_unless_it_has_a_final_block`.
