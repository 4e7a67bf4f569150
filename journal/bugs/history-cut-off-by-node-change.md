# A change of the nodes cut off the only holders of old blocks

Testers (models) replaced all nodes, or both archives, and found that no current node could obtain the old blocks although the removed nodes still ran.

Members dropped the removed nodes at the first final block of the epoch, which a new node reaches right after its snapshot, and which does not wait for an archive.

The removed nodes of all epochs are now peers of a node while its log has a gap or has no block of the current epoch. Longer connections would have leaked trades, because
a removed node got manifests, and answers to its requests for chunks and blocks. Every message to a node outside the epoch now passes one filter, and that node's
chunks and acknowledgements are dropped. A recent block is served only under its own height, so the filter cannot be passed with a false one.

A node that is rekeyed onto another machine keeps its name, so at first the old process was nobody's peer. No block was lost, because `status` failed, but moving every node
or both archives needed a copy of the data by hand. The members now link to the previous machine under an alias with an index above 9,999. No epoch can list that, so the same filter applies.

Cost: each change makes every member dial the former addresses until it has a block of the new epoch.

Tests: the last three of `epochs::recovery::`, `previous_machine_of_a_moved_node…`, `former_node_obtains_no_later_block_or_snapshot` and `removed_nodes_that_stay_connected_get_no_chunk_or_block`.
