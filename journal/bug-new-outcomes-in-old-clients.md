# A client of release 0.1.0 cannot read `withdrawn` or `outside_limits`

Found by reading, by a model. After a lowered price limit, `submit` of that release reported a trade above it as `unknown`, and its `feed`
failed at that block with `Unexpected variant tag: 13`. A later trade within the limit settled.

**Cause.** Its decoder knows the outcomes up to `suspended`.

**Why it stays open.** The outcome is hashed into the block, so no node can translate it for one client, and blocks with both outcomes are
final already. Every status that the old lookup can decode would be false for a withdrawn trade. Giving `suspended` for a lowered limit
would take a documented outcome from all newer clients, because a batch does not say which release signed it. Leaving such a batch out of the block
would lose its other trades. The old client gets an error and never a wrong result, and an upgrade of it reads
the same blocks.

**Tests.** Both in `crates/ledger/tests/ledger/released_clients.rs` are expected failures.
