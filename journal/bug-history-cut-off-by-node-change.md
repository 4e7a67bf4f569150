# A change of the nodes cut off the only holders of old blocks

Testers (models) replaced all nodes, or both archives, and found that no current node could obtain the old blocks although the removed nodes still ran.

Members dropped the removed nodes at the first final block of the epoch, which a new node reaches right after its snapshot, and which does not wait for an archive.

The removed nodes of all epochs are now peers of a node while its log has a gap or has no block of the current epoch. Longer connections would have leaked trades, because
a removed node got manifests, and answers to its requests for chunks and blocks. Every message to a node outside the epoch now passes one filter, and that node's
chunks and acknowledgements are dropped. A recent block is served only under its own height, so the filter cannot be passed with a false one.

Cost: each change makes every member dial the former addresses until it has a block of the new epoch. Not covered: a node that is rekeyed onto another machine keeps its name, so the old
process is nobody's peer, and its data directory has to be copied.

Tests: the last two of `epochs::recovery::`, `former_node_obtains_no_later_block_or_snapshot` and `removed_nodes_that_stay_connected_get_no_chunk_or_block`.
