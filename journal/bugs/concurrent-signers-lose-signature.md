# Two operators who signed one file at once lost a signature

Found by reading, by a model. Both runs of `transaction sign` exited 0 and the file had one signature, or one run failed on the shared temporary file.

**Fix.** `sign` locks the file's directory from its read to its write. `submit` does so for a receipt.

**Cost.** Runs of `sign` in one directory wait for each other, and its file system must support locks.

**Test.** `concurrent_signers_of_one_file_keep_both_signatures` failed in 2 of 5 runs before the fix.
