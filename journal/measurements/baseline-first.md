# The first baseline

Commit **`8135f77`** is the first that settles 3,000 trades/s on 110 processes and survives the kills below. It sends whole
blocks. Hardware: AMD EPYC, 32 vCPU, ext4 on a virtual disk, nothing else running; one run each of `hinterland bench`.

| Run at 3,000 trades/s | Settled | p50 / p99 (ms) | Seal to final p50 / p99 (ms) | Missed slots, backup blocks | Longest gap |
|---|---|---|---|---|---|
| 60 s, the first run on a new machine | 180,000 | 378 / 1,092 | 71 / 183 | 0, 0 | 641 ms |
| 60 s, a producer killed | 180,000 | 343 / 591 | 74 / 91 | 0, 12 | 546 ms |
| 40 s, the leader killed | 120,000 | 344 / 592 | 74 / 94 | 0, 0 | 526 ms |
| 20 s, all 110 killed and restarted | 60,000 | 363 / 1,507 | 74 / 303 | 0, 1 | 1,245 ms |

The nodes used 4.7 cores. The highest throughput was 60,000 agent trades/s on tmpfs, at a p99 of 1.1 s. At 100,000 agent or
30,000 two-sided trades/s it [collapsed](../data-path/overload.md).

The first run missed the target of 1 s. The likely cause is the first touch of memory pages on a new virtual machine, which
later [profiles](../data-path/overload.md) showed; it was not profiled at the time. [The comparison](../data-path/data-path.md) has repeated runs.
