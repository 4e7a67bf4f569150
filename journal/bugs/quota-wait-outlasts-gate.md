# A submission that waited for quota got no result when its gate closed

A tester (a model) found it. A gateway's submission behind an older one was still `accepted` 78 s after its gate.

**Cause.** Without progress the client probes only with the oldest waiting submission, and nothing looked at the gates.

**Fix.** Once the regular gate of a waiting delivery has closed, the client retries one of its trades every 5 s. After `outside_window` it retries all trades up to that delivery.
It does not read the extensions from the directory, whose copy can be old, and it does not retry all trades blindly, which would repeat a whole backlog for as long as a gate is extended.

**Cost.** During an extension, one confirmation per waiting delivery and one pass over the waiting submissions every 5 s.

**Test.** `submissions_behind_an_older_one_get_outside_window_when_their_gate_closes`.
