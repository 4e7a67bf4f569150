# A revoked agent's gateway ended settled trades as `unknown`

It was a known issue, which a tester (a model) had found. A party revoked the agent while its gateway was down, and the trades that had been in flight got `unknown`.

**Cause.** The gateway learnt a result by sending the trade again, and the ledger answers a revoked agent with `unauthorised`.

**Fix.** The agent may still read its own feed, which has every result that its batches caused. The gateway reads it from a minute before the submission's first expiry, once for all such submissions, and stores the result with its receipt.
Without a result there, `unauthorised` is true. `unknown` remains for a `duplicate` in the feed, whose original the agent may not fetch.

**Cost.** One page of the feed for each 1,000 blocks since the acceptance. If one of those blocks is declared lost, the submissions stay `accepted`.

**Test.** `an_agent_that_is_revoked_while_it_is_down_reports_the_results_of_its_trades_in_flight`.
