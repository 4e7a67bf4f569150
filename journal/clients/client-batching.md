# When a client flushes its batches

**Partly superseded** by [streams](../data-path/streams.md), for which a client [flushes steadily](../../docs/internals/client-internals.md#batching) to a near producer. The last two flushes before a slot remain.

## Problem

A block is sealed at its slot's start, so at 500 ms blocks the p99 wait for a slot is 495 ms at best. A batch that leaves
d ms early adds d ms to that. A batch that arrives late adds 500 ms to every trade in it. Each further flush costs a
signature that every validator verifies.

## Options

The lead is the median acknowledgement time, less half the minimum, plus 2 ms. The slot wait runs from `submit` to the
start of the slot that settled the trade, so it excludes consensus. The load is 40 clients and 3,000 two-sided trades/s
between uniformly chosen parties, for 8 s, against real HTTP servers and a real ledger in one process.

    cargo test --release -p hinterland-client --test cluster -- --ignored --nocapture

Hardware: AMD EPYC, 32 vCPU, ext4 on a virtual disk. Unrelated work kept the load average between 54 and 85, so these
runs measure tolerance of scheduling delay. The variants ran alternately.

| Flushes before the slot | p99 slot wait (ms) | Maximum (ms) | Batches per block |
|---|---|---|---|
| At the lead | 993, 993, 994 | 1,008 | 42 to 43 |
| At the lead + 6 ms | 988, 976, 993 | 1,011 | 42 |
| At both (commit `fbfbdf6`) | 982, 966, 900, 497, 986, 982 | 1,004 | 62 to 67 |
| At both, and about 65 ms ahead (chosen) | 500, 501, 499 | 578 | 104 to 107 |

The first three variants sent an unsigned status request 65 ms ahead, to detect a silent primary without a signature.

The wrong guess was that 6 ms covers jitter. In those variants one late flush carries nearly a whole slot's trades, so
one scheduling delay moves them all to the next block. With an early flush, a late second flush affects the trades of
about 60 ms, which wait 560 ms and not up to 1,000 ms. The early batch also detects a silent primary, so the status
request was removed. The price is about 40 more signatures per block.

Not measured: what those signatures cost 100 validators, and the schedule on an idle machine or with network delay.

The middle flush has since moved to 20 ms before the last; [the data path](../data-path/data-path.md) has those runs on a devnet.

With a mute primary, `producer-mute` had a p99 of 1.5 s in every rotation. The client blamed only a block's producer for an
omission, and took the backup's block for a full one. It now blames a primary that alone had the batch. The run's p99 fell
from 1,492 to 1,346 ms, and that of the 10 s after the fault only from 1,523 to 1,486 ms, because the first occurrences
dominate it. The next section fixes those.

## A mute primary

The leader asks the backups 650 ms after the slot's start. The client now resends, at 550 ms, the batches that only the primary has.
If the primary is merely slow, the second recipient knows them and drops them. A chain that is slow in every slot costs one more
upload per batch at most. Resending all open batches was rejected for that case, by reasoning.

    hinterland-scenarios run producer-mute --validators 7 --seed 2027

| p99 in the 10 s after the fault (ms), on tmpfs, load average 100 | Before | After |
|---|---|---|
| `producer-mute` | 1,551, 999, 1,583 | 1,113, 1,053, 1,170 |
| `producer-slow` | 985, 1,016, 1,011 | 972, 956, 986 |

The run with 999 ms had no gap above 646 ms, so the leader never waited out its timeout. Three earlier runs of the old version
did not pass, and their figures were not kept. With 100 validators the new version had 1,243 ms in one run, in which a load average
of 127 also caused term changes and an overall p99 of 3,037 ms.

## Across regions

At 80 ms the p99 was [1,013 to 1,199 ms](../data-path/many-machines.md) against a floor of about 850. Relays on loopback reproduce it, with 4
validators on tmpfs and 3,000 trades/s. The clients ran alternately against one devnet, with `nice -n -10`. The load average
fell from about 105 to 50 during the third round.

    TMPDIR=/dev/shm scripts/measure_regions.py NODE_BINARY 80 3 CLIENT_BINARY...

| Client | p99 (ms) | Maximum (ms) |
|---|---|---|
| Before | 1,393, 1,143, 968 | 1,517, 1,335, 1,327 |
| Probes and a near feed | 1,225, 1,014, 825 | 1,481, 1,180, 1,046 |
| And the middle flush 52 ms before the last, not 20 | 911, 940, 855 | 1,090, 1,106, 1,051 |
| And lag checks keep their connections | 907, 843, 878 | 971, 900, 943 |
| The final version, in three later runs in a row | 821, 858, 888 | 884, 940, 972 |

1. A producer's round trip was unknown until its first batch, which therefore left too late, timed out and needed a connection.
2. The middle flush carries 200 ms of trades at this distance, so 20 ms of jitter cost them a slot. A missed last flush costs its
   trades only about 600 ms in all.
3. We blamed the remaining misses on the loaded machine, wrongly. A log of each omitted batch showed acknowledgements after three
   round trips. The feed's lag check was cancelled whenever the block arrived first, and cancelling an HTTP/1.1 request closes
   its connection. The same commit gives a batch for another producer at least the primary's lead.

At first a probe counted among the five samples of the median, and the feed could return to a paused producer because of its old
probe. `producer-paused` then had 1,061 to 1,215 ms after the fault, against 756 and 1,164 ms for the old client, at load averages of
140 to 190. With both changed, and the early flush timed for the backup's distance, four simultaneous pairs gave 982, 686, 613 and 568 ms
against 636, 744, 626 and 1,009 ms.

The probe also measures the producer's clock, because the machines' clocks differed by up to 25 ms. Only a unit test covers that,
and the longer timeout of a request that needs a new TLS connection.

Sending the flushes to the nearest producer was only reasoned about: it adds the stream's delay and saves no distance. For full
batches, which go to the producers in turn, it saves a crossing, and matters only in the last 90 ms before a slot. With 125,000 agent
trades/s, ingress and slot wait together fell from 307, 320 and 334 ms to 289, 297 and 308 ms. Those batches, 18% of all, now share
the near producers' links, and the relays cannot show what that costs.

## Cost per trade

These figures predate the [compact feed](feed.md).

    cargo test --release -p hinterland-client --lib -- --ignored --nocapture

Blocks of 6,000 agent trades with 36-character ids, the system allocator, load average 38. The range is over the last 11
blocks. HTTP and the lock in `submit` are excluded.

| Stage | ns per trade |
|---|---|
| Check and index | 238 to 303 |
| Copy, encode, hash and sign | 91 to 137 |
| Decode and verify the feed, including one certificate per block | 630 to 812 |
| Match and deliver | 188 to 300 |

## Other findings

- After status 429 only the refusing producer's window shrank. With all seven overloaded, a test counted 126 requests in
  1 s. The queues fill together, so 429 now shrinks every window, and the test's limit of 41 holds.
- Found by reasoning: a 2 s reply from a paused producer became its round trip, the client then skipped its slots, and so
  never measured it again. Samples are now capped at the timeout and expire after 10 s.
- By reasoning only: a header does not show whether its block was full. Treating every omission as censorship would send a
  backlog to all seven producers. An omission counts at once only if the block was small and had none of the client's
  batches, or executed a later one.
- By reasoning only: expiry from the system clock fails when that clock is ahead, because no producer accepts the batch
  and the client cannot sign again until the chain passes its expiry. Expiry therefore derives from verified blocks.
