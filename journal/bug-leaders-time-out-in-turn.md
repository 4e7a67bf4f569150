# Paused and mute leaders timed out one after another

Found by the scenario `worst-case-paused`, and by a tester (a model) that killed the leaders beside six mute producers and one of 450 ms.

**Cause.** A validator learned that a leader was paused only in that leader's own term, after 250 ms. A mute one sends heartbeats, and so cost a stall of 1.5 s. A new leader
also had to wait 650 ms for each mute primary, which made the slow standby lose its term again.

**Fix.** Every leader already forwards every timeout certificate. One that has sent no certificate, proposal or block 250 ms after a change of term is unresponsive.
Validators end its term at once, and a leader asks an early backup for it. This needs no new message. An attacker can respond, so the simulator now makes scripted attackers do so.

| Simulator, 4 validators | Delay (ms) | Before | After |
|---|---|---|---|
| Nine paused leaders: missed slots, over ten offsets | Up to 10 | 2 to 4 | 0 |
| | 12 to 25 | 2 to 5 | 0, once 1 |
| | 25 to 50 | 6 to 7 | 1, once 0 |
| One slow standby among mute ones: longest latency of a settled trade in 93 s | 2 | 68 s | 9.5 s |
| | 25 | 82 s | 10.1 s |
| | 50 | 90 s | 25 s |

On real processes, `worst-case-paused` with 10 validators at 300 trades/s on loopback missed no slot in one run. [Slots are still missed](bug-remaining-time-bounds.md) at long delays.

**Cost.** A live leader whose answer to one change of term takes over 250 ms can lose its next turn.

**Tests.** `nine_paused_leaders_cost_no_slot` and `only_slow_standby_fills_every_slot_among_six_mute_ones` fail without the fix.
