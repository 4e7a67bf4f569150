# The log

## Problem

A vote waits for one `fdatasync`, twice per block, and on one machine 110 processes share a disk. A quorum waits for the
67th fastest. The log must also tell a torn tail, which is harmless, from damage that hides a safety record, which is not.

## How to write

A throwaway C program ran 100 threads with one file each. After a barrier each wrote and synced 300 KB, and 30 ms later
400 bytes. The table has the median over 8 rounds of the 67th-fastest latency in ms, for three passes over all options.
Hardware: AMD EPYC, 32 vCPU, ext4 on a virtual disk, with compilers running during the later passes.

| Option | 300 KB | 400 bytes |
|---|---|---|
| Append, `fdatasync` | 15.0, 31.9, 27.3 | 4.6, 8.1, 6.2 |
| `fallocate`, `fdatasync` | 19.0, 28.4, 23.6 | 3.9, 10.6, 5.7 |
| Zero-filled, `fdatasync` | 14.8, 28.3, 15.1 | 5.3, 10.6, 5.0 |
| Zero-filled, `O_DIRECT`, `fdatasync` | 24.6, 31.4, 26.5 | 3.6, 6.6, 4.3 |
| Zero-filled, `O_DIRECT`, `O_DSYNC` | 22.7, 28.0, 29.2 | 3.0, 4.4, 4.2 |
| Append, `O_DIRECT`, `fdatasync` | 40.1, 41.6, 43.9 | 4.7, 3.7, 5.2 |

The expectation was that zero-filled segments would win clearly, because an overwrite changes no metadata. They did not:
the sum of both writes was 20, 39 and 20 ms against 20, 40 and 34 ms for appending, and the passes differ by more than the
options. The zeros were also written before the timing began, whereas a node would write them while it votes and double
the traffic to the disk. `O_DIRECT` gains 2 to 4 ms on the small write and loses up to 10 ms on the large one.

Appending was chosen: it needs no preallocation, works on tmpfs, and the end of the file is the end of the log. This
filesystem has no journal, so on one with a journal zero-filling may gain more; that was not measured.

The finished log (`log_benchmark`, three runs) has medians of 7.5, 17.9 and 15.4 ms with a block and 2.6, 2.3 and 3.2 ms
without.

## Rollover

A new segment costs three more syncs. Creating it in a background thread was considered, but then a segment other than
the last could be torn. Instead each segment has a random length limit. Few validators roll over at any one block, and
the quorum does not wait for them. This was reasoned about and not measured.

## The page cache

On a virtual machine the first write to an unused page is expensive, and every byte of the log took a new page. Synced
records are now evicted with `POSIX_FADV_DONTNEED`, except for the last 1 to 2 MiB, and so are the journal and checkpoints.
Records are encoded into one reused buffer.

After 1.4 million trades a validator's files had 66 MiB in the page cache (`fincore`) instead of 189 to 196, in three
alternating runs as in `trade-index.md`. That is about the size of the index's runs, which are not synced and serve
lookups. The storage thread took 128, 119 and 125 ns per trade against 130, 145 and 151. The cost is that a read of an
older block goes to the disk; that was not measured.

## Compression

A step to 30,000 trades/s on 110 processes missed its target on a new disk too: 39 refusals, and a receipt after 4.7 s. The
threads' counters in `/proc` showed 244 bytes written per trade: 106 to the log, 46 to the journal, and 92 to runs of the index, which
are not synced and of which half are deleted first. That is about 0.66 GB/s for all nodes, and the disk sustains 0.55.

| On a segment, with the command-line tool | Ratio | MB/s |
|---|---|---|
| `lz4 -1` (chosen, as `lz4_flex`) | 1.59 | 470 |
| `lz4 --fast=4` | 1.51 | 459 |
| `zstd -1` | 2.19 | 209 |

The ids of the load generator share a prefix, as an exchange's usually do. Random ids would compress less.

| 100 validators, quiet machine | Plain | Every block compressed |
|---|---|---|
| `load-step`: the slowest receipt (ms). One run each, on two machines and a few commits apart | 4,652 | 835, with 380 MB/s written |
| 3,000 trades/s, alternately: cores | 3.64, 3.64, 3.62 | 3.85, 3.75, 3.82 |
| The fsync stage (ms) | 9.8, 9.3, 9.5 | 8.3, 7.2, 8.0 |
| Seal to final p50 (ms) | 48, 45, 45 | 46, 43, 45 |
| Settled per second of 100,000 offered, on tmpfs, alternately | 79,000, 78,000 | 68,000, 70,000 |

So compression wins where the disk is the limit and loses where the CPU is. Blocks of up to 2 MiB, or about 39,000 two-sided trades/s,
are compressed, and longer ones are not. A host whose disk limits it at a higher rate would gain from a greater limit.

## Torn tail or damage

Treating any bad last record as torn returns an old safety record after a bit flip. Treating it as damage leaves
validators without a record after a power loss, and then a whole cluster cannot restart. Looking for zeroed sectors fails
where a filesystem exposes stale data. A marker written after each `fdatasync` decides the question without a second
sync, and costs one 48-byte write.

## Failures on the way

- The lock was first released by closing its handle. A test that reopens thousands of times once found the directory
  still locked, presumably because another process held a reference to the handle. The lock is now released explicitly.
- Two segments with one sequence number, from copying one log over another, would have made positions ambiguous. Such a
  directory is now refused.
