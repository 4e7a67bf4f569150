# After a burst from 1,000 participants the chain finalized one block in 11 s

**Found** by a tester (a model), together with [the exhausted descriptors](many-clients-exhaust-descriptors.md). With 1,000 participants and 100
validators on 32 cores, two bursts of 100,000 trades left up to 45% without a result, in 13 of 15 runs.

**Cause.** While the backlog limit held back every signer, a producer searched all of their queues twice after each event, for 0.56 ms. That
saturated its protocol thread, so its blocks were late, the backlog stayed full, and the state sustained itself.

**Fix.** After a search that finds nothing, the next one waits until a batch leaves the pool, a limit changes, an eligible signer submits, or 50 ms
pass. Nothing else can make a signer eligible, so the order and the times of the batches are unchanged.

**Attempts that failed.** Closing idle connections, and a larger cache for the feeds, each removed another cause but not this one. A lag
tolerance of 16 s for feeds changed nothing.

**Cost.** None measured.

**Test.** `full_backlog_is_not_scanned_after_each_event_and_delays_no_eligible_batch`.
