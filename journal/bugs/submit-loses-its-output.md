# A full disk or an early Ctrl-C left `submit` without output

**Found** by a tester (a model). On a full disk, 500 trades settled and no line was printed. That, and Ctrl-C while connecting, left an empty receipt
file, which the next run refused.

**Cause.** A write error returned before the report. The receipt file was created before the value that removes it, and before the signal handlers.

**Fix.** The first write error is kept, every result is printed, and the command then fails. A failed append to a receipt file is truncated away. The
handlers precede the file, and also end the wait for a connection.

**Cost.** None.

**Test.** `failed_receipt_write_still_prints_every_result` and `interrupt_while_connecting_prints_unknown_and_leaves_no_receipt_file` fail without the
fix.
