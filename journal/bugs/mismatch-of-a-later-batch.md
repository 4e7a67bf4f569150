# A later batch's `mismatch` resolved another process's submission

A tester (a model) found it in Python. Under a shared key, one block executed a replacement, a second one with other terms, and a
confirmation of the first terms. The first replacement reported the third batch's `mismatch`, which means that it changed nothing.
A new test showed more in Rust: if a fourth batch restored the first terms, the client reported `mismatch` for a trade that settled.

**Cause.** A leaf does not name its batch, and a pending confirmation has no leaf.

**Fix.** In a block with another process's batch, Rust now looks up the pending terms before it reports `mismatch`, as Python did.
Python reports `superseded` for a replacement in whose place the signer has other terms pending, which is true whether or not it executed
first. So does `submit`. In Rust, `Resolution::is_superseded` tells it: a further variant would break every exhaustive `match`.
Confirming again was rejected, because it would undo the later correction.

**Cost.** Such a `mismatch` takes a lookup and a round of statuses.

**Tests.** `the_mismatch_of_a_later_batch_does_not_resolve_pending_terms`, `replacement_that_a_later_one_overtakes_is_superseded` and `test_replacement_that_a_later_one_overtakes_is_superseded`.
