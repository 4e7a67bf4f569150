# After a restore, the rerun of a file settled a withdrawn trade

A tester (a model) found it. A restore abandoned a confirmation and its withdrawal. The rerun of the file made the row pending again, although `--receipts` held the `withdrawn` receipt.

**Cause.** `submit` read a saved receipt only when it wrote a new one. The guide left the rest to the member.

**Fix.** On a chain that has been restored, `submit` first looks for abandoned receipts of each row's identity. A row that was withdrawn is sent as a withdrawal, which also ends a confirmation that is pending again, and returns the true result if the other party was faster.
Refusing the row would do neither. A row whose identity had other terms gets `conflict`, unless the ledger already has the row's terms. Moving the receipt away overrides both, so no option was added.

**Limit.** A replacement that was still pending has no receipt, and `--receipt-file` names a new file. The guide keeps its step for those.

**Cost.** After a restore, one listing of the directory and one read of each row's saved receipt.

**Test.** `rerun_after_a_restore_does_not_confirm_rows_whose_correction_has_a_receipt`.
