# A stall without a named cause had no alert for 90 s

**Found** by a tester (a model), with Prometheus and two mute validators of four. With all leaders and producers down, `NoProducer` was late too.

**Cause.** No rule read the problem `chain_stalled`, and the manual's job scraped validators only every 15 s.

**Fix.** `ChainStalled` fires on that problem, and the job scrapes every node each second.

**Cost.** 15 times as many samples of each validator.

**Test.** `a diagnosed stall raises its alert at once` in `monitoring/alerts.test.yml`.
