# A producer with a wrong system clock refused every transaction

Found by a tester (a model). With its clock 30 s ahead, a producer settled trades and answered `expiry_too_late` to every transaction.

**Cause.** It chose the batch's `expiry_slot` by the system clock, and checked it by the corrected one.

**Fix.** The API reads the corrected clock, also for tokens.

**Cost.** None: the API reads a clock that the node already keeps.

**Test.** `the_batch_of_a_transaction_expires_by_the_corrected_clock` failed before the fix.
