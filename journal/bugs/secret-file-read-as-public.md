# A node's secret key file was read as its public one

A tester (a model) passed a validator's secret file to `change-nodes --set`, and the error printed its voting key. By reading, the secret file of any other role could even parse, and so reach a transaction or a genesis file.

**Cause.** Both files have the same fields, and an Ed25519 secret key has the length of a public one.

**Fix.** `change-nodes`, `genesis` and `deploy` refuse a node's public key file whose name contains `.secret.json`. A renamed secret file is not recognised: a tag would change a released format.
The error for a malformed secret key, such as one in upper case, quoted it too, also in a node's log. It no longer does.

By reading, a model found that the TOML parser's error quotes the offending line, which for a token or a rewritten key file is the whole secret. The error now has only the line's number and the field.
Passing four kinds of secret file to ten commands showed that the JSON parser likewise quotes a file that is one string, as `jq .signing_key` writes. Such a file is now refused unquoted.

**Cost.** A public key file must not have `.secret.json` in its name. No format changed. A TOML error no longer shows the line or the column.

**Tests.** `secret_key_file_of_a_node_is_neither_proposed_nor_printed`, `malformed_secret_key_is_not_quoted`, `toml_error_gives_the_line_number…` and
`error_does_not_quote_a_file_that_is_only_a_secret_key` failed before the fix.
