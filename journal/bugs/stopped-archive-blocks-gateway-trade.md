# While one archive was stopped, the gateway never sent a corrected trade again

A tester (a model) found it with a random workload. After refused corrections, every later request for the trade stayed `accepted`.

**Cause.** The lookup of overtaken terms needed every archive to report an absence, and it blocked the identity. Eight of them also blocked the lookups of all withdrawals.

**Fix.** Terms whose result would be retained are looked up on f + 1 validators. No lookup of overtaken terms blocks a submission, and withdrawals have their own lookups.

**Test.** `lookup_of_terms_that_would_be_retained_needs_no_archive`, and the fault `SilentArchives` of `requests_on_one_identity_follow_the_sequential_model`.
