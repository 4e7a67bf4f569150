# A settled trade was reported as `outside_window`

A tester (a model) found it. From 1 h after its gate, a resubmission got a refusal instead of the original result.

**Cause.** The ledger no longer retains the result, and the client reported its answer.

**Fix.** The library looks the trade up in the archives. Without their answer, or if the id was reused, it searches the
signer's proven feed over the delivery window. The first version handled only `outside_window`, and its test showed that a
reused id gives `conflict`, which is now searched too.

A tester (a model) showed that an agent's feed has only a `duplicate` for a trade that the parties settled, so the search now
follows that too. It also read every block between the earliest and the latest delivery, so one mistyped year held all other
trades. Each trade now has its own window, and is resolved as soon as it is decided.

**Cost.** One lookup per such trade, or up to 8 days of the signer's feed. `submit` prints `unknown` if that exceeds its
timeout.

**Open.** Without archives no node has an index of old results. Only the scan shows that a trade has none. Once the validators'
indexes have dropped a result, an agent that never submitted the trade gets `outside_window`, and `withdraw`, which knows no
delivery by which to bound a scan, prints `not_pending`.

**Tests.** `a_result_beyond_its_retention_is_returned_even_if_its_identity_is_reused`,
`late_resubmission_of_an_agent_gets_the_result_of_the_parties` and `scan_skips_the_heights_between_two_delivery_windows`.
`late_first_submission_of_an_agent_gets_the_result_without_archives` is expected to fail.
