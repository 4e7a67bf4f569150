# Python accepted two different ends of one epoch

Reading, by a model, found it, and a tester (a model) showed it with receipts from before and after a restore. A proof of a known epoch was verified but not compared with the stored one.

`Chain` now keeps each epoch's last block, and refuses any other block that is at or above it or that also ends the epoch. A block of another branch below that height still verifies: an offline check has no headers that link it to the end.

Cost: `Chain` keeps one block per epoch in memory, and compares each proof of an ended epoch with it.

Test: `test_block_that_contradicts_the_known_end_of_its_epoch_is_refused`.
