# After a restart with a full quota, the gateway sent earlier terms over later ones

A tester (a model) found this regression of the sequencer's redesign with random faults. A `PUT` and a later `POST` with other terms were open at a restart. The later terms became pending, and 36 s afterwards the earlier ones replaced them. Both read `pending`.

**Cause.** A refusal after a restart is held until the previous process's batches have expired, and then the terms are sent again. A plain confirmation overtakes nothing, but it does pass terms that wait for quota.

**Fix.** Held terms that got `quota_exceeded`, and that later terms follow, are only looked up.

**Test.** `held_terms_without_quota_are_not_sent_after_later_ones`. The exhaustive test has one fault per sequence, and this needs two.
