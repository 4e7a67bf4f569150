# A repeated transaction was unknown once its block was pruned

Found by a tester (a model). `transaction submit` waited for its whole timeout, called an applied payment unknown, and sent no later file.

**Cause.** The check before the submission discarded an archive's receipt, and the next step asked only producers.

**Fix.** A receipt from any node is the result. If a producer lacks the block, the client looks the transaction up on the other nodes.

**Cost.** A round of statuses, a block and a lookup, only after a producer's refusal.

**Test.** `a_repetition_gets_the_original_receipt_without_any_producer` failed before the fix.
