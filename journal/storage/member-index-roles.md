# Only archives and producers keep the member index

## Problem

Every node indexed its blocks by member. On a validator that took about 100 bytes per trade, and 24 ms/s of 207 at 30,000 trades/s. The index existed there because clients
read from a random validator. A statement now proves its own completeness, so it needs one source and no count of validators.

## Decision

Validators and leaders delete the index and build none. Clients ask archives and producers first for statements, searches, exports and feed pages from over 8 blocks ago.

With `scripts/measure_cpu.py BINARY N 6 8000 --producers 2 --leaders 1 --participants 400` on three cores of an AMD EPYC, the thread had taken 10 and 17 ms/s in two runs, and
the files 96 bytes per trade. Both are gone. The runs were not alternated.

Validators still answer from their log, within 0.1 s of CPU time per second for all clients together.

| Option for that limit | Why or why not |
|---|---|
| Limit every read of the log | Receipts of duplicates and a feed that has just failed over would queue behind a statement |
| Sleep in the reading thread | It would hold one of the two permits for rebuilding blocks, which receipts need |
| A token bucket that all scans check | Eight scans pass at once, and the bucket forgives an overdraft beyond 5 s, so the share would not hold |
| One permit that guards the bucket, for scans and for feeds that lag by over 120 blocks | Chosen. One step of over 0.6 s of CPU time can still be forgiven in part |

## Costs

Without archives, the absence of an old result needs f + 1 validators to search their logs, which is now much slower. A party therefore also reads its own proven feed from
the producers, as it did only while an archive was down. An auditor, and the Python client, have no such path. None of this was timed.

## What failed

At first, old feed pages always went to an archive first. An existing test showed that a sole faulty archive could then limit a reader's rate with short pages. Each such
page now starts at random with the archives or the producers.
