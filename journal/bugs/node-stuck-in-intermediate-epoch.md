# An emptied node stayed in an intermediate epoch

Two testers (models) emptied a node after all nodes had been replaced twice. Although its genesis file had a current address, it stayed `recovering` in epoch 1.

It fetched one proof at a time, from the addresses of its own epoch, so the first proof replaced the only live address with dead ones.

A node now cycles through the addresses of the genesis file and of every epoch, and asks one that answers until it has no later proof. So does a start that has lost the file `epochs`.

Cost: a round of polls takes 100 ms longer for each former address.

Test: `one_current_address_in_the_genesis_file_leads_through_epochs_whose_nodes_are_gone`.
