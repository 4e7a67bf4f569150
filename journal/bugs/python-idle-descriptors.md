# Idle Python clients kept the process's last descriptors

A tester (a model) found the exhaustion with 1,000 Rust clients. A Python client keeps up to 20 connections, and expires them only during its own next request, so the other clients could never connect.

A connection that fails for lack of descriptors now closes the idle connections of all clients of the process, and the usual retry succeeds.

Cost: after such a failure, the other clients of the process must connect again.

Test: `test_idle_clients_release_their_descriptors_when_the_process_has_none`.
