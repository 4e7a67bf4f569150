# One node could make Python's receipts invalid

A tester (a model) let a validator add `"node_change": null` to its headers. Python accepted them, and `hinterland verify` refused the receipts.

A null and an absent field have the same hash, and a receipt copied the node's JSON. It now omits null fields, also in epoch proofs. Every other value of a proof has only one accepted form.

Cost: none: a null field has the hash of an absent one, so the receipt proves the same.

Test: `test_receipt_omits_the_null_fields_that_a_node_adds`.
