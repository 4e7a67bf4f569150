# A settled trade was reported as `outside_window`

A tester (a model) found it. From 1 h after its gate, a resubmission got a refusal instead of the original result.

**Cause.** The ledger no longer retains the result, and the client reported its answer.

**Fix.** The library looks the trade up in the archives. Without their answer, or if the id was reused, it searches the
signer's proven feed over the delivery window. The first version handled only `outside_window`, and its test showed that a
reused id gives `conflict`, which is now searched too.

**Cost.** One lookup per such trade, or up to 8 days of the signer's feed. `submit` prints `unknown` if that exceeds its
timeout. An agent's feed lacks what the parties settled themselves.

**Test.** `a_result_beyond_its_retention_is_returned_even_if_its_identity_is_reused`.
