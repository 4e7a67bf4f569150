# Idle Python clients kept the process's last descriptors

A tester (a model) found the exhaustion with 1,000 Rust clients. A Python client keeps up to 20 connections, and expires them only during its own next request, so the other clients could never connect.

A connection that fails for lack of descriptors now closes the idle connections of all clients of the process, and the usual retry succeeds.

Cost: after such a failure, the other clients of the process must connect again.

The [binding of the Rust client](../clients/python-binding.md) replaced this. It [limits idle connections](many-clients-exhaust-descriptors.md) in advance, but the runtime of each client holds four descriptors.
With a limit of 128, a tester (a model) could connect 24 clients, where the earlier client had no bound.

Tests: `share_low_descriptor_limit`, and `test_idle_clients_leave_descriptors_for_further_clients`, which is expected to fail.
