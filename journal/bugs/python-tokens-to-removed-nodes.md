# Python sent its token to removed nodes

A tester (a model) listened on a removed validator's port, received an auditor's token in 30 of 30 reads, and read later trades with it.

Every request had a token, including the statuses from which a client learns the epoch. Public routes now get none, nor does a node outside the latest epoch. These requests are therefore charged to the client's address. A client that cannot reach a quorum and still reads or submits uses the latest epoch that any node has proven to it.

Cost: clients behind one address share its budget for the public routes.

Test: `test_no_token_goes_to_a_public_route_or_a_removed_node`.
