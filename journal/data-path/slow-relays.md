# Slow validators as relays

## Problem

With one-core validators and unlimited links, 100,000 trades/s offered to 16 validators settled 17,000 per second, and 60,000 offered to 100 settled about 45,000. The median validator was a third idle.
The machines were virtual, with AMD EPYC cores in four regions 80 ms apart. The slowest sixth took three to four times as long per message as the fastest.

| Observation | Change |
|---|---|
| A third of a lagging node's protocol thread listed its missing chunks, after every message | The fetcher pauses after a pass. Alone, it did not end the collapse |
| Heartbeats waited behind up to 1,000 chunks, and terms changed | Chunks have their own queue |
| A slow validator still acknowledged, so it stayed a relay. Its late copies raised its whole group's repair delay to 400 ms, against 70 ms in groups without one | Relays are selected by their acknowledged position |

## Options

Each cell is one run of 18 to 20 s at 60,000 trades/s with 100 validators, after 8 s of warm-up. An asterisk marks the first run on new machines.

| Relays | Latency p99 (ms) |
|---|---|
| Those that have acknowledged recently | Collapse\* |
| Position within 100 ms of the fastest quarter | 1,021, 1,160, 985 |
| The same, with a lower priority for the executor and the bulk lane (not kept) | 1,016 |
| Within 250 ms | 985 |
| Within 250 ms, or 1 s on saturated links (kept, because the simulator's floods and saturated links need it) | Collapse\*, collapse\*, 1,198 |

## A confounder

The first conclusion was that the selection had ended the collapse. But the first run on new machines collapsed in all four trials with 100 validators, whatever the rule: the first touch of each page
traps to the host, and replays took about 1.6 times as long. **The gain of the selection on real machines is therefore unproven.** In the simulator, a validator that is
600 ms late forwards 0.84 times a fast one's chunks under the old rule, and under 0.2 times now. Later measurements touch the memory first.

## Roofline

At 60,000 trades/s the median node uses 0.33 cores, or 5.5 µs per trade, and its tunnel and the kernel 0.28. The profile is flat: of one core, the protocol thread takes 16%, the executor 11%, verification 4%,
the member index 3% and the rest of storage 6%. At 200,000 trades/s the tunnel alone would fill the core. Offered 80,000 and 140,000 trades/s, the chain finalized about 51,000 and 58,000 per second.

With four cores and `agent` signing, 500,000 trades/s take 2.6 cores, so 1,000,000 do not fit on such machines. That rate was not tried.
