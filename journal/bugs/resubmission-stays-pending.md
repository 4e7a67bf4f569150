# A resubmission stayed `pending` for ever after other terms had settled

A tester (a model) found it by hiding validators from a client while it checked a refusal. The same tester found the opposite error: a rerun of a settled row printed `conflict` if the next trade with its id settled in the same block.

**Cause.** While the client asks whether refused terms are pending, it cannot tell what a final result with other terms means for them. It ignored such a result in a later block, and then applied the outdated answer. In the same block it took the result for a conflict, without a search for the original.

**Fix.** The tracker keeps that result until the check ends. Terms that were pending get `conflict`. Others get the search for their original result, as after the ledger's own `conflict`.

**Cost.** In that case a `conflict` waits for the check.

**Test.** `calls_on_one_identity_follow_the_sequential_model` with the mutation `refusal-forgets-final-result`, and `old_terms_get_a_search_if_the_next_trade_settles_in_the_block_that_refuses_them`.
