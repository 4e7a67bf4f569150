# Forwarding finality proofs

The stall timeout needs all honest validators to learn of a final block at about the same time, even if a faulty leader shows the proof to one of them. Validators
therefore sent each proof to every standby, and standbys to every validator: 1,400 messages per block with 100 validators, and 14,000 with 1,000.

| Option | Messages | Sum for P5 (ms) | Outcome |
|---|---|---|---|
| Both directions at once | 1,400 | 4,000 | Replaced |
| Forward only when the next block is late | 0 | 4,600 | Rejected: above the target of 4.2 s |
| The same, and the receiver backdates its clock | 0 | 4,000 | Rejected: a faulty standby could backdate a fresh proof, and start attempts against 450 ms producers |
| Standbys send at once, and validators only to the silent ones | 700 | 4,100 | Rejected: a validator wakes seven times per block |
| Validators send, and standbys wait 2δ and send only to the silent ones | 700 | 4,100 | Chosen: a validator wakes once |

Only the first and the last were built. The simulator counts 70 messages per block for 10 validators, all from validators. The CPU time saved was not measured.

The remaining 700 seem necessary. A validator cannot tell whether it is the only honest holder of a proof, or which standby is honest, so each pair needs one message.
