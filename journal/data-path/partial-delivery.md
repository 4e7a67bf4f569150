# 30,000 trades/s on separate machines: a producer's burst, and data that reached only some nodes

**Superseded** by [streams and regional relays](streams.md).

The machines are those of [the earlier runs](many-machines.md): 100 one-core validators, four cores for each leader and producer, and eight for
`bench`. Trades are two-sided, and [the baseline](../measurements/baseline-0.1.0.md#commands-on-separate-machines) has the commands. "Old" is `9669939`. "New" is `e7d4a4c` with the three changes below, and
"final" is `42a7f0b`, which also has other work on the ledger. Latencies are in milliseconds.

## Problem

After a kill p99 was [849 to 1,255 ms](many-machines.md#faults-at-30000-tradess) against a target of 700. With the leader's region cut off, one
gap of three was 2.5 s against a target of 2.

## The primary's burst

We suspected the validators' one core. It is not the bound: a validator's machine was 23% busy, and the node used 0.13 cores, of which the index
and checkpoint threads took 0.016. The client's machine used 1.2 of its 8 cores. We took no profile, because the threads' CPU times ruled these out.

A log of the messages across regions showed the primary streaming up to 24,000 of a block's 30,000 confirmations within a quarter of a second. Only full batches went
to the producers in turn, and with 40 participants few batches fill. 20,000 confirmations are about 1 MB, or 110 MB for all peers, and a machine sends
about 500 MB/s. The block queues behind those 220 ms.

The client already had an earlier flush to a random producer, for more than 300 validators. One run of 13 s each, with the old nodes and no fault:

| Flushes to a random producer | p50, p99 | Seal to final p50, p90, p99 |
|---|---|---|
| None | 435, 795 | 92, 200, 261 |
| One, 165 ms before the slot (chosen) | 396, 654 | 82, 105, 136 |
| That one, and the one 65 ms before | 400, 651 | 78, 97, 108 |

The third gains little, and loses the batch that detects a silent primary in time. The chosen one costs a signature per client and slot, so it is on
only while blocks are large. Its threshold of 600,000 copies was computed, not tuned.

With kills, alternately:

| | Old | New |
|---|---|---|
| p99 in the 10 s after a producer's kill | 765, 819, 823 | 717, 684, 680 |
| p99 in the 10 s after the leader's kill | 812, 838, 899 | 673, 676, 672 |
| Seal to final p50 | 101, 84, 86 | 85, 76, 76 |
| Seal to final p90 | 233, 271, 248 | 149, 117, 131 |

The final build ran 20 minutes later on the same machines, and did worse:

| Runs, in order | After a producer's kill | After the leader's kill |
|---|---|---|
| Final | 725, 737, 778 | 728, 693, 703 |
| New and final, one each | 703 and 704 | 677 and 680 |
| Final, after setting all clocks from one node | 702, 1,916, 684 | 701, 1,259, 673 |

The pair shows no difference between the builds. The producers' clocks were 77 ms apart by then, and setting them brought the mean slot wait from 198 to 215 ms
back to about 180 in two runs. The run with 1,916 ms was slow before its first kill too (p99 1,167 ms), and had three more backup blocks. Its nodes' logs were not
kept, so we do not know whether a machine or the code caused it. The target is therefore not met reliably.

The earlier median of 155 to 206 ms from seal to final did not recur with the old code on these machines. What remains, as means of the first three new runs:

| Stage | Measured | Floor | Source of the floor |
|---|---|---|---|
| Build | 24 to 29 | About 10 | An estimate: the 0.65 µs per `agent` trade of [earlier runs](many-machines.md#throughput-at-80-ms), for 15,000 trades |
| Dissemination and replay | 14 to 23 | About 10 | The same. Two-sided trades have twice the confirmations |
| Votes, fsyncs and aggregation | 45 to 48 | 21 | The same stages at 3,000 trades/s |
| Publication and receipt | 37 to 41 | 10 | The same stages at 3,000 trades/s |

With the slot wait of 495 ms the floor of p99 is about 550. In the old run without a fault, replay took 47 ms on the slowest machine and 23 on the median one, and a quorum waits for the 67th.
The receipts of all 40 clients are verified in one process. Neither was worked on.

## A cut while a producer is sending

Our suspects were the size limit, cold TCP windows and partly streamed batches. Two short runs of the old code had gaps of 0.7 and 1.1 s, so the
outcome depends on the instant of the cut. The simulator then swept that instant in steps of 25 ms around four slots: 12 validators, 40,000 trades/s, the same
round trips, and a cut that reaches the three other regions 40 ms apart. It has no TCP windows, and reproduced the gap without them.

| Version | Cuts of 40 with a gap over 2 s | With a stall | Longest gap |
|---|---|---|---|
| Old | 12 | 15 | 2,181 |
| Only the missing batches are fetched, after a delay for their size | 6 | 6 | 2,180 |
| And the leader forwards a dead producer's block | 0 | 0 | 1,134 |

With the regions cut in the opposite order, up to 100 ms apart, the longest of 30 gaps was 1,173 ms. Two of the cuts are now tests, which fail on the old code.

1. **Batches.** A live producer built on batches that the cut-off one had streamed to only some nodes. Those waited the fetch delay of the whole block,
   which is 650 ms at this size, for a few batches that would never come. A log of an old run on the machines shows the same: 8 validators and 3 producers
   requested the whole block about 700 ms after it was sent, and the slot of one of those producers went to a backup.
2. **The block.** The new leader proposed a block that had reached its own region only. The others waited 625 ms before they fetched it.

Either delay, with the change of term, exceeds the stall timeout. The first two standbys are in the lost region and cost 0.2 s each, so every stall missed the target.

The leader sends the block as digests if it is large, and only after its own replay, so a faulty producer cannot make it send an invalid one. Abandoning the
proposal for a backup's block was only reasoned about: it does not help a block that is already certified, and lets a producer waste a replay by pausing its heartbeats.

A whole fetch used to make the producer stream all other producers' batches again for 10 s. That is removed, because it would now follow every lost packet or
never. We guess that it, and a size limit that took the delays for replay time, caused the latencies of 14 s. A producer that withholds its stream now costs some nodes
a request per block. `producers-withhold` with 7 validators had a p99 of 646 ms against 649, in one run each on loopback. Across regions it would cost a round trip; that was not run.

On the machines, alternately, with the cut aimed at the slots of the lost producers to within about 0.3 s:

| | Old | New, new and final |
|---|---|---|
| Longest gap at the client | 1,163, 1,069, 1,470 | 674, 938, 727 |
| p99 of the 40 s | 1,377, 1,319, 1,701 | 1,101, 996, 981 |
| Slowest trade | 2,107, 1,750, 2,771 | 1,498, 1,654, 1,401 |

No old run stalled this time, so only the simulator shows that the stall is gone. These runs include the client's change.

Our script ended the second old run's nodes during its audit, so the checker read the next chain and reported violations. The two runs that followed started late and sent nothing.

## Seen and not changed

- A validator that lagged asked a peer behind the partition for final blocks, and waited 740 ms before it asked others.
- A leader that lacks a certified block still waits the whole fetch delay. No sweep produced a stall from it.
- No failure needed a change to the size limit or to the transport.

## Review

The simulator ran 4 validators at 10,000 trades/s for 22 s, with six producers that send batches and blocks to the seventh only. "Before" is `c08ba1e`.

| One-way delay of up to 2 ms, and up to 50 ms | Before | Without the second stream | Fixed |
|---|---|---|---|
| p99 in seconds | 4.0, 6.5 | 9.6, 5.4 | 4.4, 4.6 |
| Unsettled trades at the end | 4,200, 4,600 | 49,000, 23,400 | 4,200, 10,800 |
| Longest gap in seconds | 3.8, 4.2 | 3.8, 3.8 | 3.8, 3.7 |

- **Fixed.** Without the second stream the honest producer's blocks stayed late. It is back, but only after a block whose batches were requested has lost
  its height, so a request alone does not start it. It has not run on the machines.
- **Partly fixed.** If that producer also has `slow:450`, its standby cannot certify in the 380 ms that P5 requires. With delays of 30, 40, 45 and
  50 ms the longest gaps are 15.4, 8.2, 19.6 and 7.1 s, against 4.9, 5.1, 4.6 and 5.2 s before, and almost no trade settles. Keeping `unreliable_producers` across terms gave
  15.4, 4.6, 19.6 and 5.2 s. Asking every producer at once during a stall gave 8.8, 5.0, 8.6 and 5.1 s. Neither restores the old gaps.
  The second is now kept, and a stall no longer uses up the 10 s of the second stream. In 33 s the four delays then finalize 709, 545, 557 and 449
  thousand confirmations, against 467, 532, 384 and 363 with the first change alone and 110, 86, 64 and 247 with neither. The longest gaps are 8.8, 5.0,
  8.6 and 7.9 s, because a dedicated leader gets its turn only after the last producer's standby, which can take 13 terms.
  [Stall blocks](../protocol/stall-blocks.md) have since reduced that.
- **Open.** One such faulty producer can still cost a 450 ms producer a slot: one of five at a delay of 50 ms and 3,000 trades/s, as before.
- **Read, not run.** With relays, all validators ask
  the leader directly for the missing batches of a forwarded block. Each dedicated leader can now fill 192 MiB of every node's pool, as a producer can.
