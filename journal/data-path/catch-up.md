# Catching up across regions

## Problem

A lagging node asked one random peer for 4 MiB at a time, and more peers after each timeout. A region that had been cut off therefore
pulled every block across slow connections many times, never caught up, and overloaded the others.

## Decision

One downloader replaces those of blocks, repairs and snapshots. [The protocol](../../docs/internals/protocol.md#catching-up) describes it.
No figures of alternative designs were recorded. The simulator asserts these bounds, with 24 validators in four regions:

| Case | Bound |
|---|---|
| A region was cut off for 8 s | A block crosses to it at most twice on average, and it is current in 6 s |
| One node was down for 8 s | Each block is sent once, from at least three near peers |
| Answers take three times their timeout | At most 2.5 copies |

## What failed

An early run exceeded the 512 KiB that the faulty-peer test allows ten nodes, with 532,508 bytes. After the change to voting in three
delays the worst seed held 513,369. The cause of the excess was not isolated, and the margin is 2%.

## A partial answer was requested again

Seed 9000134 left a wiped producer at height 5 for 27 s. It had asked for heights 2 to 7, and an answer ends after 4 MiB, at height 5. While an earlier
transfer of that range was overdue, height 6 counted as requested, so the node repeated the same request after every answer. A scripted case fetched
one answer 26 times. A transfer now covers its heights only while its first block is missing, and the case takes 2.
