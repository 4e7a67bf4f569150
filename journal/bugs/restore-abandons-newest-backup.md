# A restore in the manual's order abandoned the newest backup

Found by a tester (a model). An archive with the newest backup started first, then the validators, and 0.8 s later the leader and the producer. In 3 of 4 runs at a delay of 100 ms a settled trade of that backup was gone, and the archive exited.

**Cause.** The manual's order was wrong. A starting validator has no peers during its wait for epoch proofs, so the archive's head start gave it nothing. The near nodes then recovered
among themselves before the archive had redialled the leader.

**Fix.** The leaders and producers start second, and the validators only once those show the backup's height. Every recovery certificate comes from one of them and carries its highest certificate, so no race remains.
The tester's script lost nothing in 5 of 5 runs in that order.

No change of the nodes can make another order safe. To the validators, a restore whose newest backup is slow to connect equals a restart with that node down, in which P5 requires them to continue.
A wait in a starting leader would only move the race, and delay every restart.

**Cost.** A restore has one more step, and a host with several roles is started in parts.

**Test.** `restore_in_the_order_of_the_manual…` follows the steps. It passes on the earlier code too, because only the manual changed.
