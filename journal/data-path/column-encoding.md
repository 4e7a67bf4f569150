# Batches by column

## Problem

With random trade ids and 2,000 members, a validator received about 100 bytes per trade and stored 256. Zstandard and LZ4 find little in a random id, although its
text wastes a quarter to a half of its bits. LZ4 also misses the second confirmation of a trade, which lies beyond its window of 64 KB. On links of 100 Mbit/s those
bytes are the limit. Zstandard also decodes some invalid frames differently with and without BMI2, so a faulty producer could give two nodes different batches.

## Decision

Runs and the log use [one encoding by column](../../docs/internals/data-path.md#columns), which restores the signed bytes. It has no entropy coder, and Zstandard is gone.

The figures are per two-sided trade, from a throwaway program with the traffic of `bench`, runs of 22 KB, and thin LTO. Times are the best of seven, on a busy AMD EPYC
without AVX-512, where repetitions differ by up to 50%. Decoding includes parsing and the batch ids. *Mixed* ids are half UUIDs and half 45-character UTIs.

| Members, trades, ids | Plain (bytes) | Runs: Zstandard → columns | Block: LZ4 → columns | Decoding runs (ns): Zstandard → columns | Encoding the block (ns): LZ4 → columns |
|---|---|---|---|---|---|
| 2,000, 20,000, mixed | 143 | 101 → 75 | 125 → 45 | 467 → 451 | 269 → 485 |
| 2,000, 50,000, mixed | 133 | 94 → 70 | 119 → 41 | 414 → 492 | 389 → 675 |
| 40, 1,500, mixed | 126 | 89 → 66 | 105 → 39 | 363 → 336 | 200 → 194 |
| 40, 200,000, mixed | 110 | 82 → 63 | 105 → 36 | 219 → 218 | 265 → 521 |
| 40, 20,000, UUIDs | 105 | 65 → 46 | 98 → 27 | 239 → 257 | 188 → 199 |
| 40, 20,000, a prefix and a counter | 79 | 26 → 17, padded to 26 | 34 → 11 | 137 → 221 | 123 → 177 |

That build looked for a step only in groups with a range of 64 or more. The limit is now 8, with which the first design had 2 bytes less in runs and 1 less in blocks.

The floor for mixed ids is 23.3 bytes of entropy per id, twice in the streams and once in the log, plus 80 bytes of nonce and signature per batch. In the first row
that is 55 and 32 bytes, before any other field.

On a devnet with 400 members at 8,000 trades/s (`scripts/measure_cpu.py BINARY N 6 8000 --producers 2 --leaders 1 --participants 400`), the log fell from 122 to 58
bytes per trade. Those are single runs of builds that differ in other changes too, and the first was overloaded.

## What was tried

| Design | Result |
|---|---|
| One bit stream per column, a table lookup per character, and a second parse of the restored bytes (`e7cbbbc`) | The same bytes, but runs decoded in 771 ns where Zstandard took 489. The guess that columns are cheaper than Zstandard by themselves was wrong |
| Characters collected by alphabet and converted at once with `hex-simd` and `base64-simd`, integers unpacked by group, and the table of a batch's trades built while its bytes are written | 451 ns. Kept. A property test and a fuzz target compare that table with the parser's |
| Directory indexes for names | Not built. Nodes at different heights have different directories, and the log would need one to decode. The names of `bench` share a prefix, so real names will cost 2 to 3 bytes more per confirmation of a small batch |
| Trade digests as the key for repetitions | Not built. A truncated digest would let a collision make a block unreadable on every node, and a table of whole digests is larger than the one of ids |

The fuzz target ran 4.5 million inputs without a failure.

## The cost in the log

Encoding a block costs up to twice as much as LZ4, and earlier releases wrote blocks above 2 MiB as they were. The first limit for columns was 8 MiB. A validator with one
core then spent 0.7 µs per trade in its storage thread at 100,000 trades/s, and 18% to 20% of its time in an overload. The limit is now 4 MiB, which holds about 58,000
trades/s of 2,000 members. The effect of that step was not measured.

An earlier release would take a record of the new encoding for damage, and might truncate the log. So envelopes have version 4, and the file `links` is rewritten before the first new block.

## The journal

The journal repeated `delivery_start`, the height and four bytes of `leaf_index` in each entry. Grouping by those takes 34 bytes instead of 48. With 44 in the log and 49 in the index,
a trade should take 127 bytes. That sum was not confirmed at 2,000 members and 40,000 trades/s.

## What failed

A test damaged a block by searching the log for the text of a trade id. It found none, and then waited forever for the end of a healthy feed. It now damages the signature.

## The encoder and the decoder again

On two-core validators with 2,000 members at 40,000 trades/s, encoding the block took 36 ms, beside 65 ms of execution, and both precede the vote. Most of it was cache misses: the encoder compared each name
and each repeated id through a pointer into an earlier batch.

| Change | Effect |
|---|---|
| The table of names holds them by value | No read of an earlier batch |
| A repetition is found by the whole trade digest, which verification has already computed | The second confirmation's bytes are not read. The objection above to a table of whole digests was wrong: it is smaller than the ids and terms that it replaces |
| Prefetch instructions for the next batches | Their four allocations load while the current batch is encoded |
| Offsets are packed with 64-bit instead of 128-bit words. Widths of 57 to 63 bits become 64 | Half the time per integer |
| The decoder checks the characters of ids once per run | Only the alphabet of raw bytes can hold a control character |
| The digests of small batches are computed together | A batch of 15 trades left most SIMD lanes empty |

The figures are ns per trade in one process, with 2,000 members, blocks of 20,000 trades and random ids, on a busy AMD EPYC (Zen 3). Each is the fastest tenth of the blocks.

| | Before | After |
|---|---|---|
| Encoding a block | 399, 408 | 310, 319 |
| Decoding its runs | 543, 545 | 500, 501 |
| Digests | 341, 342 | 256, 260 |
