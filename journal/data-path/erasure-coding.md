# A second relay or erasure coding

## Problem

A producer sends each chunk to two relays per group. If the first fails, the group loses a repair's round trips. Erasure coding needs no repair while
enough relays work, and loads every relay equally. [An earlier comparison](relaying.md#direct-sending-a-tree-or-erasure-coding) predates streams and regions.

## Options

| Option | Built |
|---|---|
| Two relays, of which the second announces (chosen) | The [product](../../docs/internals/data-path.md#relays) |
| One Reed-Solomon shard through each relay of a group, with `reed-solomon-simd`. A third or an eighth of the shards are redundant, and the usual repair remains | `6e08598`, removed in `b92ca79` |

The coded variant is as cheap as it can be: a shard has no signature and no Merkle proof, so one faulty relay can make every chunk need a repair.

## Figures

The simulator, with 100 validators in four regions 80 ms apart, and 48 two-sided clients. `ordinary` has 0.1% loss and 1 Gbit/s for producers and leaders, and `poor`
0.5% and 100 Mbit/s for all. Each cell is one run of 3 s, which begins when the validators are killed. It has p99 in ms, then the Mbit/s that a validator receives and a producer sends,
without packet headers. The command at `6e08598` is `cargo test --release -p hinterland-simulator --test scenarios -- --ignored --nocapture delivery::`.

| Network | Trades/s | Dead | Two relays | A third redundant | An eighth redundant |
|---|---|---|---|---|---|
| `ordinary` | 3,000 | 0 | 752; 3.9; 4.6 | 836; 6.8; 4.2 | 747; 5.5; 3.5 |
| `ordinary` | 3,000 | 33 | 810; 4.0; 4.6 | 950; 6.2; 4.2 | 778; 5.3; 4.2 |
| `ordinary` | 30,000 | 0 | 973; 30.9; 33.8 | 949; 47.7; 27.6 | 934; 38.0; 22.1 |
| `ordinary` | 30,000 | 33 | 1,183; 31.3; 34.0 | 1,288; 44.9; 27.5 | 1,381; 37.1; 25.7 |
| `poor` | 3,000 | 0 | 780; 3.9; 4.6 | 766; 6.8; 4.2 | 765; 5.5; 3.5 |
| `poor` | 3,000 | 33 | 982; 4.0; 4.7 | 1,044; 6.3; 4.3 | 979; 5.3; 4.3 |
| `poor` | 30,000 | 0 | 1,044; 30.9; 34.2 | 1,034; 47.6; 27.5 | 1,104; 37.9; 22.0 |
| `poor` | 30,000 | 33 | 2,015; 30.4; 33.4 | 1,530; 44.8; 28.4 | 2,743; 34.1; 23.8 |

Without a fault a validator receives 180 messages/s with two relays and 3,100 with shards at 3,000 trades/s, and 600 against 11,500 at 30,000.

## Decision

**Two relays stay.** Without a fault neither has the lower latency throughout. Shards cost a validator 23% to 74% more bytes and 17 to 19 times the messages, and the
validators' links and cores are the limit. A third of redundancy exceeds the 38 Mbit/s that a validator may receive at 30,000 trades/s. The simulator charges no time for
decoding or for a message, which favours the shards.

Shards save a producer up to a third of its bytes, and a third of redundancy is clearly better in one case: 33 dead validators at 30,000 trades/s on `poor` links.
The guess that they would hide dead validators was otherwise wrong. The producers stop using a dead relay as soon as its connection closes, with either design.
