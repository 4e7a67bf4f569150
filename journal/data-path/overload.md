# Overload: the block size limit and the order of a full block

**Superseded** by [flow control](flow-control.md) and [burst isolation](bursts.md), in which the producer sets the size limit.

## Problem

The baseline did not degrade under overload, it collapsed. Offered 30,000 two-sided trades/s on 110 processes, it settled 490
per second. A validator received 318 MB for 13 MB of settled trades, and the chain went through 27 terms in 15 s.

The figures are single runs of `hinterland bench --duration-s 10` (12 in the first two rows) on an AMD EPYC with 32 vCPU and
ext4 on a virtual disk, each on a new virtual machine. They vary by a factor of two or more with the state of its memory (see
below), so only large differences count. Changes to the [cost of a trade](../ledger/trade-path.md) landed between the rows.

| After | 30,000 two-sided trades/s | Higher rates |
|---|---|---|
| Baseline | 90,442 of 360,000 settled | |
| Streamed batches, and fetches that wait by size (`bde3af5`) | 136,707 of 360,000; 9 terms | 100,000 agent: 33% settled, 33 terms |
| A size limit from measured replay time, no work in a stall (`6f9c9e5`), packed batches | All settled, p99 6.5 s; 3 terms | 150,000 agent: 94% settled |
| A slowly rising baseline for that measurement (`9e8bf3d`) | All settled, p99 6.9 s; no term change | 60,000 two-sided: 46% settled |
| Blocks filled by age, and fourfold growth (`1ed15df`) | p99 3.6 s on a new machine, then 1.1 s | 60,000 two-sided: all settled, p99 0.95 and 1.2 s |

The two changes of the last row were measured only together.

## The four loops

1. **Fetching what is merely slow.** A proposal overtakes its block on the control lane. After 25 ms every validator asked the
   leader for the whole block, which slowed the real one further. The wait now grows with the expected size.
2. **A limit that forgot.** It started at its maximum, fell by at most half, and rose by a quarter after every small block. A
   stall ends with small blocks, so each recovery was followed by another huge block. The limit is now the size that the last
   measurement supports, and a small block can raise it only as far as it proves.
3. **Work from every standby.** Each standby asked the next primary for a full block as soon as it had proposed, and lost its
   term before that block was replayed. In a stall a standby now asks for nothing but its own small block.
4. **Fairness that split trades.** Equal shares per participant put one side of most trades into a later block than the other.
   Each such confirmation was stored as pending, at 27 µs at first, so blocks got slower and the backlog longer.

## Wrong guesses

- Streaming was expected to end the collapse, since it removes most repeated decoding. It left loops 2 to 4 as they were.
- Subtracting the latest confirmation round from the first round's latency overshot. Under overload that round is slow too, so
  replay looked fast. The subtracted time now rises by at most an eighth plus 10 ms per round.
- Making pending confirmations cheap (3 µs per trade) did not suffice. Their tables still grew on all nodes at once.
- The disk seemed to write only 300 MB/s. A profile put 24% of all CPU time in `clear_page_erms`: on these virtual machines the
  first touch of a page is slow, 1.8 GB/s for all 32 vCPU together. That allows each of 110 nodes 16 MB/s of growth, and explains
  why a first run is much worse than a second. Huge pages made first runs worse still (seal to final p99 of 201 and 221 ms at
  3,000 trades/s, against about 70), and gained about 5 ms once memory was warm, so they stay off.

## The cost of selecting batches

`Mempool::select_batches` collects every queue into a vector for each build, also without an overload. A temporary test took the best of
50 calls on the same busy machine, with batches of one confirmation. Half of them were excluded as part of an unfinalized block, and a quarter in the last row.

| Signers × batches | Whole call | Filtering and collecting | Filtering alone |
|---|---|---|---|
| 40 × 4 | 27 µs | 19 µs | 17 µs |
| 1,000 × 4 | 0.93 ms | 0.58 ms | 0.50 ms |
| 40 × 150 | 3.2 ms | 2.4 ms | 2.4 ms |
| 40 × 5,000, for a block of 50,000 | 187 ms | 201 ms | 222 ms |

The vectors cost 2 µs in the usual case, so they stay. The time goes to looking each batch up among the excluded ones. Without an overload a
block takes the whole mempool, so a lazy iterator would make the same lookups. The last row needs an overload of single-trade batches.

## What bounds throughput on one machine

**The disk.** At 80,000 two-sided trades/s the chain stalled after about 10 s in three of three runs. We suspected the index. But
`vmstat` showed 1.3 GB/s until then and 0.3 GB/s afterwards, and `dd` alone writes 3 GB/s for 13 GB and then 0.55 GB/s. 110 nodes
wrote about 150 bytes per trade each, so this disk sustained about 33,000 trades/s before [compression](../storage/log.md#compression).

**The CPU.** On tmpfs, 150,000 agent trades/s take 26 cores and leave none for the load generator at 170,000.
[The cost of a trade](../ledger/trade-path.md) has the profile and the floor.

**Refused batches.** A refused client tries the next producer after 25 ms, and each producer decodes and verifies the batch before it
refuses it. On a [small devnet](counterparty-pacing.md#keeping-counterparties-at-the-same-pace), the overload cost all nodes together 40 to 42 s of CPU time against 29 s below capacity, for 7% more
trades. A longer delay in the client was not tried. Agent trades are never pending: with 400,000 per second offered to 110 processes,
139,000 and 165,000 settled.

**A small participant during a flood.** In those two agent runs, other participants sent 500 two-sided trades/s. All settled, at p50 0.8 and
1.0 s and p99 3.4 and 2.6 s. The flood saturates the machine that they share with the nodes, so blocks are up to 2 s apart.

**1,000 validators.** At 3,000 trades/s they need about 30 cores, so one machine does not run them: one run settled 2,000 of 36,000
trades, with a gap of 10 s.
