# Validators signed a used plan, a second plan, or one from a fast clock

**Found** by a tester (a model), in three forms.

| Trigger | Effect | Cause |
|---|---|---|
| Data directories return to a backup from between the report and the signature | One epoch ran twice, and one `trade_id` settled at two prices | The report's nonce was an ordinary file of the data directory |
| Two plans from the same reports within one second | Two certificates started one epoch | The exception for an interrupted signing also matched a completed one |
| The planner's clock is 8 h ahead | The next restore got a lower epoch, and clients refused it | No signer compared `next_epoch` with its own clock |

**Fix.** A `ReportRecord` beside the watermark holds the report's digest, its time and, from before the first signature on, the plan's digest. It includes its own file's birth time, so a copy does not count, and a start deletes it.
`next_epoch` must lie between the report's time and the signer's clock, with 5 s of tolerance, unless the reported epochs require more.

The record is not part of the watermark, because a report that wrote the watermark would make a validator on an old backup look intact. The nonce stays in the data directory too, since it shows that this directory was replaced after the report.

**Limits.** A disk image that includes the watermark's volume includes the record. If the planner and a quorum of signers all have the same wrong clock, nothing shows it.

**Cost.** A validator must write beside its watermark to report. A report of an earlier release has no record, so its plan can be read, approved and assembled, but is signed only after new reports.

**Tests.** `validator_signs_one_plan_per_report_and_none_from_a_copy_of_its_files` and `signer_accepts_only_an_epoch_between_its_report_and_its_clock`.
