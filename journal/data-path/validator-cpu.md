# The CPU of a validator

The data path had [doubled a validator's CPU time](one-machine-limits.md#the-cpu-of-a-validator-has-doubled). The aim was to halve it. **It fell by 10 to 20%.**

Figures are milliseconds of CPU time per second and validator, from `scripts/measure_cpu.py BINARY 25 6 3000 30000` on 12 reserved vCPU of an AMD EPYC. Builds loaded the other 20,
and unchanged threads varied by up to 18% between runs. Each figure is one run.

## Roofline

| At 30,000 trades/s, by `perf` | Before | Least without a change of formats |
|---|---|---|
| 420 chunks per second, with acknowledgements and heartbeats | 70: kernel 26, signatures 10, Tokio 9, allocator 7, TLS 4 | About 25, with full compressed chunks |
| Decoding and verifying batches | 22 | 20 |
| Replay | 24 | 24 |
| Log, trade index and journal | 20 | 18 |
| Member index | 15 | Its limit is 30 |
| Four certificates and four votes | 6 | 6 |

The last column is an estimate. Only the first row has much headroom, so even that would save a third. A chunk costs over 100 µs whatever its size: a wake-up, a signature and a write, all with cold caches.
The rows that grow with trades take 2.2 µs per trade without the member index, so 200,000 trades/s need 0.44 cores before any networking.

## Changes

| Change alone | Measured | 3,000 trades/s | 30,000 trades/s | Kept |
|---|---|---|---|---|
| Runs compressed with Zstandard, level 1 | Protocol thread | 22.5 → 20.9 | 84 → 61 | Yes |
| The member index encodes each result once, and resolves names per batch | Its thread | 3.5 → 2.2 | 21 → 23, near its limit | Yes |
| The log reuses its compression buffers | Storage thread | 2.5 → 1.9 | 11.6 → 9.5 | Yes |
| Names hash as two integers, and a small batch gets a small hash buffer | Verifier | 5.1 → 4.6 | 19.3 → 17.4 | Yes, although within the noise |
| Idle storage and index threads poll less | Their wake-ups per second | 31 → 15 | 35 → 27 | Yes |
| A batch's names are allocated at once | | | | No: pending confirmations exceeded their memory limit in two tests |
| The flush delay restarts after a full chunk | Chunks in 9 s | | 2,015 → 1,985 | No |
| The indexer may use 5 s of its share in advance, and gets blocks of 50,000 leaves from memory (`ca9a818`) | Its thread | | 23 → 33 | No |

The last row was a wrong guess: an indexer that stays at the tip was expected to use less than one that reads the log. Compressed chunks still average 7.7 KB.

## Compression

Only the producer compresses, and every node saves chunks, packets, TLS and hashing. Decompression takes 4 ms per second at 30,000 trades/s.

The ids of `bench` share a prefix and a counter, which flatters the ratio. The second row is from a generator, not in the repository, with random UUIDs, prices spread 100 times as widely, and quantities without lots.

| Trades | Ratio | Chunks in 9 s | Protocol thread | Whole validator |
|---|---|---|---|---|
| `bench` | 2.01 | 3,799 → 2,015 | 84 → 61 | 175 → 146 |
| Random UUIDs | 1.58 | 3,704 → 2,507 | 76 → 70 | 165 → 160 |

A payload may expand threefold at most, and a producer pads one that would exceed that. A faulty producer can therefore cause three times the work per byte that it could before.
Several signers' batches are compressed together, so a chunk's length reveals how similar they are to whoever can watch a producer's encrypted connections.

The simulator does not compress. Its scenarios size their load in bytes, and their trades would shrink until no link was saturated. Unit tests and every test on real processes do compress.

## 100 validators

An otherwise idle machine with 32 vCPU ran `89cd8b8` and `656cad4` alternately. The latter still had the indexer's credit, which cost about 0.7 cores at 30,000 trades/s. The commands were
`scripts/measure_cpu.py BINARY 100 8 3000 30000` and `hinterland-scenarios measure --network ordinary -- --rate 30000 --duration-s 14 --warm-up-s 4`.

| | Before | After |
|---|---|---|
| 3,000 trades/s: cores | 6.48, 5.86, 5.67 | 5.29, 5.07, 4.72 |
| p99 (ms) | 550, 547, 545 | 547, 546, 544 |
| 30,000 trades/s: cores | 25.1, 23.8, 23.0 | 21.8, 20.4, 21.7 |
| p99 (ms) | 803, 761, 738 | 702, 684, 799 |
| The same on `ordinary`: p99 (ms) | 1,167, 2,640, 1,052 | 894, 854, 955 |
| A validator receives (Mbit/s) | 28.0, 27.8, 29.0 | 14.0, 13.9, 13.8 |
| The vCPUs waited for the host (s) | 20, 11, 1 | 10, 1, 26 |

In the warm-up round they waited over 120 s. Its p99 at 30,000 trades/s was 12,296 and 1,245 ms before, and 805 and 2,386 ms after.

A second machine ran `89cd8b8` and `c32a5ac`, which lacks the credit.

| 30,000 trades/s | Before | After |
|---|---|---|
| Cores | 23.4, 23.1, 23.4 | 20.1, 20.3, 20.9 |
| A validator (ms/s) | 201, 199, 202 | 172, 173, 178 |
| p99 (ms), and that of the warm-up | 768, 739, 735; 6,410 | 698, 702, 710; 718 |
| The same on `ordinary` | 1,171, 1,049, 1,234; 1,334 | 854, 858, 851; 909 |

## Higher rates

These are single runs of 16 s on `ordinary`, with 16 validators on 12 vCPU. The build had the indexer's credit and the restarted flush delay. At 65,000 trades/s, p99 was 1,098 ms and a validator received 34 Mbit/s.
Offered 110,000, the chain settled 63,000 per second, with 3 missed slots and no term change, and 4,000 trades had no result 8 s after the load. The links were half idle, so the CPU was the likely limit.

## The cost per peer

From 25 to 100 validators, the protocol thread of a producer grows by about 0.4 ms/s per validator at 3,000 trades/s, and by 1.1 at 30,000. The two sizes ran on different machines. Acknowledgements
are most of its messages, and are limited to 4,000 per second. With 1,000 validators it also writes 80 copies of each chunk, and 2,000 statuses per second. Compression halves those copies. The
[collapse at that size](thousand-validators.md#one-validator-per-machine) was not run again, and its cause remains unknown.

## Only reasoned about

| Option | Why not |
|---|---|
| Chunks above 12,000 bytes | They exceed an idle connection's congestion window, and a relay takes 2 ms per KB at 100 Mbit/s |
| One signature check for several chunks, through the hash chain | It saves at most 6 ms/s now. Chunks arrive singly from different relays, so each would wait for a later one |
| No check of a chunk that comes from its producer | That is 2 chunks of 25, and an honest relay would forward invalid signatures |
| A member index only on nodes that have served a read | Clients read from a random validator, so most statements would find no index |
