# A payment of release 0.1.0 was credited twice, or blocked all others

Found by a tester (a model). With one validator not upgraded, `BANK-7` was applied after `Bank-7`. On a pruned chain with one archive, every
payment failed until a producer had backfilled.

**Cause.** The state has only the hash of such a reference, so each node compared new ones with its stored blocks. The client took one
validator's word, and a producer without the block either skipped its check or failed.

**Fix.** A stricter check in the API would not bind a Byzantine producer, so the ledger decides. The first block of rules version 3 marks
each earlier payment. Every node sends the producers the marked references that it can read, and they submit them in `reveal_references`,
which needs no signature because each text must match its hash. No block holds a payment while one is marked.

**Cost.** After the upgrade, payments wait for one round per 250 old ones. A duplicate gets the outcome `duplicate_reference` with a
receipt, instead of status 400. If no node has a block, the operators supply its references from their records.

Restoring status 400 was rejected. `53f6384` gave it only for spellings that the ledger missed, and the outcome for all others, so every program
already handles the outcome. A 400 is one node's unproven word, and the state would need a further permanent record to tell which payments are of 0.1.0.

**Tests.** `no_block_has_a_payment_while_a_reference_of_version_1_is_unknown` failed before the fix.
`chain_and_files_of_release_0_1_0_continue_to_work` covers the nodes. `a_producer_reveals_a_reference_that_only_a_peer_can_read` fails
without the relay.
