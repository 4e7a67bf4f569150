# A settled trade was reported as `outside_window`

A tester (a model) found it. From 1 h after its gate, a resubmission got a refusal instead of the original result.

**Cause.** The ledger no longer retains the result, and the client reported its answer.

**Fix.** Both libraries look the trade up in the archives. Without their answer, or if the id was reused, they ask the nodes to search the
delivery window of one party's stored results (`POST /v1/results/search`). A result has a proof. Its absence needs f + 1 validators or all of
at least two archives. Without archives, `find_trade`, and so `trade` and `withdraw`, search the whole chain in the same way, and fail if that times out.

| Attempt | Why it was not enough |
|---|---|
| Searching only after `outside_window` | A reused id gives `conflict` |
| Reading the signer's feed over the delivery window | An agent's feed lacks a trade that the parties settled. `withdraw` knows no delivery. A trade without a result took up to 1.4 million blocks of 1.2 kB |
| One window for all trades of a file | One mistyped year held the others |
| Searching one party's results for the latest trade | Only the party that withdraws has that result, so a lookup returned an earlier trade |
| Resolving the trades of a search together | One absence that needed a stopped archive held the settled trades |
| Time slices, so that searches take turns | They cancelled every page on a slow link |
| Asking further nodes after a fixed time, or running several searches at once | At 256 kbit/s the copies left 2,500 of 3,000 rows without a result |
| Keeping expired index entries on a chain without archives (not built) | Existing chains have dropped them, and every validator's memory would grow with the chain |

Testers (models) showed all but the last.

**Cost.** The clients need upgraded nodes for this. On a chain without archives that is over 1 h old, the lookup of an unknown trade makes f + 1
validators read both parties' entries in their member indexes. As for every scan, that counts against the member's disk reads and its two scans, and runs at a low
priority in pages of 100 ms. It is not charged to the CPU budget, which would make a search delay the member's batches. With 300,000 trades and four validators on two cores,
one such `trade` took 0.36 s instead of 0.02 s. A long chain therefore needs archives, or a
longer timeout, to answer `unknown`. A search covers 500 trades, so a late file's cost grows with its rows times the member's results. If the
validators have pruned the window and an archive is down, only a party that uses the Rust library can establish an absence, from its feed.

A reviewing tester (a model) noted that a page failed if any of its first 16 blocks was pruned, even with the match above it. That window now shrinks
until it can be read (`search_finds_a_result_just_above_a_missing_block`).

**Tests.** `late_first_submission_of_an_agent_gets_the_result_without_archives`, `…_of_a_reused_identity`,
`lookup_without_archives_finds_a_result_that_the_validators_have_dropped`, `trade_is_not_unknown_on_the_search_of_one_validator`,
`absence_that_cannot_be_confirmed_delays_no_result_of_the_same_search`, `search_downloads_its_results_from_one_node_over_a_slow_link` and
`search_finds_the_final_results_in_the_log_and_in_the_member_index`.
