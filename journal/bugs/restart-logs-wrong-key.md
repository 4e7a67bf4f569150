# Every restart of a validator made its peers warn of a wrong key

Found by a tester (a model). The peers logged `handshake failed` with `AccessDenied`.

**Cause.** A starting validator has no peers at first, and refused their keys with a TLS alert.

**Fix.** It closes those connections before the handshake, which the dialler treats as an outage.

**Cost.** While a node has no peers, it also closes the connection of a dialler whose key is really wrong, so that warning comes later.

**Test.** `starting_node_closes_connections_without_a_tls_alert` failed before the fix.
