# `verify` accepted a receipt of an abandoned epoch, and refused the true one

**Found** by a tester (a model), in 48 of 60 runs on the same two receipts.

**Cause.** The threads shared one registry of epochs, in which the first proof that ended an epoch won.

**Fix.** `verify` first collects the epoch proofs of all receipts, and selects the branch with the latest restore. If that contradicts the trust file, or two changes end one epoch, the receipts of both branches are invalid.
One test expected `valid` for an abandoned receipt beside a receipt that proves the restore, against the manual. It now expects `INVALID` for both, with the advice to import.

**Cost.** Each receipt file is read twice. The repetition of all verifications after a restore is gone.

**Tests.** `receipt_of_an_abandoned_epoch_is_invalid_in_either_order` and `receipts_that_end_one_epoch_differently_are_both_invalid`.
