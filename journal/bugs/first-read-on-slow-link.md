# A first read of 100 validators failed at 100 kbit/s

A tester (a model) found it, with TLS.

**Cause.** The Rust client opened all 100 connections at once. They shared the link, so no handshake ended within the 2.5 s of a round, and
every later round started them again.

**Fix.** A round starts with 8 requests. Each answer starts `2 s / its latency` more, and at least doubles them while the latency does not
grow. The round continues while answers arrive. After a round that took under 2.5 s, the next asks all validators at once.

| Rejected by calculation | Why |
|---|---|
| A limit on concurrent requests that follows the rate of answers | Silent validators fill it: with 33 of them and 450 ms per request, it stops growing at 22 |
| Pacing only after a failed round | That round's handshakes still occupy the link for about 10 s |

**Cost.** With over 8 validators, a new reader's statuses take two to four consecutive requests instead of one, and up to seven if a request takes
1.2 s and a third of the validators are silent.

**Tests.** `first_read_of_100_validators_succeeds_on_a_slow_link`, with an emulated link, and `pacing_adds_few_waves_on_a_fast_link`.
