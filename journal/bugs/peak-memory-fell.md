# A test of peak memory failed because the peak fell

`submissions_that_wait_for_one_block_do_not_hold_their_receipts_at_once` failed once with an overflow in a subtraction: the second reading of `VmHWM` was below the first.

**Cause.** Linux reports the greater of a stored peak and the current resident size. It stores the peak only at some unmappings, and counts the size approximately per processor, so the reported value can fall.

**Fix.** A fall counts as no growth. The limit of 64 MiB is unchanged.
