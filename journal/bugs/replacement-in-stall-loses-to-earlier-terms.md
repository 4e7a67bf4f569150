# A replacement that started during a stall lost to the terms that it corrected

A tester (a model) found this regression of [ranking a submission by its call](unsigned-correction-undoes-later-one.md). `submit --replace` started while the chain was stalled and printed `superseded`, and the old terms settled.

**Cause.** A block that was in consensus before the stall became the client's second one, so its lower bound of the chain's time was too low by the whole stall. The client subtracted the age of the call from that bound.

**Fix.** The block that executes a batch is later than its signature, so the bound is then right. If the replacement's rank is below that of its call by this bound, the client ignores the outcome and signs it again with the right rank.
A confirmation cannot be ranked again. It ranks at its signature while the system clock is far ahead of the blocks, as it did in `eb350c3`.

**Rejected.** Waiting for more blocks needs a bound on the old ones, and fallback blocks have old slots too. Trusting the system clock would let a fast one outrank later calls.

**Cost.** One more block for such a replacement.

**Test.** The fault `StaleClock` of `calls_on_one_identity_follow_the_sequential_model` with the mutation `rank-of-stale-clock-stays`, and `confirmation_ranks_at_its_signature_if_the_blocks_may_precede_a_stall`.
