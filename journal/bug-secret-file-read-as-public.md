# A node's secret key file was read as its public one

A tester (a model) passed a validator's secret file to `change-nodes --set`, and the error printed its voting key. By reading, the secret file of any other role could even parse, and so reach a transaction or a genesis file.

**Cause.** Both files have the same fields, and an Ed25519 secret key has the length of a public one.

**Fix.** `change-nodes`, `genesis` and `deploy` refuse a node's public key file whose name contains `.secret.json`. A renamed secret file is not recognised: a tag would change a released format.
The error for a malformed secret key, such as one in upper case, quoted it too, also in a node's log. It no longer does.

**Cost.** A public key file must not have `.secret.json` in its name. No format changed.

**Tests.** `secret_key_file_of_a_node_is_neither_proposed_nor_printed` and `malformed_secret_key_is_not_quoted` failed before the fix.
