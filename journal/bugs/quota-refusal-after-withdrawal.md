# `quota_exceeded` was reported for a confirmation that was pending

A tester (a model) found it. Three processes with one key confirmed a trade, withdrew another and confirmed the first again
in one block. Both confirmations were reported as refused, and the trade later settled.

**Cause.** A pending confirmation has no leaf, so the client took the earlier refusal for its own unless quota had been
released in between. It did not count the signer's own withdrawal as a release.

**Fix.** A withdrawal counts, and the client confirms again.

**Cost.** One more block in that case.

**Test.** `the_refusal_of_another_process_does_not_resolve_a_confirmation_after_a_withdrawal`.
