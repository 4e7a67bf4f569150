# Python read old state from removed or cut-off nodes

Testers (models) showed a first read that reached only a cut-off validator, and watchers that followed removed validators or went back and forth between heights.

Without a quorum the client fell back to any provable height, and reads without a proof never raised its height.

The fallback is gone. A status must carry the node's name, and a URL counts once. A watcher synchronizes before each poll. Any other read tries to if its latest block is over 2 s old or its last answer had no proof.

The first version discarded each round's statuses, and a tester (a model) then reached no quorum of 100 TLS validators at 400 kbit/s. Statuses now count across the rounds of one read, which took 6 s at 256 kbit/s (`test_statuses_of_several_rounds_form_a_quorum`).

Cost: a new client without `verified_height`, and any watcher, reads nothing while over f validators are silent. Each synchronization is one request per validator, and in such a stall adds up to 3 s to a read.

Tests: `test_without_a_quorum_only_a_client_with_a_height_reads`, which replaces a test of the fallback, `test_one_validator_behind_every_name_is_no_quorum` and `test_watcher_does_not_return_to_the_state_of_validators_that_are_cut_off`.
