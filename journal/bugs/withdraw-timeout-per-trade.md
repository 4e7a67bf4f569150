# `withdraw` waited once per trade

A tester (a model) found it. In a stall, 15 trades with `--timeout-s 3` took 46 s. By reading, a failed write of a receipt or
Ctrl-C also lost the remaining lines.

**Cause.** Each trade had its own timeout, and an error ended the loop that printed.

**Fix.** One deadline covers all trades, and only a result renews it. Every line is printed before the command fails.

**Cost.** The lines appear at the end.

**Test.** `in_a_stall_reads_need_a_height_and_withdraw_has_one_timeout`.
