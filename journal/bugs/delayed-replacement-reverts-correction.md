# A delayed replacement reverted a later one

It was found by reading, by a model, and a tester (a model) reproduced it. A member interrupted `submit --replace` with a
mistyped price during an outage of its link, and then replaced with the right price. The kernel retransmitted the first
batch, which restored the mistake.

**Cause.** Only one process ordered its own corrections. The ledger applied any unexpired replacement.

**Fix.** Under rules version 3 a replacement with other terms gets `mismatch` if one with a greater `expiry_slot` has
executed. Letting the second run replace again was rejected, because it cannot tell a delayed batch from a newer correction
by another process.

A tester (a model) showed that runs in one stall signed the same expiry. The Rust client now signs a replacement only after its second block.

Another tester (a model) suspected, and a test showed, that a new client whose first node lagged by a second signed an earlier expiry than a replacement that had
already executed, and was refused. The Rust client now reads the current height before its first replacement, as Python does before each.

**Cost.** That read delays a client's first replacement, by at most 2.5 s. If it times out, a lagging node can still cause that refusal. One entry in the state per confirmation that a replacement stored. A program that signs replacements with different
lifetimes can get `mismatch` for up to their difference.

**Tests.** `a_delayed_replacement_does_not_revert_a_later_one`, and `replacement_of_a_client_that_starts_from_a_lagging_node_follows_an_earlier_one`, which failed in two of
three runs without its fix.
