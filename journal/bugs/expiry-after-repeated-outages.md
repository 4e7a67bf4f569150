# Pending trades expired after repeated or short outages, despite a waiting extension

Found by reading, by a model. A hold was renewed at most four times, and an outage of under 5 s over a gate closure started none.

**Cause.** The limit kept a chain with constant gaps from never expiring anything.

**Fix.** From rules version 3 every outage renews the hold, and the held time advances only past the deliveries that no extension can cover
any more. Empty slots over a gate closure are an outage, however few. The first version missed the closure of an extended gate, which a
tester (a model) showed. Other short gaps are not, or a chain that misses a slot every 10 s would expire nothing for a day.

**Cost.** A chain that never runs for 10 s without an outage reports `expired`, and drops results, up to 24 h late.

**Tests.** `an_extension_keeps_pending_confirmations_after_many_outages_and_after_a_short_one` and
`endless_outages_postpone_expiry_only_while_the_gate_can_be_extended` failed before the fix.
