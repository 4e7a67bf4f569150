# Longer chunks and larger groups of signatures

Chunks now grow to 96,000 bytes on fast streams. [The second attempt](#the-second-attempt) has that decision. The first attempt, commit `1314b881`, was rejected after a faulty measurement.

## Longer chunks

Every node pays a signature, a wake-up and a write per chunk. At 100,000 trades/s the signatures alone took 0.55 µs per trade. The plan was chunks of up to 48,000 bytes, as long as a
relay can send one to its group in 25 ms, and each relay still gets a chunk every 200 ms, before TCP resets its congestion window.

| Estimate of a relay's link | Result |
|---|---|
| 100 Mbit/s, or the acknowledged rate of all streams if that is more. Saturated links keep 12,000 bytes | In the simulator, seven saturated streams on 20 Mbit/s settled 6,589 trades/s against a peak of 7,912, which fails the limit of 85% |
| The acknowledged rate alone | That test passes. Chunks then grow only above 60 to 100 Mbit/s, so nothing changes at 40,000 trades/s |

The second rule ran on a quiet machine with 32 vCPU, alternately with its parent. The same build also started a verification as soon as 256 batches were queued. The command was
`hinterland-scenarios measure --network loopback --validators 4 --archives 2 --pin-validators --participants 40 -- --rate 300000 --duration-s 11 --warm-up-s 4 --drain-timeout-s 5`.

| | 12,000 bytes | Up to 48,000 |
|---|---|---|
| Settled trades/s | 67,944, 175,096, 179,155 | 121,020, 99,615, 110,911 |
| Trades without a result | 1,290,615, 0, 0 | 676,959, 1,000,401, 779,061 |
| A validator's cores | 0.82, 0.99, 0.99 | 0.90, 0.80, 0.90 |

The rate was a wrong choice: both builds were overloaded, so the runs show how a backlog behaves and not what a chunk costs. The longer chunks did worse in two of three pairs, for an unknown
reason. Repeat the comparison at about 150,000 trades/s, with each change alone.

## The second attempt

At 200,000 trades/s a chunk held about 130 trades, and the protocol thread took 2.4 µs per trade, although decoding alone takes 0.23. The rest was per chunk: a signature, a wake-up, three reads, and
a quarter of 14 writes, with the caches lost in between. Three things differ from the first attempt.

| Change | Reason |
|---|---|
| The acknowledged rate is divided by the group's validators, not by its members | A relay forwards one in so many chunks to all members, so its link has proven that much more. Four validators get 96,000 bytes from 250,000 trades/s on. Groups of 25 keep 12,000 up to 190,000 trades/s |
| The limit is 96,000 instead of 48,000 | A batch of 1,000 confirmations takes 32,000 bytes, and a run holds whole batches. A run still expands to at most 384,000 bytes |
| The shortest flush delay grows with the chunks, from 3 to 24 ms | Each stream otherwise sends about 20 partial chunks in the last 50 ms of a slot, which is as many as its full ones |

`hinterland-scenarios measure --network loopback --validators 4 --archives 2 --pin-validators -- --rate 200000 --duration-s 13 --warm-up-s 4` ran once per build, on an idle AMD EPYC (Zen 3) with 32 vCPU.
The second build also has the [faster column decoder](column-encoding.md#the-encoder-and-the-decoder-again), which accounts for about 5 ms/s. The first run waited 10 s in all for the host, and the second under 1 s.

| | 12,000 bytes | Up to 96,000 |
|---|---|---|
| The protocol thread (ms/s) | 473 | 185 |
| A validator's cores | 0.87 | 0.56 |
| All processes' cores | 19.0 | 14.0 |
| p99 (ms) | 937 | 757 |

Precomputed tables for the stream keys were not built. A signature now takes 0.07 µs per trade, of which they would save a third.

## Signatures of batches

[A later entry](../protocol/signature-hints.md) has what was built.

They were already verified in groups under the rules of ZIP-215, which give the same verdict as alone, and keys were already cached. By `perf`, a signature takes about 16 µs: 4 to decompress `R`,
and 10 for its share of the multiplication. With 2,500 batches per block that is 80 ms/s on every node, so the number of batches matters most. The options below were only reasoned about.

| Option | Why not |
|---|---|
| Groups of 1,024 | They need about 20% fewer additions. But the replay verifies again whatever task it interrupts, which wastes as much |
| Scalars of half the length, by lattice reduction | It saves about 2 µs, and needs cryptographic code that no library offers |
| One signature for a run of several chunks | A producer writes each chunk as soon as it is full, so it would have to delay them |
