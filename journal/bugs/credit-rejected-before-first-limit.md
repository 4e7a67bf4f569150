# A trade before the first credit limits was rejected for good

Found by reading, by a model. A consortium's genesis file omits the limits, so until the operators submitted them, a trade within the
manifest's limit got the final result `credit_rejected`.

**Cause.** The ledger could not tell an omitted limit from a limit of 0.

**Fix.** Rules version 3 marks each participant of such a file until its limit is set. A trade that it cannot pay gets `suspended`, which is
not final. A new outcome would be clearer, but released clients could not read their feeds past it. `genesis` and `deploy` now write a
proposal for a limit of 0 too. A chain that has executed any transaction before the upgrade gets no marks, because its limits of 0 may be
intended.

**Cost.** It needs rules version 3, and the operators must also sign the limits of 0. `suspended` has one more meaning.

**Test.** `a_trade_before_the_first_credit_limit_of_its_payer_settles_afterwards` failed before the fix.
