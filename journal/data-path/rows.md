# Rows and relayed manifests: a producer's egress with 1,000 validators

## Problem

A producer sent each chunk 80 times, and each manifest 1,009 times. On 50 machines at 40,000 trades/s, one producer sent 261 Mbit/s.

The table counts messages with the simulator's interceptor: 1,000 validators on 100 Mbit/s, four regions 80 ms apart with 0.1% loss, the product's client core, 3,000 trades/s, 7 s after a warm-up, seed 0.
A producer's figure is the mean of seven. It decided the order of the work. We had expected the chunks to be the largest count, and they were the fifth.

| Per second | Before | After | Entry |
|---|---|---|---|
| The leader sends heartbeats | 20,000 | 1,181 | [Relayed heartbeats](relayed-heartbeats.md) |
| A producer receives acknowledgements | 4,000 (13.3 Mbit/s) | 211 | [Collected acknowledgements](collected-acknowledgements.md) |
| A producer sends statuses | 2,018 | 268 | The same |
| A producer receives finality proofs | 1,942 (4.9 Mbit/s) | 13 | [Relayed heartbeats](relayed-heartbeats.md#finality-proofs) |
| A producer sends chunks | 1,122 (25.7 Mbit/s) | 112 (2.7 Mbit/s) | This one |
| A producer sends manifests | 288 (1.8 Mbit/s) | 26 (0.2 Mbit/s) | This one |
| A collector receives votes | 4,000 | 4,000 | |
| The leader sends proposals and certificates | 4,037 | 4,036 | |

## Chunks

| Option | Verdict |
|---|---|
| Fixed rows, as in `093536a` | The producer could not avoid a slow or dead member of a row, and with a third of the validators down each row would lose a third of its groups |
| Rows in which the producer names the members, and further rows for the remaining groups | Chosen. Without faults it sends two copies per region. With rows of one member it is the previous rule, so there is one code path |
| A member accepts the task from any member of its row | Rejected by reasoning. A faulty first member passes the chunk to all faulty validators, and each makes its own row forward it. Every honest validator would get up to 17 copies of a third of the chunks |
| The producer signs the task | A second signature per chunk, for each of 80 relays |
| The producer adds an 8-byte tag per member | Chosen. The keys exist for the acknowledgements |

A chunk now misses a group if either of two validators fails on each of its two paths. With f faulty relays that is 31% instead of 11%, by computation, and the group then repairs it. The simulator's test with
f relays that drop everything has a p99 of 712 to 720 ms, because they acknowledge nothing and so are not selected. With a delay of 400 ms it has 722 to 737 ms.

## Manifests

The count is small, but a manifest of 760 bytes for 1,000 validators takes 61 ms at 100 Mbit/s, directly after the seal.

| Simulated p99 at 3,000 trades/s (ms) | Producers on 100 Mbit/s | On 1 Gbit/s |
|---|---|---|
| Before | 763 | |
| With rows, and the periodic messages through the groups | 733 | 702 |
| And manifests through the groups | 698 | |

| Option | Verdict |
|---|---|
| The manifest as a chunk of the stream | It would inherit the repair, but wait for the window and behind the chunks, and nothing reveals the loss of a last chunk |
| Two relays per group, and a direct copy unless the block is certified in time | The certificate takes 125 to 170 ms on a healthy chain, so a useful timer would fire whenever the validators are busy |
| Two relays per group, and the existing fetch of the payload index | Chosen. With f relays that drop manifests and never vote, p99 is 853 ms and no slot is missed |

Both relays forward, because a manifest has no later message that would reveal its loss. The header's signature does not cover the ranges, so the stream's key signs the whole. A relay could otherwise also
repeat a manifest until the receiver's rate limit for that producer drops the next one, hence the sequence number.

The first version accepted only rising numbers. One of 240 schedules with 25 validators then missed a slot: a producer sealed two slots 0.6 ms apart, the second manifest overtook the first on its way through
other relays, and ten validators never voted. A validator now remembers the latest 64 numbers.

## Not relayed

Votes, proposals and certificates are on the critical path of each round, and a quorum can need every honest validator, so a dropped copy would cost a timeout. Relaying the certificates would also save few packets: each
vote causes a TCP acknowledgement anyway. The leader instead writes a proposal to its own region first, because the others get its certificate from their collectors.

A collector ran every component for each vote, which took 21 to 32 µs per event on the cluster. It now skips them for a vote that can neither complete a certificate nor split the votes.
