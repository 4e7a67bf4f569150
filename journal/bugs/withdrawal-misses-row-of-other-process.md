# `withdraw` missed terms that another process had sent

A tester (a model) found it. `submit` had exited with `unknown`, `withdraw` printed `not_pending` at once, and the delayed batch then executed and settled. A row that waited for quota in a running `submit` did the same.

**Cause.** The command watched for a batch on its way only if the identity had an old result.

**Fix.** It watches every identity without a retained result for the lifetime of a batch, and withdraws what becomes pending.

**What remains.** A process that is still running can sign the trade later, and the command says so. The ledger could prevent that only with a withdrawal of an identity without terms, which it would have to store for every id that a member names, until a gate that it does not know.

**Cost.** `not_pending` takes 30 s, or half of `--timeout-s`.

**Test.** `withdrawal_waits_for_a_confirmation_that_another_process_has_on_its_way`.
