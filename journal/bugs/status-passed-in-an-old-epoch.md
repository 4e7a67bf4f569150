# `status` checked the nodes of an old epoch

**Found** by a tester (a model). After 900 changes of the nodes, `status` printed epoch 320, omitted a current validator that was down, and exited 0.

**Cause.** It fetched epoch proofs for 2 s, and took the epoch that it had reached for the current one. `devnet change` did the same.

**Fix.** Both continue for as long as proofs arrive. `/v1/status` has the node's epoch, and `status` fails while a node knows a later one than it has verified.

**Cost.** While an endpoint does not answer, the first poll on a chain with changes takes 2 s longer.

**Test.** `status::status_fails_without_the_proof_of_the_epoch_that_the_nodes_are_in`.
