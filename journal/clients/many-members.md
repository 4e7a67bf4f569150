# What a member costs

## Problem

With 100 validators and 2,000 members, 3,000 trades/s took about 25 of 32 cores, and 15,000/s collapsed. With 40 members, 3,000/s take under 6.
The cost was per member and block, not per trade. [The reactions to lateness](lateness.md) and [TLS handshakes](handshakes.md) have their own entries.

## Method

    hinterland devnet up --dir D --validators N --participants 2000
    hinterland bench --dir D --rate R --duration-s 14 --warm-up-s 4

CPU time is from `/proc` over the measured seconds, and profiles are from `perf`. Devnets have no TLS on the API. *Shared* runs had 4 validators, 7 producers and 3 leaders on 8 vCPU
of an AMD EPYC machine whose other vCPU were busy, and a build without LTO. *Quiet* runs had 32 idle vCPU of the same kind, without AVX-512. Each figure is one run unless several are given.

Two changes of `bench` came first. Its ids are random UUIDs and UTIs, because the old ones had a common prefix and a counter. Its clients share one cache of verified certificates.

## Roofline

Per block, a member needs one frame and at most one batch. With Zipf's distribution over 2,000 members, a block has about 810 signers at 3,000 trades/s, and 1,980 at 40,000.
A signature took a validator 25 µs in the groups of about 40 that form there, and 16 µs in large ones. So 110 nodes need at least 2.9 cores for signatures at 3,000 trades/s, and 7 at 40,000.
Requests and frames are 8,000 to 12,000 messages per second, against the 78,000 TCP segments per second that we measured.

## Feeds and probes

Shared runs at 3,000 trades/s. Each row adds to the one before. The last two runs of a row alternated with the others, beside a test suite.

| Build | A producer's API (ms/s) | `bench` (ms/s) | TCP segments per second, in thousands | p99 (ms) |
|---|---|---|---|---|
| Random ids | 405, 367 | 2,455, 2,933 | 82, 87 | Trades without a result |
| One verification per certificate | 321, 325, 246 | 2,106, 2,051, 1,531 | 78, 78, 71 | 2,765, 3,815, 4,735 |
| Frames without a visit of the whole block | 299, 268, 234 | 2,278, 2,232, 1,951 | 79, 83, 80 | 3,639, 1,885, 1,884 |
| No keep-alives, and budgets for checks and probes | 156, 143, 147 | 1,329, 1,180, 1,215 | 31, 30, 31 | 863, 871, 858 |

- Each feed had four keep-alives per block, which were 16,000 writes per second. A client now asks for one only after a block interval and 100 ms.
- Each frame counted the outcomes of every batch, which is quadratic in the members. It also went to a blocking thread, because the 2,000 summaries alone exceeded the limit of 1,000 leaves.
  The block now has an index by signer, and the limit applies to the member's own entries. The client likewise verifies a small frame on its own task.
- A repeated probe is one request instead of three.

## Flushes

Quiet runs with 31 validators at 40,000 trades/s, for 11 s.

| Flushes of a quiet member | Batches per block | A validator's CPU (ms/s) | Cores | p99 (ms) |
|---|---|---|---|---|
| Every 50 to 150 ms, as with 40 members | Not known | 597 | 31.1 | 61% without a result |
| One 66 to 166 ms before the lead time, and one at it | 3,620 | 612 | 31.4 | 1,479 |
| One, 20 to 120 ms before it (chosen) | 2,660 | 554 | 27.9 | 1,154, and 872 to 1,006 in the last six seconds |
| One, 20 to 220 ms before it | 2,550 | 539 | 27.2 | 1,051, and 949 to 1,082 in the last six seconds |

The second row adds no wait to any trade, so we expected it to win. A trade in the last 100 ms has a probability of about a half for the median member, so it keeps much of the burst and adds a third of
the signatures. The wider spread recovered sooner from the start, and was about 60 ms slower afterwards. The variants were switches in a build that was not kept. The first row is the code before `Flush a quiet member once per block`.

At 3,000 trades/s most members have no trade in a block, and the three flushes make only 1,110 batches against the minimum of 810. They arrived in one burst, though, 65 ms before the slot. Quiet runs with 100 validators:

| Spread of the first flush (ms) | Seal to final, p50 (ms) | p99 (ms) | Cores |
|---|---|---|---|
| 0 | 153 | 826 | 23.1 |
| 100 | 124 | 776 | 21.3 |
| 300 (chosen) | 111 | 742 | 20.1 |

These ran in this order on a new machine, whose first run pays for page faults, so part of the gain may not be real.

## Tried or considered, and not kept

| Option | Result |
|---|---|
| Huge pages (`MIMALLOC_ALLOW_THP=1`), because the clients' profile is flat and looks like cache misses | Shared, 15,000 trades/s: 4.85 and 5.48 cores against 5.20 and 4.87, with 1.7 GB in huge pages |
| Verifying signatures in groups at the API | Not built. The curve is 13% to 17% of the API's time. A producer gets about 3.5 batches per ms, so groups would need a wait, and would save about 0.1 of 32 cores |
| One connection pool for all clients of a process | Not built. It would make `bench` hide what 2,000 separate members cost the producers |
| One home producer per quiet member, to have two connections instead of eight | Not built. At low rates all seven streams would then carry small chunks in every slot, and a failover would need a handshake |

Reusing a reading of the CPU clock between consecutive polls, and not zeroing the read buffer, removed code that had 6.5% of the API's samples. Their gain was not measured alone.

## Wrong guesses

- We expected `prove_session` and the certificates to dominate. System calls were 35% to 40% of both the APIs and the clients, and most were for keep-alives, checks and probes.
- At 3,000 trades/s every trade waited 90 ms too long, which looked like missed slots. The clients had started together, measured each other's queue as their round trip, and flushed early until their next probe.
  A slow first probe is now repeated within seconds.
- The first filter for round trips could exceed the acknowledgement time, and the lead time then underflowed and panicked. Only runs with hundreds of members over TLS showed it.

## Result

Each row is one run of `157feb87` on the quiet machine, with TLS and 2,000 members. Runs at 3,000 trades/s lasted 12 s, and the others 16 s.

    hinterland-scenarios measure --network NETWORK --validators N --participants 2000 -- --rate R --duration-s 16 --warm-up-s 6

| Network, validators, trades/s | p99 (ms) | Cores of a validator | Cores in all |
|---|---|---|---|
| Loopback, 100, 3,000 | 679 | 0.143 | 18.4 |
| Loopback, 4 with a core each and 2 archives, 40,000 | 720 | 0.446 | 11.9 |
| Loopback, 100, 40,000 | 77% without a result | 0.233 | 30.6 |
| `ordinary`, 16, 40,000 | 1,402 | 0.474 | 17.4 |

## What remains

[A later entry](crowded-networks.md) continues from here.

- At 3,000 trades/s, twelve cores allow a validator about 80 ms/s. An earlier profile had 156: 55 for signatures, 47 for the protocol and 33 for the replay. The clients and the APIs took 2.1 cores.
- At 40,000 trades/s, 110 nodes of 0.45 cores do not fit on 32.
- Between sites, the single flush is suspect. On `ordinary` the mean wait from the schedule to the seal was 458 ms, against 315 ms on loopback, and the p99 is about one slot above what finality explains.
  A batch that misses its slot holds a whole block's trades. All clients were in one region. The old flushes were not measured in that setup, so this may be a regression. [Separate machines](../measurements/separate-machines.md#the-margin-of-the-single-flush) confirmed it, and a longer margin fixed it.
- A request or a frame still costs about 130 µs in the API and 160 µs in the client, with a flat profile.
