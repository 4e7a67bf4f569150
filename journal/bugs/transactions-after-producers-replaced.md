# No transaction executed once the first producers were gone

Found by a tester (a model). With the producers of the genesis file replaced or down, every `transaction submit` ended as unknown, while
trades settled.

**Cause.** A new reader knows epoch 0. A validator answered `not_producer`, which has no proof and so revealed no epoch, and the reader then
asked only the producers of epoch 0.

**Fix.** The reader fetches the epoch proofs of the node that has checked the transaction. That costs one request per transaction.

**Test.** `a_transaction_executes_after_the_producer_of_the_genesis_file_is_replaced` failed before the fix.
