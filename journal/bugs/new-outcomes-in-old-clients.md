# A client of release 0.1.0 cannot read `withdrawn` or `outside_limits`

Found by reading, by a model. After a lowered price limit, `submit` of that release reported a trade above it as `unknown`, and its `feed`
failed at that block with `Unexpected variant tag: 13`. A later trade within the limit settled.

**Cause.** Its decoder knows the outcomes up to `suspended`.

**Why it stays open.** The outcome is hashed into the block, so no node can translate it for one client, and blocks with both outcomes are
final already. Every status that the old lookup can decode would be false for a withdrawn trade. Giving `suspended` for a lowered limit
would take a documented outcome from all newer clients, because a batch does not say which release signed it. Leaving such a batch out of the block
would lose its other trades. The old client gets an error and never a wrong result, and an upgrade of it reads
the same blocks.

**Cost.** None so far, because no fix was built.

**Tests.** `release_0_1_0_reads_the_refusal_of_a_trade_beyond_a_lowered_limit` and `release_0_1_0_looks_up_a_trade_that_the_other_party_withdrew` are expected failures.
