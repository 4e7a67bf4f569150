# One late block made the following ones late

`load-step` with 10 validators collapsed on the `ordinary` network with no faulty node. Temporary log lines timed each build, manifest, replay and finalization on every node.
All runs are `hinterland-scenarios run load-step --validators 10 --duration-percent 40`, or 30 on two cores, with tmpfs on an AMD EPYC with 32 vCPU.
They had their cores to themselves, but the other 20 were at a load average of 50 to 260, which slowed them too.

## The trigger

A relay group of fewer than four validators got a direct copy of each chunk, so one TCP connection had to carry a whole stream. Distant producers fell 70 to 200 chunks behind, and one of
them lacked the parent in its slot. With 24 validators the same load caused no backup request, and p99 was 1,960 ms.

| Code, one run each | p99 (ms) | Missed slots | Backup blocks |
|---|---|---|---|
| Before | 6,333 | 0 | 12 |
| Most of the changes below | 4,993, and 13,961 on six cores instead of twelve | 5 and 12 | 13 and 12 |
| Also [striping over small groups](../data-path/repair-delay.md), compression and the clients' routing (`1242c2b`), for the full 60 s | 993 | 0 | 0 |

So removing the loops gains little while the links cannot carry the load. Removing the trigger is what made the scenario pass.

## The loops

| Loop | Change | Gain by itself, in a test |
|---|---|---|
| After one timeout all seven producers built. The losers' blocks were never assembled, so they counted as late, and up to seven were asked 100 ms into each later slot | A header counts as the answer, and only a primary gets an early backup | At most two blocks per height after the late slot |
| Each of those blocks was full | The backups of an overdue slot share one replay budget | 6 × 900 confirmations instead of 6 × 6,900 |
| A backup's block was larger than the late one, and needed the same missing chunks | At a high rate, a block that starts 3δ late stops at the quorum positions | The loss of a region costs under 1.25 s instead of 1.29 s, without an early fallback block |
| Each loser took its loss for withheld streams, and used only its own stream for up to eight blocks, which held 2,000 to 9,000 of 30,000 confirmations | Only a block that had a whole slot counts | Not measured |
| A chain that was behind asked for a slot of up to 1.5 s, and gave it up at 1.7 s. Validators refused it at 2 s | Validators accept it for 3 s, and a proposed slot does not expire | No block is discarded in 30 s, instead of four |
| An attempt replayed all seven fallback blocks | It replays the choice | Not measured |
| Time in a producer's own queue counted as omission by the leader | It counts only while a streamed batch waits as well | Not measured, and not sufficient |

Three other defects appeared on the way. A new leader proposed a fallback block after 900 ms, which cost a 450 ms producer its slot, so that timeout is gone. After the clocks were set
back by 10 s, attempts kept finalizing fallback blocks with future timestamps, and trades resumed after 15 s instead of 10. And a producer halved its limit only after two losses of its own, which
was too slow once small backup blocks succeeded in between. It now counts every fallback block.

## Options that failed

| Option | Outcome |
|---|---|
| Ask one backup per timeout (`6f98973`, whose tests fail) | Each silent producer costs a fallback block. With six of them, 161,000 of 330,000 trades settled, and the leader lost its term |
| Also count a missing fallback block as a late block | It finds mute producers, and not those that withhold only data: 139,400 trades |
| Stop every late block at the quorum positions | At 3,000 trades/s those are 200 ms old, so the backup in `producer-mute` omitted the resent batches |
| Exempt streams with under 64 KiB unacknowledged | After the loss of a region exactly those chunks are missing: gaps of 1.29 and 1.43 s |
| Demand only the choice of an attempt | An invalid block left the tree and became the choice again: a gap of 591 s. Invalid ones now stay |

Counting the header has a price. A producer that sends headers without batches gets no early backup, and delays each of its slots by 650 ms. It could already deliver after 640 ms.

## With the CPU as the limit

On four cores and loopback the old code already had one term, so the gap of 9.4 s at `5bddf60` did not recur. The later code is `66615d2`, which also has savings of CPU time.

| Offered trades/s | Settled before | Settled after | Longest gap before (ms) | After |
|---|---|---|---|---|
| 30,000, two runs | 24,000, 20,100 | 24,800, 27,900 | 1,308, 1,085 | 803, 952 |
| 60,000 | 18,700 | 18,600 | 1,283 | 1,069 |

No term ended. Twice the load still leaves 66% of the peak, against a target of 85%. The blocks then execute 55,000 confirmations/s, and a third of them stay pending.

On two cores, each of the 20 nodes has a tenth of a core, and the load is
three to five times the capacity.

| Code | Longest gap (ms) |
|---|---|
| Before | 5,685, 3,410, and beside the last row's runs 3,593, 3,559, 5,763 |
| Intermediate versions | 3,827, 1,505, 3,531, 3,467 |
| The same, with the API's threads at niceness 10 | 1,317 |
| The same, with the API's and the executor's at 5, 10 and 10 | 1,312, 1,215, 1,702 |
| After | 3,375, 3,385, 3,568 |

**The changes do not help here.** Terms still end, and 9 to 27% of the trades had no result 60 s after the load, against 0, 0 and 25% in the simultaneous runs of the old code.
In the two gaps that were traced, every child of one block took 300 to 600 ms, even an empty one. By reading, the cause is that each child merges the levels of the index of pending confirmations again.
Sharing that merge between siblings is the next thing to try. The lower priorities were not kept: four runs are few, and they would let any other program on a host starve the replay.
