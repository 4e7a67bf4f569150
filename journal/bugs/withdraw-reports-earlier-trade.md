# `withdraw` reported an earlier trade's result for a reused id

It was found by reading, by a model, and a tester (a model) reproduced it. A new trade reused an id, and its batch was
delayed. `withdraw` printed the old `settled` as final, and the new trade then became pending.

**Cause.** The command took any result, although one beyond its retention decides no later submission.

**Fix.** For such a result it watches the identity for the 30 s of a batch, or half of `--timeout-s`, and withdraws what
becomes pending. It then prints the old result with its delivery.

**Cost.** A rerun of a withdrawal over 1 h after the gate takes that long.

**Test.** `withdraw_waits_for_a_batch_that_reuses_the_id_of_an_old_result`.
