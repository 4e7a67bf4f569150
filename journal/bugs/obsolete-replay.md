# The replay of a final block kept a validator from voting for trades

**Found** by a tester (a model). After a large file and one crash, single trades waited 30 to 53 s.

**Cause.** Uncertified blocks replay one at a time, and a slow validator was still replaying a large block that it had since applied from its write
set.

**Fix.** A block passes a running replay of a lower height that is over twice its size. It therefore waits only for obsolete replays of about its own
size, and the sizes of all running ones at least halve from one to the next.

**What failed or was rejected.** Ignoring every obsolete replay would start one more thread per block on a validator that is already too slow. The
first two versions of the test passed without the fix, because the validator was still busy with a small block while the large ones passed.

**Cost.** At most twice the memory and work for uncertified blocks. The obsolete replay is not cancelled, and uses its thread to the end.

**Test.** `replay_of_a_large_final_block_delays_no_later_trade` fails without the fix.
