# A refused trade was signed again in every block

A tester (a model) found it. After a `mismatch` under a shared key and then a suspension, `submit` printed `unknown` on a
healthy chain.

**Cause.** Once a confirmation might have been stored, the client treated each `suspended` or `outside_limits` as ambiguous,
and a repetition cannot decide that.

**Fix.** [A read of the pending terms](rerun-reports-refusal-of-pending-trade.md) decides it. That read also replaces the
rules by which the client inferred a postponed expiry.

**Cost.** One read.

**Test.** `a_suspension_ends_the_repetition_after_an_ambiguous_mismatch`.
