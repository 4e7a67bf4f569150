# The cost of signatures

## Problem

With 110 nodes on one machine, [BLS and Ed25519 verification](../data-path/data-path.md) were each about a quarter of the CPU time, and both
are on the path from sealing to finality. The formats and every verdict had to stay the same.

Hardware: AMD EPYC (ADX, AVX-512 IFMA), 32 vCPU. Other builds kept the load average at 70 to 200, so times are CPU time, and
medians moved by up to 40% between runs. The tables of options therefore give the minimum of 100 interleaved samples, from a
scratch program that is not in the repository.

## Result

`cargo run --release -p hinterland-types --example signatures` at `fd7d752` and `b79f7c5`, alternately. Times are in µs, and the
first two columns are the warm medians of three runs. The last is the median of 32 simultaneous copies with evicted caches.

| Operation | Before | After | 32 copies, cold |
|---|---|---|---|
| Verify 1 Ed25519 signature | 38, 38, 43 | 20, 20, 20 | 46 → 24 |
| Verify 4 | 107, 102, 119 | 53, 53, 51 | 121 → 58 |
| Verify 40 under 40 keys | 758, 902, 948 | 402, 390, 389 | 953 → 450 |
| Sign a vote | 128, 141, 125 | 121, 121, 121 | 151 → 129 |
| Verify a certificate, n = 100 | 935, 1,050, 902 | 856, 820, 794 | 1,110 → 878 |
| The same, after voting for it | 1,274, 1,026, 918 | 737, 783, 789 | 978 → 817 |
| The same, n = 1,000 | 2,416, 1,677, 1,702 | 968, 1,083, 1,024 | 1,829 → 1,089 |
| Sum 667 votes (since reverted) | 659, 554, 410 | 306, 310, 302 | 439 → 340 |

