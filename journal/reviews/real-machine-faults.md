# Faults on separate machines

These findings are on release 0.1.0 and earlier builds, whose [data path](../data-path/streams.md) and [stall handling](../protocol/attempts.md) have been replaced. [Open defects](../open-defects.md) has what still applies.

## Problem

`kill -9` keeps the page cache, and processes on one machine share a clock and a loopback interface. No local test therefore
shows that fsync is called where a receipt needs it, or what real TCP does in a partition, or what a wrong system clock does.

## Setup

25 virtual machines (AMD EPYC) ran 100 validators, 7 producers and 3 leaders from `hinterland deploy`: four validators
each, 4 cores on the ten machines with a leader or a producer, and 2 on the others. Data was on ext4. An 8-core machine ran
the clients and the recorder. The network was tunnelled, with a round trip of about 2 ms and a cost in the machines' own
CPU. Processor speeds differ between such machines, and each row below is one run.

A power loss killed the processes without closing their connections and dropped their unsynced writes. The logs confirm
that it did: after a restart, nodes truncated torn tails and discarded incomplete runs of the trade index. The machines
formed three groups with 32, 32 and 36 validators. Each run used a new chain at 3,000 trades/s:

```
hinterland-scenarios workload --genesis genesis.json --rate 3000 --duration-s N run/workload.csv
hinterland-scenarios record --genesis genesis.json --tls-roots tls-root.pem --auditor-token TOKEN \
    --probe-signer exchange --probe-key keys/exchange.secret.json run &
hinterland bench --genesis genesis.json --tls-roots tls-root.pem --keys keys --workload run/workload.csv \
    --report run/report.json --history run/history.jsonl
hinterland-scenarios check run
```

`conditions.json` declared the periods without a quorum as outages, and not as stalls, so the refusal of writes in them was
not checked. The time to finality counts from the command that restarts the processes or heals the network, so it includes
loading the stored state.

## Results

Every trade of every run settled exactly once. The checker reported no violation except in the two runs marked as failed.

| Run | Code | Faults | Trades | Time to finality, or longest gap |
|---|---|---|---|---|
| 1 | `4c8a4d5` | None | 45,195 | Gap 0.6 s. Latency p50 473 ms, p99 812 ms |
| 2 | `4c8a4d5` | Power loss on all machines, 5 times | 256,244 | 0.4, 1.2, 2.6, 2.3 and 3.0 s |
| 3 | `4c8a4d5` | Power loss on 32 validators with a leader and two producers, twice | 331,619 | No gap over 1.1 s |
| | | Three-way partition for 15 s | | 0.7 s, then one gap of 2.2 s |
| | | One-way partition of 32 validators, in each direction | | No gap over 1.1 s |
| | | One-way partition of 36 validators for 10 s | | 0.7 s, then one gap of 1.4 s |
| 4, **failed** | `4c8a4d5` | Clocks, see below | 346,694 | Gap 1.6 s, no missed slot |
| 5 | `4e9fa87` | Rolling restart, one machine every 2 s | 376,845 | No missed slot; the slowest trade took 1.1 s |
| | | Full disks under 32 validators | | No missed slot |
| | | Full disks everywhere for 20 s, with a restart on the full disks | | 1.4 s, then gaps of 2.0 and 1.7 s |
| 6 | `4e9fa87` | Power loss on all machines after 110, 150 and 185 s | 602,968 | 3.2, 2.9 and 3.2 s |
| 7, **failed** | `4e9fa87` | Clocks again, by mistake without the fix | 346,694 | Gap 1.6 s, no missed slot |
| 8 | `5304bf6` with the fix | Clocks | 346,694 | Gap 1.6 s, no missed slot. Latency p99 1.3 s |
| 9 | `5304bf6` with the fix | Power loss on 32 validators; a one-way partition of 32 | 346,694 | No gap over 1.1 s |
| | | Three-way partition for 30 s | | 0.8 s, then seven more gaps of up to 1.6 s and one of 3.0 s |
| | | Power loss on all machines, twice | | 3.2 and 2.9 s |

The clock runs stepped whole machines every 6 to 15 s: the current leader's by +0.3, −0.3, +10, −10 and +3,600 s, a
producer's by +3,600 and −10 s, those of 32 validators by +3,600 and −10 s, and then all of them to offsets spread over
±250 ms. A leader that was 10 s or more off was replaced after one gap of 1.6 s.

## The failure: a fast clock gave definite refusals

Consensus tolerated every clock, but a node that was an hour ahead gave two wrong answers: 401 to a valid token (107 times
in run 4) and `batch_expired` to a valid batch (70 times). Neither is retryable, and `batch_expired` tells a client that no
later block may execute the batch. The client library turned to other nodes, so `bench` passed. Only the recorder, which
asks each node directly, saw it. Both checks compared an expiry with the node's system clock.

| Option | Outcome |
|---|---|
| A batch expires only by the slot of a final block | Chosen. It is the ledger's own rule. The clock still limits how far ahead an expiry may be |
| Judge tokens by block timestamps alone | Only reasoned about. Tokens would not expire on a stalled chain, and a node would accept tokens that its clock calls expired |
| 503 if the chain is running, its latest block precedes the expiry, and the clock is over 10 s ahead of that block | Chosen. It accepts no token that was refused before |

A node whose clock is behind still accepts an expired token for as long as it is behind.

## What has little slack

- **Restart time.** In run 2 it grew with the chain, because that code applied every block from height 1. Checkpoints bound
  the replay at 256 blocks, and finality then took about 3 s with four validators on two cores. Loading also grows with the
  retained trade identities, and no run here had more than 603,000. The storage benchmark measures 3.3 to 6.9 s for 52
  million, so after hours of load a restart of all machines would take over 5 s from the start of the processes.
- **The backlog after a stall.** Clients resubmit everything at once. In runs 3, 5 and 9, the largest seal-to-final time
  rose to 1.5 to 2.5 s and validators replaced working leaders. The longest such gap grew from 2.2 s after a 15 s stall to
  3.0 s after a 30 s stall. The likely cause, from reading the code, is that the size limit rises while blocks are small, so
  it reacts only after a block has been too large. Longer stalls were not run.
