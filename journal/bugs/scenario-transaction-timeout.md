# A scenario gave up on a transaction after 10 s

**Found** by a model that ran nine scenarios at once on two cores: `validator-replaced` ended with "no node gave a verified answer to /v1/transactions". Five on one core repeat it.

**Cause.** The runner used the library's `read_timeout` of 10 s. The payment after the change of nodes needs the vote of the added validator, which took 11 s to start and catch up on that core.
The error named the killed producer only because that had failed last. With a longer wait, the receipt came after 13.4 s.

**Fix.** The runner waits 60 s, like `hinterland transaction submit`. The check of P5 still reports the gap.

**Cost.** None for the product. The runner no longer fails on a transaction that takes 10 to 60 s while blocks are final. No check of the history covers that, so the test below requires each receipt within 10 s,
plus the fraction of a second that `expires_at` omits. It can therefore still fail on a starved core.

**Test.** `payments_and_trades_are_kept_when_a_validator_is_replaced…`. Beside four other scenarios on one core, one run ended without a verdict before the fix, and one completed after it.
