# After a restore, `submit` left a withdrawn trade pending at its earlier terms

A tester (a model) found it. The backup had the trade at 10.00. The member had replaced and then withdrawn it, and reran its current file at 50.00. The row got `mismatch`, and 10.00 settled.

**Cause.** The [repeated withdrawal](rerun-after-restore-settles-withdrawn-row.md) named the row's terms.

**Fix.** It names the member's pending terms, if it has any.

**Cost.** One lookup for each such row. `--dry-run` needs no network, so it still prints the row.

**Test.** `rerun_after_a_restore_does_not_confirm_rows_whose_correction_has_a_receipt`.
