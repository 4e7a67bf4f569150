# A producer's protocol thread, and the highest rate after its relief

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

## Method of the later runs

Two sets of 118 AMD EPYC machines had the sizes and links of [the earlier runs](highest-rate.md#method), and AVX-512. Every run was a new chain, from idle, and the clocks were set before it. The warm-up was fixed at 20 s before the first run.

```sh
hinterland deploy --inventory inventory.toml --output net --generate-test-keys --participants 320    # max_block_size = 1000000
hinterland bench --genesis net/genesis.json --keys net/keys --tls-roots net/tls-root.pem --shard I/8 --seed S --start-unix-ms START \
    --rate 75000 --duration-s 46 --warm-up-s 20 --drain-timeout-s 15
```

The lower rates ran for 36 s. *Preview* is `922c4010` with the fix of pacing as it stood before its last simplification, with link-time optimization. *Control* is the same with a cheaper table of unmatched confirmations, which was not kept,
and without link-time optimization. *Final* is `dbd653ba`, with it. The rows are in their order, and the steal time is in cores.

| Machines | Build | Trades/s | p50 (ms) | p99 (ms) | Backup blocks | Steal: median validator; worst producer | Mean replay of the median validator (ms) |
|---|---|---|---|---|---|---|---|
| First | Preview | 400,000 | 669 | 1,050 | 0 | 0.09; 1.7 | 93 |
| First | Control | 400,000 | 744 | 1,046 | 0 | 0.11; 1.3 | 138 |
| First | Preview | 250,000 | 584 | 861 | 0 | 0.16; 0.8 | 60 |
| First | Preview | 600,000 | 852 | 1,243 | 0 | 0.10; 0.7 | 182 |
| Second | Final | 600,000 | 7,684 | 9,896 | 9 | 0.26; 2.6 | 229 |
| Second | Final | 600,000 | 8,888 | 10,781 | 6 | 0.31; 3.5 | 229 |
| Second | Final | 600,000 | 8,397 | 11,534 | 11 | 0.26; 2.5 | 261 |
| Second | Final | 400,000 | 3,412 | 8,626 | 23, and 3 missed slots | 0.22; 4.3 | 197 |
| Second | Control | 400,000 | 1,201 | 4,102 | 7 | 0.24; 2.7 | 198 |
| Second | Final | 400,000 | 849 | 3,600 | 3 | 0.23; 3.1 | 124 |
| Second | Final | 400,000 | 866 | 2,478 | 9 | 0.27; 4.3 | 117 |
| Second | Final | 250,000 | 701 | 1,121 | 0 | 0.47; 3.5 | 72 |
| Second | Final | 250,000 | 756 | 1,646 | 1 | 0.58; 4.3 | 86 |
| Second | Final | 250,000 | 764 | 1,362 | 0 | 0.63; 3.6 | 85 |

Every trade of every run settled, every balance was right, none had `quota_exceeded`, and no node evicted a chunk. So the collapse is gone, and the target is **missed** on the final build.

## What limits it now

1. **A slow producer.** On the second machines, most requests for a backup were in the slots of the two producers that had lost the most time to their hosts, 2 to 4 of their 8 cores. At 400,000 trades/s, each backup block was followed by several seconds with a p99 of 3 to 5 s.
2. **No headroom at 600,000.** The median size limit was 680,000 to 710,000 confirmations, because it follows the time of the replay, and the load needs 600,000. The backlog of the cold start therefore stayed, at a latency of about 10 s.
   On the first machines the limit was `max_block_size`, and that backlog took 19 s to drain, which the warm-up only just covers.
3. **Not the protocol thread.** It took 0.50 cores at 400,000 trades/s instead of 0.87, and 0.60 to 0.64 at 600,000. The new threads took 0.34 to 0.41. Link-time optimization and the newer processors are part of that gain. The table of unmatched confirmations is now 39% of the thread.

**Our wrong guess** was that the one run at 1,243 ms had met the target. The control's p99 rose fourfold between the two sets of machines, so the hosts explain a change of this size. That does not exclude a smaller regression between the preview and the final build,
which never ran on the same machines.

## Left open

- A few validators fell behind in every run at 600,000 trades/s, by up to 36 blocks. The quorum did not need them.
- The median validator needed 0.75 GiB at 250,000 trades/s, and 2.0 GiB at 600,000. One needed 4.7 GiB at 400,000, while its storage thread was up to 29 blocks behind. We did not check what bounds that.
