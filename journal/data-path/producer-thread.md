# The producer's protocol thread

With 100 validators, that thread [was full from 400,000 trades/s](../measurements/highest-rate.md) while the validators were half idle. A producer has spare cores, so the work that needs no protocol state has moved to them.

## The profile

`perf` sampled one of seven eight-core producers, with 100 three-core validators in four regions, 320 members and a build of `edb5b93b` without link-time optimization. The thread took 0.78 cores at 200,000 trades/s, and 0.87 at an offered 400,000, of which about 300,000 settled.
The host took up to three cores of some producers, which inflates both figures. The floors are estimates from the primitives.

| Work | At 200,000 (%) | At 400,000 (%) | Floor at 600,000/s (cores) | Change |
|---|---|---|---|---|
| Recording unmatched confirmations | 21 | 25 | 0.04 | None that gained, see below |
| TLS and TCP, of the control and stream lanes | 24 | 21 | 0.10 | The stream lane has moved |
| Decoding runs | 14 | 14 | 0.12 | Moved, for runs of one chunk |
| Verifying chunks | 10 | 9 | 0.06 | Moved |
| Queueing and encoding the own stream | 8 | 11 | 0.03 | |
| Acknowledgements and quorum positions | 3 | 3 | 0.01 | |
| Looking for an omitted batch at every event | 1 | 2 | 0 | Done only after the omission timeout |

We had expected the acknowledgements and scans of the backlog to matter. They do not: the cost is per confirmation and per chunk.

## Chunks on other threads

A producer with several cores serves the stream lane on the pool that large networks already had. One task there verifies each chunk, and decodes it if it is a whole run. The chunk keeps both results, so the state machine is unchanged.
A fast stream now splits a run only beyond about twice the expected length of a chunk, so that a full batch of about 37,000 bytes is one chunk from 20 MB/s on.

| Rejected option | Reason |
|---|---|
| Decode in each connection's task | The receive windows count encoded bytes, so faulty peers could hold over 20 times that in decoded batches. One stage with 32 slots bounds it |
| Decode on the verifier's thread | It has low priority, and a block needs the batches at once |
| Move the control lane too | Each acknowledgement would cost a wake-up instead of a read |
| The same on validators | Their thread takes 0.45 cores, and many have one core |

### What it gained

Four validators and three producers shared 11 cores of a busy AMD EPYC, with the builds alternating. Neither had link-time optimization.

```sh
hinterland-scenarios measure --network loopback --validators 4 --producers 3 --leaders 1 --parameter max_block_size=1000000 --threads -- --rate 120000 --duration-s 13 --warm-up-s 6 --drain-timeout-s 10
```

| | `edb5b93b` | With this section's changes |
|---|---|---|
| The protocol thread (ms/s) | 323, 329, 276 | 229, 240, 180 |
| The pool (ms/s) | | 98, 92, 65 |
| p99 (ms) | 1,012, 822, 5,067 | 779, 2,986, 10,740 |
| CPU time that the host took from the machine (s) | 9, 15, 200 | 1, 74, 345 |

The latencies follow the host's load, and in the third pair neither build carried the rate. The changes were not timed one by one. On three saturated cores at 25,000 trades/s the thread and the pool together took 178, 129 and 172 ms/s, against 153, 140 and 153 before.
The p99 there was 812, 3,903 and 946 ms, against 1,008, 1,352 and 868.

With 100 validators, link-time optimization and the [fix of pacing](pacing-lock.md), the thread took 0.50 cores at 400,000 trades/s and 0.64 at 600,000, in one run each. **The aim of half a core at 600,000 is missed.**

## The table of unmatched confirmations

Two thirds of the samples in `record_batch` were on two dependent loads of the hash table: its control bytes, and then the bucket. A test program on a busy AMD EPYC replayed that pattern with 200,000 entries, three times per variant.

| Variant | ns per confirmation |
|---|---|
| As before | 133, 155, 138 |
| A first pass that only looks each key up, so that the misses overlap | 106, 114, 110 |
| A table with linear probing and prefetch instructions | 71, 66, 72 |

Neither was kept. The first pass showed no gain on the cluster: at 400,000 trades/s the recording took 0.23 cores with it and 0.19 without, though only the second build had link-time optimization.
The commit "Overlap the cache misses of a batch's unmatched confirmations" has it. The new table needed 200 lines, and never ran in a node. The recording is now 39% of the thread, so that table is the next thing to try.

## The cold start

The simulator ran 600,000 trades/s from 320 members with four validators, unlimited processors and a replay of 0.35 µs per confirmation. The blocks held 6,000, 23,000, 91,000, 362,000 and 1,000,000 confirmations, as the ledger's growth by four allows.
That leaves 2.1 s of trades behind. The streams' windows and the admission were no limit. The backlog drains only with the capacity beyond the offered rate, and on the cluster a quorum replayed 300,000 to 780,000 confirmations in time, where this rate needs 600,000.
With the changes above, a cold start at that rate still has a p99 of up to 4.3 s, and drains in 19 s.

The same run found a defect. The backlog reached its limit of 2.25 times `max_block_size`, and the chunk store held 512 bytes per confirmation of that parameter. A confirmation takes about 200, and a stream's chunks stay until their oldest batch is final.
Every node therefore evicted chunks that the next blocks named. Those blocks lost to backups, and slots were missed. With a `max_block_size` of 131,072, the test `store_holds_the_backlog_of_a_cold_start_that_reaches_max_block_size` then finalized a full block only every other slot.

The capacity now doubles with the limit on the next block. A constant of 1,024 bytes would have been simpler, but would also double what a flood can occupy on an idle chain. A smaller backlog would leave no room for the block in voting and the one being built.
