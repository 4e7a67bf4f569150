# Flow control of the streams

Nothing told a producer of release 0.1.0 what had arrived, so it [admitted more than the links carried](streams.md). A stream now has a window beyond the position that a quorum
has acknowledged. The first window was 128 KB plus the rate times (4δ + period). It came from fluid models without TCP or loss, and the send buffers were only argued.

## What limited it at 30,000 trades/s

Each row is one run of 12 to 18 s with 100 validators. The machines differ between rows, so no row isolates one change.

| Build | Machines | Result | What the metrics showed |
|---|---|---|---|
| Window of rate × (4δ + period) | Emulator, 32 vCPU | 46% settled 6 s after the load | The two loaded streams stayed at their windows. 19% of the chunks arrived twice |
| The same | One core per validator | 17,100/s, p99 14.7 s | The same, with 26% duplicates |
| Relays chosen by recency, not position | One core per validator | No gain | |
| Window + 400 ms, repair delay decays by 1/256 instead of 1/64, voting in three delays | Emulator, 32 vCPU | 59% | Windows had room, and duplicates fell to 8%. The size limit was 9,375 and 11,718 of the 30,000 needed. 27 vCPU were busy or waiting |
| The same | One core per validator | 57% | The node used 22% of its core, the tunnel 50%, and 20% waited for the host |
| The size limit recovers with any final block | Two cores per validator | All settled, p99 842 ms | 7% duplicates, of which 4% are the second relay's |

A quorum position waits for the slowest chunk, so a retransmission or a replay delays it as a queue does. The first window took both for congestion.
The size limit halved after one late block, and grew by a quarter only with the same producer's next block, 3.5 s later.

A wrong guess: nodes sent three times the expected TCP segments, which looked like a storm of repairs. The counter included the tunnel's own TCP.
