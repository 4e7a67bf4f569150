# One node slowed Python's feed to five blocks per second

A tester (a model) let a validator answer each page after 180 ms with one valid block. That is within the hedge delay, so the node stayed preferred.

A page of under 100 blocks that ends below the verified height now sends the next request to another node. Honest pages with many results also cause that, at the cost of a connection.

A tester (a model) showed that a follower still fell behind by 16 minutes per hour, because only that node's pages raised its verified height. A short page now also counts if the latest verified block is over 2 s old.

Tests: `test_node_that_sends_one_block_per_page_does_not_stay_preferred` and `test_node_that_serves_only_old_blocks_does_not_hold_a_followed_feed`.
