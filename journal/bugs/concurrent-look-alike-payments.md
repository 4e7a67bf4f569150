# Two concurrent look-alike references credited one payment twice

Found by a tester (a model). Two processes submitted one payment at once, as `BANK71` and `BANK7I`, and both were applied.

**Cause.** Only the API compared the references, and only with the final state.

**Fix.** From rules version 5 the ledger refuses a reference that looks like that of an unreversed payment with the same terms. The exception is a field of the signed row, so the operators approve it, and no longer whoever submits.
An index outside the commitment finds the look-alikes, so the first block of version 5 has nothing to convert.

**Cost.** One index entry per reference. `--allow-similar-reference` belongs to the proposal, so an exception needs new signatures.

**Tests.** `look_alike_of_an_equal_payment_is_refused_in_its_own_block_and_after_one_of_version_4` and `reference_must_be_ascii_and_a_look_alike_needs_the_signed_override`.
