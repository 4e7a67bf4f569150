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

- **A fallback block needs its [producer's endorsement](repaired-producer.md)** in each attempt.
- **Standbys [forward a finality proof](forwarding.md) only to validators that have not reported it.**
- **The omission timeout [runs across dedicated leaders](trade-starvation.md),** and no rule asks every producer after a fallback block.
- **The leader proposes a fallback block at 1.23 s,** which leaves a 450 ms producer some slack. After the loss of a region, a new leader's first block held 76,800
  confirmations, and the gap was 1.35 s. A new leader therefore waits only 900 ms.
- **Each timeout expires 1 s after its last repetition.** Only an idle set of them did. At 0.5% loss, heartbeats that different validators lost then added up to a term change.
- **Certificates are repeated on connecting only while finality is late.** Otherwise a starting node fetched blocks from whichever peer connected first.
  Delaying its fetch by 150 ms fixed only one of the two cases. The leader still sends its own, so a node without a near peer also delays its first fetch by 250 ms.

## The model's attacks in the simulator

The first port sent only fallback blocks and one QC, with a delay of δ, and reached 3.56 s. An adversary without latency that also proposes, hides blocks of 400 ms
and reveals TCs reaches 4.09 s, against a sum of 4.10. Of 26 weakened variants, ten passed all of these attacks and the older tests at first, so each needed a case of its own.
One of them, forwarding only the highest QC, lengthened no gap, probably because timeouts carry their sender's highest QC. Its test checks the forwarding itself.
The attacks after a partition reach 3.2 s, so the model's 4.78 s has not been reproduced.

We found no better rule for `Resume`. Any limit on skips that ends the attack on a slow network sooner also lets a faulty validator use up the honest standby's skips.

[Promises](../../docs/internals/time-bounds.md) lists the limits that the model showed.
