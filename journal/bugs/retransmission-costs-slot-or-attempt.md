# One retransmission cost a live producer its slot, or failed an attempt

Both were known from the simulator, where a lost packet delays its connection by a round trip and 200 ms. A model traced them.

**A live producer counted as dead,** because that delay exceeds the heartbeat timeout. A producer now also sends its heartbeat to the leader on the bulk connection.
With 16 validators and 1% loss, backups took 15 of about 1,860 slots before and 1 after: both connections can lose a packet at once. A longer timeout was not tried, because by
computation a backup of 450 ms would then miss the slot of a paused primary. It costs 20 messages/s per producer, and a new message in the peer protocol.

**Attempt 0 failed with a bare quorum.** A validator that got the timeout certificate late still accepted the certificate of round 1, which all others had refused as too late.
It locked that certificate, so its vote in round 3 differed, and the quorum needed it. A validator now accepts an attempt's own certificate only with a standby's endorsement. That only
removes items which it could accept, and no safety rule changes. With 33 of 100 validators down, nine mute leaders and 1% loss, the longest gap exceeded 6 s in 20 of 24 runs before and in 1 after.
It still exceeded 5 s in 6 of them, and in 8 of 24 in a later set.

**Round 1 almost never succeeded with a bare quorum.** Each certificate needs a message to and from all 67 validators, one of which is usually lost. Nodes now send the timeouts, votes, certificates and
items of an attempt on the bulk connection too. On 16 seeds the longest gap is then 1.8 to 3.0 s. It doubles those small messages during a stall, and no rule changes: a second copy was always harmless.

**Tests.** `producer_keeps_its_slot_although_a_heartbeat_is_retransmitted`, `first_attempt_succeeds_although_a_needed_validator_starts_it_late` and
`gap_stays_under_5_s_with_33_validators_down…` fail without the fixes.
