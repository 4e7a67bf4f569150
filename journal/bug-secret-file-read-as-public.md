# A node's secret key file was read as its public one

A tester (a model) passed a validator's secret file to `change-nodes --set`, and the error printed its voting key. By reading, the secret file of any other role could even parse, and so reach a transaction or a genesis file.

**Cause.** Both files have the same fields, and an Ed25519 secret key has the length of a public one.

**Fix.** `change-nodes`, `genesis` and `deploy` refuse a node's public key file whose name contains `.secret.json`. A renamed secret file is not recognised: a tag would change a released format.

**Test.** `secret_key_file_of_a_node_is_neither_proposed_nor_printed` failed before the fix.
