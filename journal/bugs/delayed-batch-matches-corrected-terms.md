# A delayed batch settled terms that its member had corrected

Found by a tester (a model). The seller had 50.00 pending. The buyer's `submit --replace` at 50.00 was delayed, and its later `--replace` at 60.00 from another process got `mismatch`. The delayed batch then settled at 50.00.

**Cause.** Only a replacement that became pending recorded its first expiry, and a match consulted none.

**Fix.** From rules version 5, a replacement that gets `mismatch` against the other party records its first expiry too. Its signer's batches with a lower one get `mismatch`, and do not overwrite the refused terms in the open item.
No client could fix it, because the first batch may already be signed and sent.

**A new bug of the fix.** A client that has seen only blocks from before a stall gives a confirmation too low a first expiry, so it got `mismatch` after an earlier call's refused replacement.
The client core's sequential model found that. The client now repeats such a confirmation with the first expiry of its call, as it does a replacement.

**Cost.** One more record for such an identity, in a field that was zero. A match reads the filter of the corrections once more, at a word that it has already loaded.

**Tests.** `delayed_batch_does_not_match_after_a_later_replacement_got_mismatch` shows both versions, and the model in `model.rs` has the rule.
