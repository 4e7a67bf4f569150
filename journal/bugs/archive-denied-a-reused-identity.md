# An archive briefly denied a settled trade whose identity was reused

**Found** by a tester (a model), who polled an archive while new trades reused old identities. For about half of them it answered 404 `unknown_trade` in between.

**Cause.** A block's entries enter the trade index before the block is durable and published. The index returns only an identity's latest entry, and the published view discarded that as too new.

**Fix.** A lookup that meets such an entry waits for its block and answers at that height.

**Cost.** That lookup waits for one sync, or gets 503 `height_not_reached` after 2 s.

**Test.** `reused_identity::lookup_does_not_deny_a_trade_while_the_block_that_reuses_its_identity_is_stored`.
