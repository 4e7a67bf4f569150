# A rerun reported a refusal for terms that were pending

A tester (a model) found it. After a suspension or a lower limit, a second `submit` printed `suspended` or `outside_limits`.
The first confirmation still bound the member, and later settled.

**Cause.** The ledger gives these refusals, and `outside_window`, before it looks at the pending confirmation.

**Fix.** The library holds such a refusal and asks f + 1 validators for the pending terms. If they are its own, the
submission is pending. Otherwise it reports the refusal once its feed has passed the height of their answers, so that no
result in between is missed.

A tester (a model) showed that the first version never saw the later result. Such a refusal now makes the feed ask for all results.

**Cost.** These refusals take two more reads, and wait during a stall. An agent's are unaffected.

**Test.** `pending_terms_stay_pending_in_a_suspension`.
