# The gateway's speed

## Goal and method

The goals were a p99 at most 25 ms above the library's at 3,000 trades/s, 30,000 trades/s in bulk, and 50,000 rows/s into PostgreSQL, in at most 256 MiB.

`scripts/measure-gateway` ran on two cores of an AMD EPYC, in a build without LTO. The devnet's 7 nodes, the load generator and PostgreSQL shared those cores, and the host's load average was 25 to 110.
**No run had cores of its own**, so the latency and the bulk rate are bounds on this set-up, and not the gateway's limits. The runs precede the checks for cancellations. A new trade skips the check, and an agent's tables make one read per block.

## Results

| Run, alternating | First | Second | Third |
|---|---|---|---|
| Library, 3,000/s, p99 in ms | 544 | 560 | 569 |
| Gateway, 3,000/s | 637 | 625 | 633 |
| Library, 500/s | 527 | 527 | 532 |
| Gateway, 500/s | 562 | 582 | 540 |
| Library and gateway, 500/s, all files in memory | 525, 539 | 528, 547 | |
| Library and gateway, 3,000/s, all files in memory | 547, 593 | | |
| Bulk, trades/s to the last result | 17,921 | 25,616 | 27,874 |
| Bulk, peak MiB | 343 | 285 | 269 |
| An agent's tables, rows/s | 74,516 | 73,531 | 86,730 |
| An auditor's tables, rows/s | 96,710 | 92,879 | 86,249 |

PostgreSQL's goal is met, with 242 MiB at most. The other two are missed here: the gap is 64 to 93 ms, and bulk requests queue. Without a disk and with idle cores the gap is 14 to 19 ms.
The rest we attribute, without a measurement, to the shared disk and to 1,500 responses that leave at once on two full cores. A bulk trade takes 34 to 49 µs of the gateway's CPU, so 30,000/s needs
over one core for the gateway alone.

## Changes

| Change | Found by | Effect, in single runs |
|---|---|---|
| SQLite's query planner stability guarantee, and a cache of 32 MiB for the default 2 | `sqlite3RunParser` and page reads in the profile of the outbox's thread. The bundled SQLite compiled the lookup again for each trade | With the next two: 9.8 to 8.1 s of CPU at 20,000/s, and 136 to 185 MiB |
| At most one check of reused ids per 4 ms | Each commit of single trades caused a signed token and two requests | With the other two: 8.2 to 6.4 s of CPU at 3,000/s |
| Boxing the rarely used futures in the handlers | 90 KB per waiting connection | With the other two: 193 to 140 MiB at 3,000/s |
| 60,000 unexecuted submissions for 100,000, and a cache of 24 MiB | 323 MiB under overload | 253 to 343 MiB, so no gain is shown |
| A checkpoint per 16,000 pages for 1,000 | A guess that checkpoints stall the outbox | p99 654, 604 and 628 ms, and 26,100 to 28,000 trades/s. That is within the noise, so it is not kept |

The first three were timed only together. Their commit is titled "Halve the gateway's work per trade", which was our guess before the measurement. The gain is about 20%.

## On an idle machine

The [manual's command](../../docs/reference/gateway.md#speed) ran on 16 vCPU, while [another measurement](../ledger/exposure.md#the-third-design) used the other 16. The builds alternated. The second has at most four
threads in its runtime instead of one per core. It also has a bound on connections and a change of the ledger, which were not timed apart from it.

| Measure | One thread per core | Four threads |
|---|---|---|
| p99 above the library's at 3,000/s (ms) | 14, 19, 16 | 16, 16, 15 |
| Peak at 3,000/s (MiB) | 209, 202, 207 | 143, 144, 148 |
| Bulk, trades/s | 31,185, 31,850, 30,727 | 31,007, 31,412, 32,030 |
| Bulk, p99 (ms) | 864, 909, 774 | 918, 1,126, 858 |
| Bulk, peak (MiB) | 229, 223, 207 | 202, 207, 217 |
| An agent's tables, rows/s | 127,551, 107,126, 120,342 | 100,999, 113,696, 97,410 |
| An auditor's tables, rows/s | 152,036, 145,293, 142,419 | 134,471, 140,885, 140,852 |
| An auditor's tables, peak (MiB) | 241, 248, 261 | 262, 227, 241 |

Four threads save 60 MiB with single requests. The tables are up to 16% slower, and bulk requests may be a little later. Every goal is met, except that an auditor's tables exceeded 256 MiB in one run of each build.
An earlier 29,775 trades/s was no limit of the gateway: 30,000 were offered, and the time includes the last result's latency.

## Connections

On two overloaded cores, the load generator opened a connection per waiting request until the gateway had used its 20,000 descriptors and 1 GB. It then could not reach the nodes, and never closed an idle connection, so it
had not recovered after 10 minutes. Connections now get half of the descriptors, and an idle one is closed after 15 s. That overload was not repeated, and memory still grows with the connections.

## The outbox is not pruned

It holds the member's receipts, which a network without archives cannot give again. A restore of any age reopens its rows, and a late repetition of a request is recognised only by them. No age is therefore safe as a default.

## Not measured

- An outbox with millions of rows. Its index on a random key then outgrows the cache, and each trade dirties a page.
- Checking reused ids during the first sync instead of after it, and answering a final result before the second sync. Each would remove one step from the latency.
