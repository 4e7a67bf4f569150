# A signature under a replaced key voided a proposal

Found by a tester (a model). Three operators signed, one replaced its key, and the proposal was refused although two signatures sufficed.

**Cause.** Nodes dropped signatures by name, and `submit` kept the first signature of each name when it merged copies.

**Fix.** `submit` keeps every distinct signature, and a node drops those that do not verify. It verifies the others twice.

**Cost.** A node verifies the valid signatures of such a proposal twice.

**Test.** `a_signature_under_a_replaced_key_does_not_void_the_valid_ones` failed before the fix.
