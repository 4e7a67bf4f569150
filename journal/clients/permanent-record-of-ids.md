# The permanent record of trade ids

[One check of reused ids](one-check-of-ids.md) and [slow and lying nodes](slow-and-lying-record-nodes.md) have since changed who looks up, and how long a node is awaited.

## Problem

The ledger frees an identity 1 h after its gate. If a member corrected a row to an earlier delivery and later ran the old file, the old row settled as a second
trade. Tombstones catch only terms that the ledger has seen, within a share of 1,000,000 rows. No rule can do more: an old row and a deliberate reuse have the same
bytes and the same signatures. Only a permanent record and the member's intent separate them.

## Options

| Question | Chosen | Rejected |
|---|---|---|
| Where the check is | In `submit`, before it sends, with `--allow-id-reuse` as the intent | The delivery in the identity: an agent's corrected delivery would settle a second trade at once. A signed trade date, which most files lack. Permanent ids on validators: 25 GB a day each at 3,000 trades/s |
| Which rows it stops | Those whose identity has a result with an earlier delivery | All rows with other terms. The ledger already refuses the rest, and an exact repeat of a first use would get `conflict` once the id had been reused. Comparing deliveries also needs no digest of terms in Python |
| The answer | Locations, of which the client proves only those that stop a row | Proofs for every hit, which a rerun would download twice |
| The request | Names and ids, grouped by parties | Digests, which are shorter, but which a node can authorise only after it has found the result |
| A chain without archives | Producers build a second index from their logs | The search of blocks, whose time grows with the chain. Letting producers keep expired entries as archives do: after an upgrade, a snapshot or the removal of the archives, each would stop to execute the whole chain again |
| How many nodes | Two, or one if no second answers in 3 s | One, which can hide a result. All, as for `trade`: one stopped archive would stop every submission |

The design assumed that producers already kept every id. They did not: only archives keep expired entries. The second index reuses the trade index's files. Its last block's
id is an entry in the same run, so no crash can separate the two, and a record of an abandoned branch is found at the next start. An archive that has loaded a snapshot
builds one too, because its own index lacks even the old ids of blocks that it holds.

## Lag, backfill and lies

| The node | Effect |
|---|---|
| Lags behind the chain | It must reach the client's verified height. In a stall that height may be old, so a node also refuses once its own latest block is 30 min old. The ledger still retains any later result, and answers `conflict` itself |
| Is backfilling | Its record stops at the gap, and it answers 503 once that is 30 min behind. Until then its trade index has the rest. After a start on a chain older than 30 min, it answers only once the record has caught up |
| Lacks blocks that are declared lost | It skips them. Their ids are forgotten |
| Invents a result | The proof fails, and its answer is discarded |
| Shows the first use of an id that was reused | The other node's later result is proven too, and wins. A first design returned only earlier results, which would have let one node turn a settled row into `conflict` |
| Hides a result | The other node shows it |

The lag was first measured between block times, on the assumption that a result is retained for 1 h after its block. A tester disproved that: a confirmation that expires after
a long outage is past its retention at once, so a checkpoint dropped it while the record was only seconds behind. The lag is now measured between expiry slots, which a hold
keeps at the start of the outage. A step at each start would have left the same loss through a flush of the trade index. The log does not show a block's hold, so the record
takes the slot from the view that it has caught up with. The cost is a 503 until that has happened, normally for under 0.5 s.

A revoked agent may not look a row up. `submit` first sent such rows for the ledger to refuse, and one settled when the agent was authorised again in between. It now reports them
as `unauthorised` itself.

A member's own pending confirmation hides the old result from it. Otherwise a rerun without the option would report `conflict` for a row that is about to settle.

## Cost

AMD EPYC, 3 cores for the client, 4 validators, 2 producers and a leader, on a machine with a load average of about 45. An agent submits UUIDs among 40 members, and the three commands alternate.

| `submit --receipt-file` | `d178784` | With `--allow-id-reuse` | With the lookup |
|---|---|---|---|
| 10 rows, median and range of 15 runs | 0.38 s (0.07 to 0.61) | 0.25 s (0.11 to 0.63) | 0.25 s (0.11 to 0.53) |
| 1,000,000 rows | 16.0, 16.1 and 16.9 s | 18.4, 18.9 and 20.0 s | 21.6, 22.2 and 23.7 s |

The lookup costs about 3.3 s per million rows, and is lost in the wait for a block with 10. The other 2.5 s were not attributed. The rules changed too, and one dry run took 7.5 s against 6.0 s, after which the checks of other columns were made to skip the terms. Each of
two nodes receives 39 bytes per UUID.

On a chain of 1,000,000 expired trades that `d178784` had written, a producer answered 6 s after its first start, with a record of 46 MiB. It then took 2 to 7 ms for 10 unknown ids, and
10 to 12 ms for 10,000. A miss reads only a Bloom filter, whatever the number of blocks. Longer chains were not measured; the trade index takes 2.8 µs per miss with 260 million entries.

## What has no fix

An absence has no proof. A row can still settle a second trade if the ledger has no tombstone for it, and for each of its signers one of these holds:

- Every node that answers hides the result, or the result is in a lost block.
- The signer passes `--allow-id-reuse`, or its own program makes no lookup.
- The earlier trade becomes final after the lookup, and the row executes over 1 h after that trade's gate.

The price is availability. If no node with the record answers, `submit` sends nothing unless the option is passed.

## A claim whose proof did not arrive

The first version accepted a lookup once any node's claims were proven, and an empty list needs no proof. A tester (a model) let one archive hide a result and closed one connection to the other, and the row settled a second trade.
Failing on every unproven claim would let one liar stop all submissions by inventing one. Both libraries therefore repeat the request for 3 s, the time that a second answer gets. A node that lets it pass gets no second wait in that lookup,
so a liar costs 3 s per file.
