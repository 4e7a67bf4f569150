# The trade index

## Problem

Every confirmation is looked up by identity, and nearly every lookup is a miss. The targets were 0.1 µs per miss, a few
tenths of a µs per insert at up to 250,000 inserts a second, and 512 MiB for a validator with 260 million entries.

All figures come from `cargo run --release -p hinterland-storage --example index_benchmark DIRECTORY ENTRY_COUNT` on an
AMD EPYC with 32 vCPU and ext4 on a virtual disk, at a load average of 17 to 36 from other work. The benchmark checks
every answer. Its keys are uniform, as digests are. The figures for 260 million entries are from tmpfs.

## fjall or sorted runs

Commit 70287f7 has the index on fjall 3 as `fjall_benchmark`, and 016cd75 removes it. With default options its
3 million misses did not finish in two minutes: the profile showed it reading and checksumming blocks. The figures below
are with `filter_block_pinning_policy` and `index_block_pinning_policy` set to `PinningPolicy::all(true)`. The two ran
alternately, three times each, with 5 million entries. The third fjall repetition hit a 60 s timeout before its hits.

| | Sorted runs | fjall |
|---|---|---|
| Insert, CPU of all threads (ns) | 406, 276, 366 | 5,544, 5,156, 6,798 |
| Miss (ns) | 198, 119, 163 | 4,986, 6,325, 5,481 |
| Miss in a batch (ns) | 67, 46, 58 | 3,609, 6,161, 6,296 |
| Hit (µs) | 7.6, 8.7, 10.7 | 9.4, 19.1 |
| Peak memory (MiB) | 42, 43, 40 | 212, 210 |

Sorted runs won. They need no journal, their entries have a fixed size, and one filter covers all runs, so a miss costs
one cache miss. Runs and filter are both ordered by the salted hash, so one of the filter's 256 shards can be rebuilt
from a slice of each run, without holding two filters in memory. The filter is `sbbf-rs-safe`, the checksum `xxhash-rust`.

## Steps

Each figure is from a single measurement.

| Change | Effect |
|---|---|
| First version: a heap merge, one merge at a time | 20 million entries: insert 986 ns of CPU, miss 502 ns, hit 45 µs |
| A long merge also merges the runs that arrive meanwhile, and a linear search replaces the heap (measured together) | 598 ns, 391 ns, 11 µs |
| `find_entries` probes the filter for a whole batch under one lock | 5 million entries: a miss falls from 226 to 64 ns |
| Filter shards double while they are small, and memtables are preallocated | Both were visible in the profile; not measured alone |
| Flushes are throttled beyond 24 runs | 260 million entries: from over 400 files to about 30, and a miss from 16.2 to 1.1 µs |
| The filter stops growing at 256 MiB instead of 352 MiB | Peak memory falls from 493 to 397 MiB. A miss rises from 1.1 to 4.2 µs, and in a batch from 0.44 to 1.0 µs |

The nested merge was a wrong guess at first. It was meant to bound the number of runs, but at 3 million inserts a second
the outer merges never finished. Only backpressure bounds it.

## The cost per trade in a node

With 110 nodes on one machine, the flush, the merge and the checkpoint thread took 0.8 µs per trade on each node. The
figures here are ns of CPU per trade and validator, from `/proc/PID/task/*/schedstat`, on `devnet up --validators 4
--producers 2 --leaders 1` under `bench --signing agent`. The builds had no LTO, and the load average was 55 to 200.

| `--rate 100000 --duration-s 14`, alternating | Before | After the first two steps below |
|---|---|---|
| Flush thread | 358, 384, 431 | 161, 139, 160 |
| Merge thread | 215, 223, 219 | 86, 80, 79 |
| Page faults per validator, thousands | 80, 72, 88 | 52, 52, 53 |
| Median peak memory of the validators (MiB) | 159, 153, 164 | 122, 132, 125 |

The last two rows include the journal, the log and the API's cache. `index_benchmark` with 5 million entries, alternating,
went from 846, 754 and 758 ns per insert to 304, 274 and 380 after all steps, and from 41 to 34 MiB.

The steps were measured once each, at 30,000 trades/s beside a devnet of the old version. Changes in one row were not
measured separately.

| Step | Old, new |
|---|---|
| Reuse the memtable and the sort's buffers, sort `u64` keys, serialise an entry with one write, decode one page at a time, and merge 6 to 11 small runs instead of 4 | Flush 428, 325. Merge 168, **246** |
| Keep entries encoded, copy 256 at a time in a flush, and select a merge's minimum without a branch | Flush 349, 133. Merge 147, 96 |
| Encode an entry from three whole words | The memtable's insert falls from 2.5% to 1.7% of a validator's samples |

- Borsh was the wrong suspect for the flush. In the page encoder 85% of the samples were on the load of the next entry,
  one cache miss at a time. An `IndexEntry` also takes 64 bytes in memory, not 48, because of the alignment of `u128`.
- The wider merge was slower at first. `min_by_key` over the inputs' hashes was its largest cost.
- Growing the filter fourfold instead of twofold (0d1e301) was removed again. Alternating, the flush took 212, 187 and
  182 ns against 213, 230 and 181, but probes of the larger filter took 2.7, 2.5 and 2.8% of the samples against 2.3, 2.4
  and 2.5%.
- Each node draws its memtable's capacity and its merge ratio at random, so that a quorum does not merge at one block. The
  effect on latency was not measured. A hit reads more runs with a greater ratio: 4 to 15 µs against 10 to 12.
- The API cached at least one block, and up to 8 MiB of them, on validators that nobody reads. It now stops after 8 blocks
  without a read. With all changes, a validator's peak after 60 s at 3,000 trades/s is 34 to 41 MiB instead of 52 to 55.

The aim was 0.3 µs for the index and the journal together. They take about 0.55: flush 0.15, merge 0.09, journal 0.16,
and by their share of the samples 0.08 for the filter's probe and 0.06 for the memtable's insert. The largest remaining
costs are loops over memory that is not in the processor's cache.

## Entries of 42 bytes

`members-one-core` stored 132 to 134 bytes per trade, against a limit of 130. An entry had 16 bytes for its delivery, height and leaf index, of which 10 suffice until the year 2448, for 2³² blocks and for 2²⁴ results in a block.
Both digests keep their 16 bytes. The benchmark now stores 126 bytes, in one run. In one network with 2,000 members at 40,000 trades/s, three validators with the old pages used 7.20, 7.06 and 6.90 s of CPU time, and three with the new ones 7.08, 7.12 and 6.88 s.

Each page names its layout, and one with a value that does not fit keeps the old one. So there is no new limit, and no migration: the old pages are valid, and the next merge converts them.

| Not built | Reason |
|---|---|
| One layout per run | A merge would have to know in advance that every entry fits, so the output of an old run would stay wide for ever |
| 40 bytes, with values relative to a base in each page | It saves 2 more bytes, which the limit does not need |
| Scanning the old runs, instead of reading their summaries | The first start of the new release would read the whole index |

## What misses the target

A single miss in a large filter waits for memory, so only batches reach 0.1 µs. With 260 million entries the filter has
about 8 bits per entry, each false positive reads a page of every run, and a miss costs 1 to 4 µs. The smaller filter was
kept because 493 MiB leaves nothing for the rest of a validator, and because an index of that size corresponds to 3,000
trades a second, where 4 µs per lookup is about 1% of a core. Lookups in runs that are not in the page cache were not
measured.
