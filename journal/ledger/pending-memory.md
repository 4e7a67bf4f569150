# The memory of pending confirmations

## Problem

A [review](../reviews/protocol-review.md#fifth-pass-groups-leads-compression-and-frames) measured 1,500 bytes per confirmation that is pending in
a batch of its own, or 750 MB per participant at the default quota. A member who submits trades one at a time causes that without
any malice. The trade itself is under 100 bytes. The rest was two bitmaps of 128 bytes, a decoded `Batch` with its tables of names,
records and digests and its verdict, two nodes of the trie, and the record in the index.

## Decision

A group with at most 4 pending trades is one byte string in memory: two lists of indexes and the encoded batch. Each access decodes
it. The limit is on the pending trades and not on the batch's length, because a batch of 4 with one pending trade is never compacted.
With 4, the smallest decoded group costs about as much per confirmation as a batch of one. No root, rule or snapshot changes.

These options were only reasoned about:

| Option | Why not |
|---|---|
| A quota on groups | A member who submits single trades would reach it long before `pending_quota`, and accounts would need a new committed field |
| Merging small groups in the commitment | It changes `state_root` and the snapshot's format |
| Bitmaps of variable length alone | It saves about 250 of the 1,500 bytes |

## Measurements

A temporary program left 200,000 confirmations pending in one ledger, in blocks of 1,000, and read the growth of its resident memory
with `mimalloc`. A *padded* batch repeats each trade 4 times, so that a quarter is pending. AMD EPYC, 32 vCPU, load average about 80,
one run each. Both versions gave the same block ids, before and after expiries, in all 14 cases that ran.

| Pending trades per batch | Bytes of `trade_id` | Bytes before | Bytes after | Padded, before | Padded, after |
|---|---|---|---|---|---|
| 1 | 20 | 1,582 | 620 | 1,858 | 758 |
| 2 | 20 | 946 | 469 | | |
| 4 | 20 | 615 | 493 | | |
| 5 | 20 | 626 | 655 | 930 | 930 |
| 10 | 20 | 453 | 466 | | |
| 1,000, or 250 if padded | 20 | 373 | 370 | 699 | 697 |
| 1 | 376 | 1,889 | 1,134 | 3,462 | 2,253 |
| 5 | 376 | | | 2,635 | 2,599 |

The price is decoding. A block in which 10,000 batches of one expire took 49 ms instead of 25, and 205 ms instead of 43 if they were
padded and had the long ids.

The wall time of `cargo run --release -p hinterland-ledger --example replay FILTER` varied by a factor of two on that machine. The table
therefore has the instructions of the whole program in millions, from `valgrind --tool=cachegrind`, which include generating and
building the blocks. In parentheses is the median of nine runs of `total`, in µs per trade, whose ranges all overlap. The last column
adds the change that gave `IdentityTable` one probing loop instead of three.

| `FILTER` | Before | Encoded groups | And one probing loop |
|---|---|---|---|
| `Agent/100000` | 11,099 (1.15) | 11,123 (1.23) | 11,125 (1.18) |
| `TwoSided/100000` | 15,659 (1.87) | 15,699 (1.93) | 15,693 (1.92) |
| `Delayed/100000` | 16,086 (2.42) | 16,134 (2.54) | 16,139 (2.58) |
| `Delayed/1500` | 16,395 (6.11) | 16,829 (5.76) | 16,831 (6.08) |

Small blocks have many small groups, and take 2.7% more instructions.

## Quota units and compaction by size

The review had taken a batch of one for the worst case. It is not: a `trade_id` of 100 characters can have 400 bytes, and padding stores
it four times, in a batch of any size. That is 2,600 bytes with the ids above, and by extrapolation 2,700 with the longest, or 1.4 GB at
the default quota. The extrapolation was too low: the measurement below gave 1.7 GB. No representation in memory removes the
padding, because a snapshot must reproduce the batch id. Two [ledger rules](../../docs/internals/ledger.md#confirmations) now bound it:

- A confirmation uses one unit of `pending_quota` per started 40 bytes of its `trade_id`. The account's `pending_count` holds the sum, so
  no format changes, and checkpoints, snapshots and write sets carry it.
- A group is also compacted when its batch exceeds 256 bytes per pending unit. The size includes 32 bytes per name, because an encoding
  may repeat a name for each trade, and the decoded table then does too. A compacted batch has at most 190 bytes per unit, so a group
  must lose a quarter of its units before this rule copies it again.

These options were only reasoned about:

| Option | Why not |
|---|---|
| Charging the signer for the bytes that its groups retain | A replacement in a padded batch would need quota, so `quota_exceeded` could answer a confirmation that is pending, which clients do not expect. An honest member whose batches are three quarters matched needs the same budget, so the bound is no lower |
| Refusing a confirmation whose units exceed the rest of the quota | It saves at most 9 units, and a short id would be accepted after a long one was refused |
| Compaction by size alone | With ids of 400 bytes it must either copy a group at each match, or allow about 1,500 bytes per confirmation |

A temporary program submitted batches of one signer to one ledger until the first `quota_exceeded` at the default quota, and read the
growth of its resident memory with `mimalloc`. Padding is three refused trades per pending one. AMD EPYC, 32 vCPU, load average about
100, one run each. The cases include the worst of a sweep over 135 combinations at a quota of 50,000.

| Pending trades per batch | Bytes of `trade_id` | Padding | MB before | MB after | Pending after |
|---|---|---|---|---|---|
| 1,000 | 40 | None | 190 | 191 | 500,000 |
| 1 | 40 | None | 365 | 366 | 500,000 |
| 5 | 40 | Ids of 40 bytes | 568 | 564 | 500,000 |
| 5 | 40 | Ids of 56 bytes | 567 | 570 | 500,000 |
| 5 | 40 | Ids of 8 bytes, and 30% of the trades repeat their names | 549 | 568 | 500,000 |
| 5 | 40 | Ids of 40 bytes, and all trades repeat their names | 732 | 321 | 500,000 |
| 5 | 40 | Ids of 400 bytes | 1,262 | 319 | 500,000 |
| 1 | 400 | None | 528 | 65 | 50,000 |
| 5 | 400 | Ids of 400 bytes | 1,699 | 172 | 50,000 |

The worst case is now that of the third row, which an honest member reaches when three quarters of each batch are matched. Only the
last two rows are limited by the units, and the two before them by compaction alone.

The `replay` example, in millions of instructions as above:

| `FILTER` | Before | After |
|---|---|---|
| `Agent/100000` | 14,806 | 14,803 |
| `TwoSided/100000` | 21,065 | 21,096 |
| `Delayed/100000` | 21,756 | 21,795 |
| `Delayed/1500` | 19,304 | 19,320 |

These builds had no link-time optimization, so their counts are not comparable with the earlier table.

## What remains

[A shared pool](pending-pool.md) limits the sum over participants. The index keeps up to three removed records per live one, of about 90 bytes each,
whatever the ids. The measurements above remove none.

One member can still hold about 570 MB. The default quota promises it 500,000 confirmations, and the rules keep up to 256 bytes of batch for each, or
128 MB, beside an index of 45 to 180 MB. A lower default would refuse large files, and changes no existing chain; the operators can lower the quota.
`the_default_quota_of_one_member_fits_in_256_mib` is an expected failure.
