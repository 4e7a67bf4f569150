# Removed and keyless nodes reported `active`

Testers (models) read frozen balances from removed nodes. They also removed a stopped validator and added it again with its keys: it erased them while it caught up,
and after a restart counted as available without voting.

A node's state did not depend on its membership or its keys, and the erasure could not know of the later epoch.

A removed node, and a member without its keys, is now `syncing`, also after a restart. A node that returns with the keys that it still has in memory writes them back. One that restarts in
between has lost them, and reports that. Rules version 3 refuses such a change.

Cost: a removed node answers no reads, not even of old blocks.

Tests: `removed_nodes_are_syncing_before_and_after_a_restart`, `member_without_its_keys_is_syncing_and_refuses_batches` and
`validator_that_catches_up_past_its_removal_and_return_keeps_its_keys`.
