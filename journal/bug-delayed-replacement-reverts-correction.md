# A delayed replacement reverted a later one

It was found by reading, by a model, and a tester (a model) reproduced it. A member interrupted `submit --replace` with a
mistyped price during an outage of its link, and then replaced with the right price. The kernel retransmitted the first
batch, which restored the mistake.

**Cause.** Only one process ordered its own corrections. The ledger applied any unexpired replacement.

**Fix.** Under rules version 3 a replacement with other terms gets `mismatch` if one with a greater `expiry_slot` has
executed. Letting the second run replace again was rejected, because it cannot tell a delayed batch from a newer correction
by another process.

A tester (a model) showed that runs in one stall signed the same expiry. The Rust client now signs a replacement only after its second block.

**Cost.** One entry in the state per confirmation that a replacement stored. A program that signs replacements with different
lifetimes can get `mismatch` for up to their difference.

**Test.** `a_delayed_replacement_does_not_revert_a_later_one`.
