# A lagging node could form proofs that nobody accepts

Found by reading, by a model. A node that held over 1,024 unfinalized blocks finalized the oldest with all their headers, and peers refuse such a proof. It keeps that many only with
blocks of about 10 ms and a large `network_delay_ms`. It was not shown on real processes.

**Fix.** The node fetches those blocks with their proofs instead. Validators vote at most 128 heights above what they have published, so a peer has them.

**Cost.** Such a node downloads blocks that it already holds. Up to 1,024 unfinalized blocks, nothing changes.

**Test.** `node_fetches_a_block_whose_own_proof_would_have_too_many_headers` failed before the fix.
