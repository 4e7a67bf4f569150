# Design decisions

Each file has one decision: the problem, the options with their numbers, and what failed.

| Area | Entries |
|---|---|
| Protocol | [The consensus protocol, and the baseline](consensus.md)<br>[Stall blocks: keeping the term against faulty producers](stall-blocks.md)<br>[Three delays, and attempts without a leader](attempts.md)<br>[Changing the set of nodes](epochs.md)<br>[Detecting dead peer connections](dead-connections.md)<br>[Naming the cause of a stall](diagnosis.md)<br>[The peer transport: TCP or QUIC](transport.md) |
| Speed | [Streams, relays and flow control](flow-control.md)<br>[Taking trades off the path from sealing to voting](data-path.md)<br>[From sealing to finality: the work of each round](voting-path.md)<br>[Overload: the block size limit and the order of a full block](overload.md)<br>[Isolating bursts](bursts.md)<br>[The cost of a trade](trade-path.md)<br>[The cost of signatures](signatures.md)<br>[When a client flushes its batches](client-batching.md)<br>[The feed: what a client is sent back](feed.md)<br>[Many machines: who sends a trade to every node](many-machines.md)<br>[30,000 trades/s: a burst, and partial delivery](partial-delivery.md)<br>[Relaying: a producer's egress with 1,000 validators](relaying.md)<br>[Read paths](read-paths.md)<br>[The member index](member-index.md)<br>[One receipt file per run](receipt-file.md)<br>[Budgets for the clients of a node](client-budgets.md)<br>[The height of a new client's first read](first-read.md)<br>[Finding a working node for a read](read-failover.md)<br>[The cost of verification in the Python client](python-client.md) |
| Ledger | [State commitment](state-commitment.md)<br>[The memory of pending confirmations](pending-memory.md)<br>[Administrative transactions](operator-transactions.md)<br>[Reading trade files](trade-files.md)<br>[Changing a rule without changing stored blocks](rules-versions.md)<br>[Correcting, withdrawing and cancelling pending confirmations](corrections.md)<br>[Changing operators, payment references and the sum of pending confirmations](governance.md)<br>[Changing zones, limits, the quota and the network delay](changeable-settings.md)<br>[A gate extension that waits through an outage](expiry-hold.md) |
| Storage | [The log](log.md)<br>[The trade index](trade-index.md)<br>[Checkpoints and snapshot sync](snapshots.md)<br>[Catching up across regions](catch-up.md)<br>[Pruning](pruning.md)<br>[A day's trades: restart, join and soak](soak.md) |
| Findings | [What the simulator found](simulation-findings.md)<br>[What tests of the data path found](data-path-findings.md)<br>[Review of the protocol against faulty peers](protocol-review.md)<br>[What the fault scenarios found](scenario-findings.md)<br>[Faults on separate machines](real-machine-faults.md)<br>[Memory during a stall](stall-memory.md)<br>[Starting 110 nodes on two cores](few-cores.md)<br>[Valid proofs of wrong answers: lookups and cursors](lookups-and-cursors.md)<br>[Audit of assumptions and of changed tests](assumption-audit.md) |
