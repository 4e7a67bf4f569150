# Design decisions

Each file has one decision: the problem, the options with their numbers, and what failed. Its figures are those of the commit at which it was written.
[Open defects](open-defects.md) is the one list of what is known to be wrong today.

## Protocol

- [The consensus protocol](consensus.md)
- [Finality in three network delays](three-delays.md)
- [Ending a stall with attempts that have no leader](attempts.md)
- [One late block made the following ones late](late-blocks.md)
- [Replaying blocks concurrently](concurrent-replay.md)
- [Forwarding finality proofs](forwarding.md)
- [A repaired producer's old fallback block](repaired-producer.md)
- [How long faulty leaders can omit trades](trade-starvation.md)
- [Changing the set of nodes](epochs.md)
- [The cost of signatures](signatures.md)
- [Naming the cause of a stall](diagnosis.md)

## Data path and network

- [Streams and regional relays](streams.md)
- [Flow control of the streams](flow-control.md)
- [The tail at 3,000 trades/s, and 100 validators on one machine](one-machine-limits.md)
- [The CPU of a validator, and compressed streams](validator-cpu.md)
- [30,000 trades/s from one region, and the time from finality to a receipt](one-region-load.md)
- [Slow validators as relays](slow-relays.md)
- [One core or two for a validator](one-core-validators.md)
- [1,000 validators in four regions](thousand-validators.md)
- [A second relay or erasure coding](erasure-coding.md)
- [Short queues on saturated links](saturation.md)
- [The tail at 3,000 trades/s, and the repair delay](repair-delay.md)
- [Keeping counterparties at the same pace](counterparty-pacing.md)
- [Isolating one party's burst](bursts.md)
- [Catching up across regions](catch-up.md)
- [The peer transport: TCP or QUIC](transport.md)
- [Detecting dead peer connections](dead-connections.md)

## Ledger

- [The cost of a trade](trade-path.md)
- [State commitment](state-commitment.md)
- [The memory of pending confirmations](pending-memory.md)
- [Bounding the sum of pending confirmations](pending-pool.md)
- [Correcting, withdrawing and cancelling pending confirmations](corrections.md)
- [Changing a rule without changing stored blocks](rules-versions.md)
- [Administrative transactions](operator-transactions.md)
- [Changing operators, auditors and the threshold](governance.md)
- [Changing zones, limits, the quota and the network delay](changeable-settings.md)
- [Equivalent payment references](payment-references.md)
- [A gate extension that waits through an outage](expiry-hold.md)

## Storage

- [The log](log.md)
- [The trade index](trade-index.md)
- [The member index](member-index.md)
- [Checkpoints and snapshot sync](snapshots.md)
- [Pruning](pruning.md)
- [A day's trades: restart, join and soak](soak.md)

## API, clients and commands

- [Resending past mute producers](mute-producers.md)
- [The feed: what a client is sent back](feed.md)
- [Feed cursors that identify their block](feed-cursors.md)
- [Read paths](read-paths.md)
- [The height of a new client's first read](first-read.md)
- [Finding a working node for a read](read-failover.md)
- [The latest trade of a reused identity](latest-trade.md)
- [Budgets for the clients of a node](client-budgets.md)
- [Bounding the lifetime of a token](token-lifetime.md)
- [The cost of verification in the Python client](python-client.md)
- [Reading trade files](trade-files.md)
- [One receipt file per run](receipt-file.md)
- [Starting 110 nodes on two cores](few-cores.md)

## Targets and baselines

- [Targets for an ordinary network](targets.md)
- [The figures of release 0.1.0](baseline-0.1.0.md)
- [The first baseline](baseline-first.md)

## Findings of tests and reviews

- [What tests of the data path found](data-path-findings.md)
- [What the simulator found](simulation-findings.md)
- [What random schedules found in the fallback](fallback-search.md)
- [Review of the protocol against faulty peers](protocol-review.md)
- [What the fault scenarios found](scenario-findings.md)
- [Faults on separate machines](real-machine-faults.md)
- [Audit of assumptions and of changed tests](assumption-audit.md)
- [Audit of the promises on separate machines](promise-audit.md)

## Superseded, in whole or in part

| Decision | Replaced by |
|---|---|
| [Stall blocks](stall-blocks.md) | [Attempts](attempts.md) |
| [Memory during a stall](stall-memory.md) | [Attempts](attempts.md) |
| [The work of each voting round](voting-path.md) | [Three delays](three-delays.md) |
| [Taking trades off the path from sealing to voting](data-path.md) | [Streams](streams.md) |
| [Who sends a trade to every node](many-machines.md) | [Streams](streams.md) |
| [A producer's burst, and partial delivery](partial-delivery.md) | [Streams](streams.md) |
| [A producer's egress with 1,000 validators](relaying.md) | [Streams](streams.md) |
| [When a client flushes its batches](client-batching.md) | [Streams](streams.md) |
| [The block size limit and the order of a full block](overload.md) | [Flow control](flow-control.md) |
