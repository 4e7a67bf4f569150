# A resubmission of a trade that was booked late got `outside_window`

A tester (a model) had the operators book a replacement two days after its delivery, on a chain without archives. Two hours later `submit` reported `outside_window` for it, although it had settled.

The client searched the blocks for the original result only up to 24 h after the delivery, because no gate can be extended further. The operators can book a trade at any later time.

The client now searches the delivery window first, and then all later blocks for the trades that have no result there. One search over both would have been simpler, but it starts at the latest block, so every old result would take longer to find.
The cost is that the refusal of an old trade that never had a result reads that party's results since its delivery, unless two archives answer the lookup.

The test is `late_resubmission_finds_a_trade_that_was_booked_days_after_its_delivery`.
