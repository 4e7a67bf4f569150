# Under an extended gate, a superseded replacement was reported as `mismatch`

A tester (a model) found it. A caller that repeats a `mismatch` would then undo the later correction.

**Cause.** Pending terms whose gate has closed cause a `mismatch` too, and the client told the two cases apart by the regular gate.

**Fix.** It also considers the directory's extensions.

**Cost.** One read of the directory for each check of refused replacements that finds pending terms.

**Test.** `pending_terms_supersede_a_replacement_while_their_gate_is_extended`.
