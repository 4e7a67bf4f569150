# `audit replay --checkpoint` called an altered export valid

**Found** by a tester (a model). With one flipped bit below the checkpoint, a full replay exited 1 and a continued one 0.

**Cause.** A continued replay read only the lengths of the earlier records.

**Fix.** It checks their links and signatures, and stores their digest in `verified-prefix.json` beside the checkpoint. The next run checks only the
records that a matching digest does not cover. A checkpoint without the file, or another export of the same chain, is checked in full once.

**What failed or was rejected.** A digest alone would refuse a second export of the chain, whose proofs can differ.

**Cost.** Every continued replay reads and hashes the whole export, and verifies the certificates of the previous run's blocks once more.

**Test.** `replay_with_a_checkpoint_refuses_an_altered_earlier_record` fails without the fix.
