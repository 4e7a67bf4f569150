# Two Python replacements in one stall had no order

A tester (a model) showed with the `submit` command that a delayed replacement reverts its correction if both were signed in one stall. Python shared the cause: `expiry_slot`, by which the ledger orders them, counted from the same last block.

A replacement now synchronizes the height, and is signed only once a later block is final. That needs no clock, and costs one block.

Test: `test_replacement_is_not_signed_during_a_stall`.
