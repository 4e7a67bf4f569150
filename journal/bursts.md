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

With 120,000 trades per process, one run each gave 1,893 and 1,180 ms. The aim of 800 ms is not reached. In that run the burst's first block had
126,000 confirmations, twice as many as the next ones, and almost none of the others' trades. Why it lacked them is not known.
