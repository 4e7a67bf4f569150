# What tests of the data path found

All figures are from the simulator, one seed each, so differences of a few percent are noise.

## Two attacks, found by reading and then reproduced in unit tests

- **One peer could block a repair.** The fetcher asks announcers first, and a peer that repeated its announcement got all 11 requests of a
  second. A peer's announcement now counts once per chunk.
- **Overlapping runs.** 31 empty chunks could each claim to end a run that began with one full chunk, and each decoded it again: the store
  grew from 34 to 723 KB. All chunks of a run must now name the same indexes.

## Saturated links made every block later than the last

With 16 validators in two regions, seven saturated streams, and links of 40 and then 20 Mbit/s, blocks fell seconds behind their slots and
terms changed. A block took the newest data, which was still in the relays' queues. The next producer had to receive all of it before it
could build, and again took the newest. Once the queues are longer than a slot, the lag only grows. It did so at 100 Mbit/s too.

Each cell has the executed confirmations per second, and the median time from a slot's start to finality.

| Variant | 40 Mbit/s | 20 Mbit/s | Last term |
|---|---|---|---|
| Before | 20,036; 1,118 ms | 6,650; 2,031 ms | 69 |
| A, chosen: a block stops at a congested stream's quorum position, and takes only runs that end within its limit | 19,530; 228 ms | 9,250; 323 ms | 51 |
| A, and B: the distance between the two relays varies | 21,550; 221 ms | 10,450; 325 ms | 2 |
| A, and C: a needless repair lengthens the repair delay by 1/5, not 1/8 | 19,869; 275 ms | 10,700; 359 ms | 1 |
| A, B and C | 21,327; 211 ms | 11,150; 279 ms | 0 |

The reason for B: relays i and i + n/2 were each other's second relay, so when one was slow the other served the group's repairs and became
slow too. C also lowered the copies per node under slow forwarding from 1.22 to 1.16.

B and C were withdrawn at first, because two other tests failed with them. Both are now part of the [remedy for saturated links](../data-path/saturation.md).

What did not help:
- A without the rule for the ends of runs. Seven runs of 100 KB beyond the limits still gave term changes.
- A base window of one chunk while the oldest unacknowledged chunk is over 400 ms old. Alone it raised goodput from 8,131 to 9,506 trades/s,
  and blocks were still over 1 s late. With A it cut the dropped frames by a third at about the same goodput. It was left out.
- Letting producers ask a chunk's origin before the rest of their group, against deceiving relays: p99 was 1.32 s with it and B, and 1.27 s without both.
- The guess that one pair of relays caused all drops. Every relay of the larger group drops frames: a quorum needs few of its members, so
  the window does not protect it.

Links of 10 Mbit/s collapsed under seven saturated streams before these changes, and were not measured again. Seven base windows take
longer there than the 1 s after which a frame is dropped.

## Errors in the tests

- The client model resent in the order of refusal, with a lifetime of 10 s. It now resends the oldest batch first, with the product's 30 s.
- The first test of power loss within a batch required every primary's block. With packet loss some slots go to a backup, and without it
  none does. It now runs both ways, and with loss requires only a block in every slot.
- The `data_path` fuzz target first required an assembled block to equal the signed one, and found a manifest with another header signature.
  Consensus checks that signature, so the target now compares the header and the batches.

## Missed targets

[Later changes](../data-path/saturation.md) met these.

| [Scenario](../../docs/internals/simulation.md#data-path) | With A and C | With A, B and C |
|---|---|---|
| Six flooding producers | 5.5 Mbit/s and 10.6 s | 5.4 Mbit/s and 10.2 s |
| Slow forwarding | Met. Without C it is missed | Met |
| Deceiving relays | p99 1.27 s | p99 1.42 s |
| Saturated links that are halved | Term 12 | One term; goodput 87%, then 73% |
| Zipf-distributed overload | 7% of the last 15 s stay pending | Pending is flat after 30 s; p99 2.8 s |

Without A, and with relays selected by the time of their last acknowledgement, the first row had 7.4 Mbit/s and 5.8 s.
