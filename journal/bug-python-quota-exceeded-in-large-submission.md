# Python gave up on trades over the quota while quota was being released

A tester (a model) found it in the `submit` command, with two parties that send one large file in opposite order. Python had the same logic.

Once its batches have executed, a submission sends the refused trades again if any other trade has become final meanwhile. While it has pending trades it waits up to 10 s for that, so such a refusal can take 10 s longer to be reported.

Test: `test_trades_over_the_quota_are_confirmed_again_while_the_others_settle`.
