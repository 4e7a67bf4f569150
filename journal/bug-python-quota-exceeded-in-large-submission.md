# Python gave up on trades over the quota while quota was being released

A tester (a model) found it in the `submit` command, with two parties that send one large file in opposite order. Python had the same logic.

Once its batches have executed, a submission sends up to 20 refused trades again per final result, if that covers them all or most of its pending trades have become final. It waits up to 10 s for that, so such a refusal can take 10 s longer to be reported.

The first fix resent every refused trade after any final result. A tester (a model) whose counterparty confirmed one trade per second got 297,000 confirmations for 5,000 trades. The second retried only the first refused trades, which stopped if the parties' orders were opposite. Retries now come from both ends. Lists of over 20 times the quota in unrelated orders can still end in `quota_exceeded`.

Tests: `test_trades_over_the_quota_are_confirmed_again_while_the_others_settle` and `test_slow_releases_of_quota_do_not_resend_the_backlog`.
