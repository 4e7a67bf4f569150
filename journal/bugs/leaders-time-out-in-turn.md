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

On real processes, `worst-case-paused` with 10 validators at 300 trades/s on loopback missed no slot in one run.

**Cost.** A live leader whose answer to one change of term takes over 250 ms can lose its next turn.

**Tests.** `nine_paused_leaders_cost_no_slot` and `only_slow_standby_fills_every_slot_among_six_mute_ones` fail without the fix.

## Each of their terms still took a round trip

At a delay of 50 ms, nine paused leaders still cost a slot. The slow standby lost its term to its late certificates or a stall, and then stalled again while the others' terms passed.

**Fix.** A validator whose next leader is unresponsive also times out for the first responsive one, so one certificate skips them all. It does not replace a leader for late
certificates while no other is responsive. At 50 ms, nine paused leaders then cost no slot at ten offsets, and trades under the slow standby waited 10.0 s instead of 25 s. They wait 9.1 s at 2 ms too,
where no slot is missed, because a client may try each mute producer first. At long delays that standby [still misses slots](remaining-time-bounds.md).
On real processes on loopback, with 4 validators at 300 trades/s for 45 s, it missed no slot instead of three, and the longest latency stayed at 15 s. Each was one run.

**Cost.** Faulty nodes can keep a certificate that skips the honest standby from a time when that was down or cut off, and reveal it later. By reasoning, that gives them one more rotation
in which to omit its trades. Blocks stay final. Repeating such timeouts until they take effect would not prevent it, because one honest signature lets f faulty validators make the others join.

**Tests.** `nine_paused_leaders_cost_no_slot_at_the_greatest_delay` and `only_slow_standby_keeps_its_term_although_its_certificates_are_late` each fail without their rule.
