# Python gave up on trades over the quota while quota was being released

A tester (a model) found it in the `submit` command, with two parties that send one large file in opposite order. Python had the same logic.

A submission now retries [as the command does](large-files-exceed-quota.md). It reports the refusal after 10 s of blocks without a retry.

The first fix resent every refused trade after any final result. A tester (a model) whose counterparty confirmed one trade per second got 297,000 confirmations for 5,000 trades. The second retried only the first refused trades, which stopped if the parties' orders were opposite. The third retried from both ends, which failed for unrelated orders.

Cost: `quota_exceeded` is reported about 10 s later while other trades are pending, and each release of quota causes up to two repeated confirmations.

Tests: `test_trades_over_the_quota_are_confirmed_again_while_the_others_settle`, `test_slow_releases_of_quota_do_not_resend_the_backlog` and `test_trade_over_the_quota_is_sent_once_more_when_the_other_party_confirms_it`.
