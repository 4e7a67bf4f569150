# Python found no current node through restarted removed nodes

A tester (a model) replaced every genesis node and restarted the old ones. They still served the epoch proofs, but the client asked only nodes in the state `syncing`.

`EpochFinder` now asks every URL of every known epoch, whatever its role and state, until none has a later proof. It runs in the background after a failed synchronization or over f failed requests, at most every 2 s.

Cost: while reads fail, each search sends at least one request to every known URL.

Test: `test_one_live_url_of_any_role_leads_to_the_current_nodes`.
