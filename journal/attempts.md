# Ending a stall with attempts that have no leader

At `a79798b` each standby had a turn of 480 ms in a stall, which left 140 ms of the 5 s. A standby that needs 450 ms per certificate never fitted, and
three rounds of patches left gaps of 7 to 30 s.

| Longest gap in a Python model (s) | Attempts | One TC, then a fixed turn per standby | `a79798b` |
|---|---|---|---|
| Nine leaders, six producers and f validators are Byzantine | 3.62 | 4.21 | 4.86 |
| They also withhold a certified block | 4.02 | 4.64 | |
| The honest standby takes 450 ms per certificate | 4.96 | No block in 90 | 13.7 |
| After a partition | 4.78 | 4.78 | 13 |
| Nine leaders are mute | 1.84 | 4.10 | 2.6 |

We chose attempts, because all standbys work at once and a slow one needs no turn that fits it. The model ran scripted attacks and about 250,000 searched schedules.
It omits epochs, lost disks, bandwidth, CPU limits and short blocks.

An attempt is Dolev-Strong agreement among the P standbys. Honest validators enter it within δ of the honest standby. If one accepts an item with k endorsements, that
standby accepts it too, and everyone has it with k + 1 a step later. Faulty standbys have only P − 1 keys, so at the close all hold the same highest QC and eligible
blocks, including the honest one. Until then validators lock only accepted QCs, so all can cast the same vote, and the honest standby forms both QCs. Lengthened attempts
eventually fit any delay. With 2¹⁸ terms per height, terms stay below 2⁵³, which JSON readers hold exactly, for 540 years, or 43 years with 40 ms blocks.

## Where the code differs from the model

- **Invalid fallback blocks are forgotten between attempts.** Five of the first 2,000 schedules stalled. In each, every producer had signed a bad fallback
  block, and one was then repaired. Its old block disqualified it in every later attempt. A faulty node that keeps sending the old block still can.
- **Replay is serial.** The executor has one thread. So a replay beyond 400 ms defers the stall timeout, no uncertified block with trades starts after 1.1 s,
  and a withheld QC extends the attempt by 800 ms. One replay of 6 s still makes a gap of over 5 s.
- **The leader proposes a fallback block at 1.1 s,** which leaves a 450 ms producer some slack. After the loss of a region, a new leader's first block held 76,800
  confirmations, and the gap was 1.35 s. A new leader therefore waits only 900 ms.
- **Certificates are repeated on connecting only while finality is late.** Otherwise a starting node fetched blocks from whichever peer connected first.
  Delaying its fetch by 150 ms fixed only one of the two cases.

[Promises](../docs/promises.md#limits-of-p5) lists the limits that the model showed.
