# The Rust client found no current node through some live endpoints

A tester (a model) found it. Commands failed although a restarted removed node, a leader or an archive of the genesis file
could name the current nodes.

**Cause.** Epochs were fetched only after certain errors, from nodes in one state, or from a fixed 16 nodes.

**Fix.** After each failed round the client asks every URL of every known epoch, and then those of the epochs that it learns.

**Cost.** While all nodes fail, one more request per node every 2 s.

**Test.** `a_failed_round_finds_the_epoch_through_any_one_node`.
