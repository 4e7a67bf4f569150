# `--allow-similar-reference` made a repeated payout exit 0

Two testers (models) found this regression of the signed override. The option turns `record_payment` into `record_payments` with one row, and a row that is `already_recorded` is no error there,
because a statement may be imported twice. But an operator records a payout first and sends it afterwards, so exit status 0 told two people to send it.

**Fix.** A transaction whose only row has the override and no cycle fails on a repetition, as `record_payment` does. Failing on every repeated payout would break the documented second import of a table.

`import-statement` now takes the option too. Without it, the advice of a refused file could not be followed.

**Test.** The test of look-alike references in `end_to_end/transactions.rs`.
