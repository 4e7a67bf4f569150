# A node that was rekeyed onto another machine kept its retired keys

A tester (a model) moved a validator to a new machine with new keys. The old process kept its `voting_key`, and logged no error.

Keys were erased only if a `.next` file replaced them, or if the latest change removed the node. So a failed erasure was also forgotten at the next change.

At each start and each change, a node now erases every signing key that an earlier epoch lists and the current one does not. It costs nothing.

A quorum of retired keys that were copied can still deceive whoever has only the genesis file.

Test: `node_that_was_rekeyed_elsewhere_or_removed_in_any_epoch_erases_its_signing_keys`.
