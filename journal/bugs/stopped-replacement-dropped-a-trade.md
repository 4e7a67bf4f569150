# The gateway dropped a trade whose replacements had had no effect

A tester (a model) found this regression of the sequencer's redesign. A trade was pending or settled, and the member sent two replacements in quick succession. The second stopped the first,
and the ledger refused the second. After a restore or a key rotation, the gateway reported the trade as `superseded`, and never sent it again.

**Cause.** Recovery ignored a later replacement only if the ledger had refused it, and the first one was `superseded`.

**Fix.** It also ignores a replacement that never executed and that a further correction follows, because that correction decides. The last replacement still counts if it is `superseded`, since then another process has later terms.

**Test.** `executed_terms_are_sent_again_if_no_replacement_has_had_an_effect`.
