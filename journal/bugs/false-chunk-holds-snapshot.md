# One false chunk held a snapshot download for ever

**Found** by reading, by a model. A node that has lost a file of its journal joins the remaining entries, and so serves a false index chunk. The requester refuses it, because it does not match the hash chain.

**Cause.** A download restarts once every peer has refused a chunk three times. A false answer was no refusal, so if the chunk had expired on the other peers, the node asked that one peer without end.

**Fix.** The sender of a false index chunk counts as refusing it for the rest of that download. The server does not check its chunks: that would hash each twice, and a faulty peer would skip it.

**Cost.** None.

**Test.** `snapshot_download_restarts_if_one_peer_falsifies_a_chunk_that_the_others_lack`.
