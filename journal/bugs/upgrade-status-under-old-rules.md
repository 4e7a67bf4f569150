# `upgrade status` passed while the chain ran under the old rules

Found by a tester (a model). After an upgrade, the hosts installed the new binary and the network was restored from a backup that preceded the release. The chain continued under the earlier rules, and `upgrade status` exited 0.

**Cause.** The command compared only the release of each running binary. Before a chain's first release, a binary also executes earlier rules.

**Fix.** `GET /v1/change` has the rules version of the node's latest final block, and the command requires that of the release. It thereby also waits for the first final block after an activation, before which the new binary must not be installed.

**Options.** Requiring the release in the epoch's proof would fail on every new chain and after a common restart, which reach the latest rules without one. The command cannot derive the version from its own constants, because the nodes may run another release than it does.

**Cost.** One field in the response.

**Test.** `status_fails_while_the_new_binary_runs_a_chain_that_was_restored_to_before_its_release`.
