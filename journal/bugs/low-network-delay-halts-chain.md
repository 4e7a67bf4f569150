# Too low a network delay could not be corrected

Found by reading, by a model, and reproduced in the simulator. With δ = 50 ms, a transaction became final within 32 s on links of up to 450 ms, for 1, 3 and 7 producers. On links of 1 s
only fallback blocks became final in 200 s, so no transaction could raise δ.

Every timeout came from the ledger alone. The configuration now has `min_network_delay_ms`, with which operators restart the nodes and then apply `set-network-delay`. Safety depends on no timeout.
A narrower range was rejected, because it invalidates stored blocks and no fixed bound suits every network.

Cost: the repair is manual, and restarts every node. Timeouts that adapt by themselves were not tried.

Test: `min_network_delay_lets_a_transaction_repair_a_delay_that_is_far_too_low`, whose first half shows the halt.

A tester (a model) then ran the repair on real processes, and the chain halted again once the field was removed. Handshakes used the delay of the genesis file until the first new block.
A start now adopts that of the restored ledger: `restarted_node_connects_with_the_network_delay_of_its_ledger`.
