# A faulty producer could build under the old rules after an upgrade

Found by reading, by a model. Until the first honest block, validators voted for a block of the parent's rules version, with every defect of
that version.

**Cause.** Replay must accept such a block, because it may have been certified before the upgrade.

**Fix.** Replay reports the version, and a validator casts no first vote for a regular block with old rules. The block stays valid, so it is
no evidence, and becomes final if it has a certificate. An empty fallback block is exempt. The rule only withholds votes, which the
specification already allows at any time.

**Cost.** Such a block is replaced only as a missing one is, by a fallback block.

**Tests.** `new_block_under_old_rules_is_not_certified` and `block_that_was_certified_before_an_upgrade_becomes_final`. The first fails without the rule.
