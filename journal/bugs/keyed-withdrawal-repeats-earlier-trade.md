# `DELETE` answered `withdrawn` from an earlier trade

A tester (a model) found it. A member reused an id on purpose, and derived its `Idempotency-Key` from the id. The second trade's withdrawal returned the first one's submission, and the trade settled.

**Cause.** A keyed withdrawal repeated an earlier one whatever its terms, because the terms of a `DELETE` can change between attempts.

**Fix.** Other terms count as a repetition only while the earlier withdrawal is open, or its result would be retained, so that the id cannot be another trade's. A refused one also counts for an hour, since its past delivery may be mistyped.
The tester proposed to look for a later confirmation. That misses one from another process, and would let a late repetition withdraw terms that followed a `not_pending`.

**Test.** `a_key_repeats_a_withdrawal_of_other_terms_only_for_the_same_trade`.
