# A rotated key's refused replacement made the new key's equal terms a `mismatch`

A tester (a model) found this in the rule that lets a refused replacement outrank its signer's earlier batches. The old key signed a replacement with a lifetime of 58 s, which got `mismatch`. After the rotation,
the new key's confirmation of the other party's exact terms got `mismatch` for 30 s.

**Cause.** The refusal's expiry is stored under the pending submitter, so it did not show whose key had signed it.

**Fix.** It counts only while the identity's refused terms have the signer's current key, and the new key's next refusal resets it.

**Test.** `rotation_voids_a_refused_replacement`.
