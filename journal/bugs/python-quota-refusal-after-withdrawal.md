# Python reported `quota_exceeded` for a pending trade

A tester (a model) ran `submit`, `withdraw` and `submit` with one key in one block. The last confirmation was stored and had no leaf, so the client took the first one's refusal as its own.

Only another submitter's final result counted as a release of quota, but a withdrawal has the signer as its submitter. Every final result counts now, which costs at most a repeated confirmation.

Test: `test_refusal_that_may_be_for_another_process_does_not_resolve_a_trade`.
