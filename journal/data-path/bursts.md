# Isolating one party's burst

## Problem

Fair queues and the half of a block for small signers put the others' trades into the next block, but not into a short one. On an
otherwise idle host, 200,000 two-sided trades at once left their p99 at 596 ms, but eight processes that resubmitted 50,000 raised it to 954 ms.

The first guess was that the eight processes took the host's CPU. Confined to 8 of the 32 cores they still caused 873 and 1,081 ms. The second
was that proofs of the original results blocked the API's threads, but the others' mean `ingress` was 3 ms. `/v1/timings` showed the cause. Blocks
grew to 290,000 confirmations, which the size limit allows if they replay in 400 ms. The build comes first, so both together exceeded a slot.

## Options

| Option | Verdict |
|---|---|
| A smaller size limit | Not built. It also lowers the peak when the load is spread over many signers |
| Producers drop confirmations that are duplicates | Not built. The client needs the proven location, and a burst of new trades remains |
| A quarter of the replay capacity per signer, while a smaller signer waits | Chosen. A lone agent keeps the whole block, but one beside other traffic gets only that quarter |

`scripts/measure_bursts.py BINARY resubmission:50000`, with `submit` on 8 cores, alternately. Other work loaded the 32-core host, with load
averages of 11 to 96, so the evidence is weak: the limit wins two pairs and loses the third.

| A signer's share | Others' p99 (ms) | Duration of the burst (ms) |
|---|---|---|
| All | 2018, 3273, 829 | 6591, 9734, 4196 |
| A quarter | 927, 1707, 1153 | 7730, 9835, 6058 |

With 120,000 trades per process, one run each gave 1,893 and 1,180 ms. In that run the burst's first block had 126,000 confirmations, twice as many as the
next ones, and almost none of the others' trades.

## Limiting what the streams hold of one signer

A log of each seal and a profile of the nodes showed three causes:

- A duplicate costs about three times as much as a new trade, because it reads a page of the index. The capacity that validators had estimated from small
  blocks therefore gave the burst's first block 55,000 to 89,000 confirmations, and it was final after 540 to 960 ms.
- The backlog limit was three times the size limit, which the file's first settlement had raised. All 18 nodes received and verified most of the 400,000
  confirmations in the first second. The others' batches waited behind them in the streams, beyond the quorum position, so a block could lack all of them.
- Each `submit` verified its 50,000 existing receipt files, in about 3 of its 5 CPU-seconds. It now compares their bytes first.

The same command without CPU affinity, alternately. Only the figures within a row are comparable.

| Change | Load average | Others' p99 before (ms) | After (ms) | Verdict |
|---|---|---|---|---|
| A signer's share is at most three times the latest blocks | 56 to 82 | 1311, 1044, 1692 | 1433, 1170, 944 | No gain: blocks of 14,000 still took 1.2 s while the nodes received the rest |
| That, and a sixth of the capacity | 54 to 82 | The same | 1973, 780, 1434 | No gain |
| All streams hold at most three of the latest blocks | 87 to 159 | 1603, 2236, 1809 | 1222, 1397, 977 | A variant of it failed the simulator's tests of saturated links |
| They hold of one signer at most twice the last second's blocks | 31 to 40 | 749, 1333, 843 | 768, 735, 731 | Chosen |

Forged batches count toward a signer's backlog, so a producer still streams a seventh of the limit whatever the other streams hold. With that exception
three runs gave 757, 761 and 864 ms, at load averages of 22 to 32.

It did not help 200,000 two-sided trades on a saturated host. At a load average of 75 the others' p99 was 1.8 to 2.7 s, and 2.1 s in one run without it. Once blocks exceed
10,000 confirmations, clients use all producers, and their batches missed up to three blocks behind 0.5 MB of unacknowledged chunks.
After the streams' queues had been shortened, that case gave 780, 668 and 684 ms, and the resubmissions 1,114, 737 and 786 ms, at load averages of 97, 71 and 54.

## On an idle machine

The misses came from the busy host. On 32 idle vCPU, `resubmission:50000` left the others' p99 at 701, 761 and 719 ms, and `two-sided:200000` at 605 ms.
These are single runs of `hinterland-scenarios benchmark NAME --validators 32 --duration-s 20`, on the `ordinary` network:

| Benchmark | Others' p99 (ms) | Last receipt of the burst (ms) | Its limit (ms) |
|---|---|---|---|
| `burst-small` | 821 | 1,611 | 2,598 |
| `burst-large` | 1,022 | 3,119 | 5,895 |
| `burst-resubmitted` | 1,021 | 6,599 | 5,895 |

We blamed that miss on the fetch of the original results, which asks two more validators every 250 ms. Starting at a near validator, and asking no other during
the transfer, gave 9,249 ms in one run on a somewhat slower machine, and was dropped. The busiest validator's traffic and the median of 270 to 300 ms from seal to final did not fall.
The likelier limit is the signer's quarter of the replay capacity, at the threefold cost of a duplicate.
