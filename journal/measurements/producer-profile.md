# A producer's protocol thread with 100 validators

## Question

[The earlier runs](highest-rate.md) found that thread full from 400,000 trades/s, and did not profile it. With four validators it has a twenty-fifth of the peers, and one machine cannot hold 100 validators at that rate.
Which functions fill it at 200,000 and 400,000 trades/s, and what do the producers log when pacing locks at a low rate?

## Method

The build is `edb5b93b` without link-time optimization. The machines and links are those of the earlier runs, but a validator had three cores, and no machine had AVX-512. Each rate ran once, on a new chain, among 320 members.
`perf record -e cpu-clock --call-graph dwarf` sampled the protocol threads of two producers for 5 s, from the load's 25th or 27th second.

## Result

| Share of the protocol thread, with callees | 200,000 trades/s | 400,000 trades/s |
|---|---|---|
| Pacing's table of unmatched confirmations | 21% | 25% |
| Peer sessions: TLS and TCP | 24% | 21% |
| Decoding batches | 14% | 14% |
| The chunks' signatures | 10% | 9% |
| Streaming its own batches | 8% | 11% |
| The quorum position | 3% | 3% |
| **The thread, in cores** | **0.78** | **0.87** |
| A validator's protocol thread | 0.44 | 0.46 |

A node received 1,200 to 1,600 chunks per second at both rates, which is why a validator's thread costs the same.

Pacing did not lock. At 200,000 trades/s, a second's p99 was 1.1 s at best, and 2 to 4 s around the seven backup blocks. The hosts took three of the eight cores of two producers. At 400,000, about 300,000 trades/s settled, with 21 backup blocks.

We had given `bench` 40 s before its start. Its CPU time shows that it was ready after 4 s.

## The second question

Pacing has since been fixed, and a producer verifies and decodes chunks on other threads. What is now the highest rate with a p99 of 1.5 s on four-core validators, and what limits 600,000 trades/s?
