# The expiry of positions stalled a large chain for 9 s

Found by a tester (a model), with 9,999 members that had 200 recent trades each. It recurs every quarter-hour on a chain that is over a week old.

**Cause.** The first block of a quarter-hour merged all recent changes of every account that had an expired position: 2 million changes, on one thread. The fallback block had the same work.

**Fix.** From rules version 5 each block has a budget for such merges, and another for accounts that reach 256 changes together. Under every version, the work of the merges decides whether a block uses threads. See [bounded work](../ledger/bounded-work.md).

**Cost.** With 10,000 busy members an expired position stays up to 90 s longer, and an account's proof can have more than 255 recent changes.

**Tests.** `positions_of_many_accounts_expire_over_several_blocks` and `accounts_that_become_full_together_are_merged_over_several_blocks`.
