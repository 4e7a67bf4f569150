# An attempt expired during a replay of 600 ms

Found by reading, by a model: P5 assumed a replay of 400 ms. With 600 ms, a scripted attack in the simulator caused a gap of over 5 s.

**Cause.** The attacker reveals a certified block just before the attempt closes. A validator then has to fetch and replay it, and the attempt expired about 10 ms before its vote had become a certificate.

**Fix.** An attempt lasts 150 ms longer. The longest gap under all scripted attacks, also after partitions, is then 4.23 s. With a collector that takes 450 ms per certificate, it falls from 6.0 to 4.73 s on a timely network. A whole further step passed the same tests, but takes the computed bound after a partition to 5,010 ms.

**Cost.** That bound grows from 4,800 to 4,950 ms. With a replay of 600 ms it is 5,150 ms, which no scripted attack reaches.

**Tests.** `gap_stays_under_5_s_with_a_slow_collector_under_attack` and `gap_stays_under_5_s_under_attack_although_certified_blocks_take_600_ms_to_replay` fail without the fix.
