# A restored quorum waited for a lengthened attempt

**Found** by a tester (a model). After a needed validator's disk had blocked for two minutes, the next block took 11.6 s. Another tester showed 11.9 s
after a needed validator had caught up.

**Cause.** A validator that could not vote still sent timeouts, so attempts kept failing and growing, and no `Resume` followed its return.

**Fix.** While it cannot vote, a validator does not time out of an odd attempt. If the quorum needs it, the attempts stop there, and a short one
follows its return.

**What failed or was rejected.** Sending `Resume` when a certificate forms late would, on a slow network, skip the very attempt that is about to
succeed. It was not built.

**Cost.** None measured. Timeouts affect only liveness.

**Test.** `finality_resumes_within_5_s_after_a_needed_disk_was_blocked` fails without the fix.