The nodes of a devnet use 10% less CPU ([below](#aggregates-or-individual-votes)). That is less than the 17% that two quarters
and these ratios predict. In a profile of the nodes and the load generator, BLS is now 16% and Ed25519 8%.

## Ed25519

Each row is one change to the first, except the last two.

| Option | 1 signature | 4 | 40 | Kept |
|---|---|---|---|---|
| `ed25519-zebra`, which used the AVX2 backend of `curve25519-dalek` | 38.1 | 99 | 733 | |
| The IFMA backend | 24.2 | 69 | 608 | Yes |
| Cached decompressed keys | 33.1 | 82 | 560 | Yes |
| No overflow checks inside `curve25519-dalek` | 35.0 | 92 | 734 | Yes |
| All three | 19.0 | 51 | 368 | Yes |
| All three, and a precomputed table per key (30 KB for one signature, 10 KB in a batch) | 26.8 | 68 | 377 | No |

- **The IFMA backend was not compiled in.** The library detects the processor at run time, but builds that backend only with a
  `cfg` flag, which `.cargo/config.toml` now sets. A `RUSTFLAGS` variable replaces the flag, and the build then uses AVX2.
- **The cache needs our own verification equation**, because the batch verifier of `ed25519-zebra` takes only compressed keys.
  That library still signs.
- **Overflow checks** apply to dependencies too. Removing them shows no gain for 40 signatures on AVX2; on IFMA it is 608 → 512.
- **Tables per key were expected to win, and lost.** The 30 KB table uses the serial backend. The batch version scans the
  scalars of all 40 keys however few have signed, and it suffers most from evicted caches (median 558 against 423 µs for 40).
- A table for the base point in a batch changed nothing (373 against 368 µs).
- Caching `2¹²⁸·A` too halves the doublings of a single verification (19.0 → 16.0 µs). It was not kept: it saves 3 µs a few
  times per block, and makes a cache miss 7 µs slower.
- `ed25519-simd` has no run-time detection, and `solana-ed25519` has no IFMA backend. Neither was measured.

Of the 9.2 µs per signature in a batch of 40, 3.9 are the square root that decompresses `R`. The library computes it serially.

## BLS

| Step | Before | Option | After | Kept |
|---|---|---|---|---|
| Two Miller loops | 411 | One loop with shared squarings | 337 | Yes |
| | | One plain loop, and one with precomputed lines for the generator (`blstrs`) | 205 + 148 | No |
| Sum of 67 keys; of 667 | 73; 715 | Batched affine addition | 50; 402 | Yes |
| | | The same on the absent keys, which are subtracted from the total | 29; 202 | Yes |
| Hash to the curve | 44 | Reuse the point from signing the vote | 0 | Yes |
| Sum of 67 votes; of 667 | 26; 259 | Batched affine addition | 22; 148 | No: [wrong outside G1](../reviews/assumption-audit.md#fixed) |
| Decompression and subgroup check | 45 | | | |
| Final exponentiation | 288 | | | |
| The whole of `blst`'s `verify` | 774 | Without the `portable` feature | 788 | No |

- **The single loop was thought to need `unsafe`.** `blst_fp12::miller_loop_n` is safe, and `blstrs` wraps the hash to the curve.
  `blst` cannot combine shared squarings with precomputed lines.
- **`portable` costs nothing**, although its build script prints "without ISA extensions": the profile shows the ADX routines.
- **Signing** is the hash (44 µs) and one constant-time multiplication (64 µs). Nothing was found to remove.

| Library | Miller loops | Final exponentiation | All steps, n = 100, with the hash |
|---|---|---|---|
| `blst`, as kept | 337 | 288 | 743 |
| `mcl` 4.50 through the safe `mcl_rust` | 370 | 220 | 701 |
| `mcl` through its C interface, with shared squarings and precomputed lines | 283 | 220 | 614 |
| `ark-bls12-381` 0.5, default features | 1,614 for both steps | | |

The last column is a sum of measured steps, with half of `mcl`'s time for 67 keys. `mcl` is the fastest, but its 17% is under 3%
of a node's CPU time, and needs `unsafe`, CMake and a C++ compiler. Its safe interface gains 6%.

## Aggregates or individual votes

`2c56a55` replaces BLS with lists of Ed25519 votes that are verified in one batch, and the next commit removes it. It has every
Ed25519 gain above. The devnet has 100 validators and its data on tmpfs. The load is
`hinterland bench --rate 3000 --duration-s 13 --warm-up-s 2`, in nine alternating rounds. Every run verified all its results.

| | BLS before | BLS after | Ed25519 votes |
|---|---|---|---|
| Cores of all nodes: mean (range) | 4.37 (3.71 to 4.97) | 3.93 (3.29 to 4.26) | 3.82 (3.22 to 4.29) |
| Mean CPU of a validator (ms/s) | 36.2 | 32.2 | 31.3 |
| Seal to final p50 (ms): median (range) | 76 (42 to 146) | 93 (68 to 145) | 96 (94 to 188) |
| Sign a vote (µs) | 128 | 121 | 14 |
| Verify a certificate after voting, n = 100 (µs) | 1,026 | 783 | 629 |
| The same, n = 1,000 | 1,702 | 1,024 | 4,859 |
| Signature bytes per certificate, n = 100; 1,000 | 48 | 48 | 4,292; 42,692 |
| Bytes of a JSON receipt, n = 100 | 1,658 | 1,658 | 10,336 |

The times per operation are medians of the three runs. "After" used less CPU than "before" in eight of the nine rounds.

**Seal to final is not resolved**, because the other builds dominate it. "After" was slower than "before" in seven of these nine
rounds. It was faster in all three rounds on disk (130 to 180 against 215 to 505 ms), in all three with 60 ms blocks (134 to 214
against 164 to 974), and in four of six rounds with the three devnets running at once. Individual votes beat "after" in four of
those twelve rounds. The comparison needs a quiet machine.

BLS stays. At 100 validators individual votes save about 3% of the CPU, which is within the spread of the runs, and make a receipt
six times as large. At 1,000 they take almost five times as long to verify, and a leader would send 43 MB per certificate. They
have two advantages that were not measured: the leader could verify votes as they arrive, and it finds an invalid vote in 20 µs
in place of 800.

## Tests

`ed25519_differential` compares verdicts with `ed25519-zebra` and with `ed25519-consensus`, whose arithmetic is independent. It
passes on the IFMA, AVX2 and serial backends. `bls_differential` compares with the high-level interface of `blst`. Removing the
subgroup check, the cofactor, the random weights or the range check of `s` each fails a test. Removing the check for an identity
key fails none, because the identity signature, which alone could match that key, is rejected first.
