# After a restart, a refused replacement blocked the withdrawal

A tester (a model) found it. The gateway restarted, a `PUT` was refused, and the `DELETE` waited 31 s, in which the trade settled.

**Cause.** A refusal is held until the previous process's batches have expired, and a held submission blocked its whole identity.

**Fix.** A correction passes every earlier confirmation or replacement, whose batches have a lower first expiry and cannot undo it. A withdrawal also passes a held withdrawal. Other terms do not, because its old batch could withdraw them.

**Test.** `requests_on_one_identity_follow_the_sequential_model` with the mutations `gateway-correction-waits-for-earlier-terms` and `gateway-withdrawal-waits-for-held-one`.
