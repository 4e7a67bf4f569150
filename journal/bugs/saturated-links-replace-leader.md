# Saturated links replaced a working leader

Found by running an overload test on other seeds: on links of 10 Mbit/s, the term changed on 4 of the seeds 1 to 12. A model traced one.

**Cause.** Votes and certificates waited behind chunks on the validators' own links, and the validators blamed the leader for late certificates.

**Fix.** A certificate may be later by the lateness of the median relay, which is at most 245 ms. All 12 seeds then passed.

**Cost.** A faulty producer that makes relays look late gives a slow leader the same 245 ms.

**Test.** `links_of_10_mbit_per_s_keep_their_goodput_and_their_leader_on_12_seeds`.

## Another test that depended on its seed

`relays_that_deceive_the_second_relay_cost_little_latency` with 100 validators had a p99 of 1.14 to 1.22 s on six seeds, against a limit of 1.2 s. A primary learned of lost chunks too late to repair them.

| The second relay passes a chunk to the next primary | p99 (s), on 8 or 12 seeds |
|---|---|
| Also if the first relay's copy came first | 1.11 to 1.22 |
| Also for a producer of its own group | 1.12 to 1.22 |
| Chosen: also from 5δ before the slot, instead of 3δ | 1.03 to 1.14 |

By computation, each of seven producers then receives 7% of the chunks twice.

## Unnumbered batches

With the unnumbered batches of release 0.1.0, halved links missed the limit on shares or steady goodput on 4 of 12 seeds before these changes and on 3 after. The Zipf overload missed its p99 of 1.5 s
by up to 7 ms on 1 and 2 seeds. Producers cannot order such batches within a slot, so their trades settle in bursts. [Five orders have been tried](../data-path/saturation.md#order-across-producers).
`overloads_of_unnumbered_batches_have_the_same_limits_on_12_seeds` was expected to fail, and stopped at the first of these misses.
Admitting every unnumbered batch of the same slot as an overtaken one was also tried: 8 of 12 seeds then missed. The misses are bursts and no loss. On four seeds without that change,
halved links settled 48 to 51% of the earlier rate, and the seed that failed had a best 4 s of 60%.

With [pacing by matched identities](../data-path/matching.md), both scenarios kept the same limits on seeds 1 to 12 at `1436b55b`. Those 24 runs take over 15 CPU minutes, so CI runs the saturated
streams on seeds 0 to 4 and the Zipf overload on seed 0.
