# Hints for the signatures of batches

## Problem

With 2,000 members, every node verifies 2,200 batches per second at 3,000 trades/s, and 4,000 to 5,300 at 40,000. By `perf`, the curve's arithmetic was 28% of a validator's time in the first case and 16% in the second.
`cargo run --release -p hinterland-ledger --example members` runs one block with cold caches. Of what 2,000 members added to a block of 1,500 trades, against 40 members, two thirds was signatures.

Hardware: AMD EPYC (Zen 3, AVX2, no AVX-512), shared with compilers. Times are the least of 15 to 30 samples. A busy sibling thread adds up to 60%.

## Roofline

| Step, per signature | µs |
|---|---|
| Decompress `R`: a square root, 254 dependent squarings | 4.7 |
| SHA-512 and two products of scalars | 0.6 |
| Its share of `curve25519-dalek`'s multiscalar multiplication, in a group of 40, 256, 1,024 or 4,096 | 13.9, 8.8, 7.4, 6.8 |

An addition of points takes 0.13 µs with the library's AVX2 code. A signature needs about 16 additions for `R` and 32 for its key, so no group size gets below 11.6 µs. The square root is the only part that one node can do for all.

## Options

| Option | Result |
|---|---|
| **The producer sends the `x` coordinate of `R`** | Chosen. Checking it against the curve's equation takes 0.25 µs |
| **Cache `2¹²⁸·A` with each key** | Chosen. All factors then have 128 bits, which halves the doublings and the sums of buckets |
| **Larger groups** | Chosen, see below |
| Half-aggregation | Only reasoned about. It saves 32 bytes and no arithmetic, and the log needs whole signatures |
| Weights of 64 bits | Only reasoned about. It would save about 1.7 µs more. We kept the error probability of 2⁻¹²⁸ |
| A table of 22 multiples per key | Only reasoned about. It saves 10% of the additions, for 5 MB of cache misses per block |
| `ed25519-simd` | It needs AVX-512 IFMA |
| The saturated four-limb field of `fiat-crypto` | Seven multiplications took 0.150 µs, against 0.142 for a whole addition with five limbs |

`curve25519-dalek` has no function that builds a point from two coordinates, and `unsafe` is forbidden here. So hinted groups use our own addition formula and Pippenger loop on the formally verified
field of `fiat-crypto`. That scalar code adds points as fast as the library's AVX2 code, because its second operand is affine and needs seven multiplications instead of eight. The library still computes the hints and the
keys' multiples, and verifies single signatures, small groups and everything without a right hint. It does not expose `x` either: adding a point of order 4 moves `x` into `y`.

## Result

µs per signature, each under its own key. The two builds alternated twice, and the table has the first pair. `cargo run --release -p hinterland-crypto --example signatures` prints such figures.

| Group | 24 | 32 | 100 | 256 | 512 | 1,000 | 2,000 |
|---|---|---|---|---|---|---|---|
| Without hints | 18.4 | 18.9 | 16.9 | 15.5 | 13.9 | 13.1 | 13.2 |
| With hints, first version | 19.4 | 18.0 | 13.7 | 11.5 | 10.6 | 9.7 | 9.1 |
| With halved coordinates, which save a carry per addition | 18.1 | 16.6 | 12.7 | 10.6 | 9.5 | 9.0 | 8.5 |

Hints are used from 32 signatures. A single verification, as of a chunk or at the API, fell from 37 to 29 µs through the key's multiple.

A validator's tasks held at most 256 batches and waited at most 100 ms, even when full. They now start at about 750 batches, and otherwise wait 12 to 250 ms. A run that arrived just after a slot's start used to wait
100 ms, and was therefore verified again by the replay of a distant producer's draft.

## What it costs

- 33 bytes per batch in the streams, and none in the log. With 2,000 members that is 4 bytes per trade at 40,000 trades/s, and 25 at 3,000.
- 9 µs per batch at the producer that admits it.
- About 25 µs for the first use of a key, instead of 5, and 0.6 KB of memory per key.
- 300 lines of curve code. Every case of `ed25519_differential` also runs through it, against two other libraries.

Processors with AVX-512 IFMA were not measured. There the library's additions are twice as fast and its square root is not, so we expect a smaller gain.

## Wrong guesses

- We expected the scalar code to lose against AVX2, and to win only by the square root. It ties on the additions.
- We expected the per-member hashes of a block to be worth a change of format. With LTO they take 1.4 ms of a 20 ms block, and the signatures took 14.
- The first estimate for a group of 400 was 8.9 µs. It left out the carry and the copies around each addition.
