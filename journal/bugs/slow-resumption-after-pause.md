# A quorum waited 11 s after a paused validator had caught up

Found by a tester (a model), on real processes. A validator that the quorum needed caught up for 100 s without a restart, and the next block was final 11.3 s later.

**Cause.** A validator that cannot vote stays in an odd attempt, so that attempts do not grow. That rule covered only the catch-up after a start.

**Fix.** It also applies while the validator lacks a final block. The others can still end the attempt if they are a quorum.

**Cost.** While it lacks a final block, such a validator does not help to end an odd attempt until it has seen a timeout for it.

**Test.** `block_is_final_within_5_s_of_the_long_catch_up_of_a_paused_validator` fails without the fix.
