# Rotating back to an earlier key revived its tokens

The manual admitted it, and a tester (a model) showed it. Adding a removed auditor or operator with its old key had the same effect.

**Cause.** The ledger knew only the current keys.

**Fix.** From rules version 3 each retired key leaves a permanent record and gets `key_in_use`. So does every key of the genesis file.
`a_participant_cannot_return_to_a_retired_key_from_version_3` and `a_removed_auditor_returns_only_with_a_new_key` failed before the fix.

**Cost.** The state grows by one permanent record per retired key, and it needs rules version 3.

**What stays open.** Three cases need facts that no state holds, and a rule cannot read old blocks, which a snapshot lacks. A key that was
both added and replaced before version 3 left only the id of its transaction. To be sure of all such keys, rotations would have to wait until every old
transaction is revealed, as payments do, and a stolen key would stay valid meanwhile. Only a quorum of operators can set such a key again. A rotation under release 0.1.0 left the agents and confirmations, and nothing says
which key authorised an agent: revoking all at the upgrade would stop genuine trading. A long token of that release has, on its last day,
[the same bytes](../clients/token-lifetime.md) as a new one. One more rotation ends the last two. Each has an expected failure in
`crates/ledger/tests/ledger/retired_keys.rs`.
