# Relaying: a producer's egress with 1,000 validators

**Superseded** by [streams and regional relays](streams.md).

## Problem

With 1,000 validators, [a restart of every node under 3,000 trades/s](many-machines.md#a-restart-of-every-node-under-load-not-solved)
did not recover until the load stopped. Each producer sent every batch to every node at once, so blocks and heartbeats queued
behind the clients' backlog.

The machines are virtual, with AMD EPYC cores and a tunnelled network; their speeds differ by up to a factor of two. The
*large cluster* has ten validators on each of 100 four-core machines, and eight cores for each leader, each producer and the client.
[The baseline](../measurements/baseline-0.1.0.md#commands-on-separate-machines) has the commands. Latencies are p50/p99 in milliseconds. Each figure is one run.

## Reproduction

The simulator got a bulk queue per host (`uplink_bytes_per_s`), and **did not reproduce the collapse**. The old code recovered
within 2 s with 1,000 validators at 500 MB/s, and within 6 s with 100 at 8 MB/s. We guess that this is because its control
messages never wait, its nodes start at once and its trades are a third of the size.

A *small cluster* did: 100 validators on ten two-core machines, with leaders and producers capped at 300 Mbit/s.

| Version on the small cluster | After the restart |
|---|---|
| Before | Term 46 after 18 s. 66,822 of 180,869 trades had no result 10 s after the load |
| Paced stream, and a tree with 10 groups | First block after 5.5 s, which the checker refused. Latency normal after 11 s |
| And the sync timeout allows for the size of the answer; standbys' blocks are smaller | First block after 4.6 s, and the checker passed. Latency normal after 10 s |
| The same with erasure coding in 5 groups of 20 | Terms kept changing, even before the faults: 1,866/2,332 |

The second row showed a cause that we had not expected. A validator that lagged asked twice as many peers every 150 ms, and
each answered with megabytes: it received up to 160 MB where those that did not lag received about 10. The remaining time was mostly the replay of the
log, with five validators per core.

## Pacing

The stream runs at most two blocks of the size limit ahead of finality. Further batches go to the other producers only, which
therefore know a resent batch and do not stream it. A block's own batches leave that backlog first, just ahead of the block.
Pacing by the length of the send queues was only reasoned about: the protocol cannot see the kernel's buffers.

In a stall, only blocks of `base_block_size` divided by the group size are sent whole, and a validator asks another validator
for a large block before it asks the leader. Pacing and these two changes were not measured separately.

## Direct sending, a tree or erasure coding

Both ways of relaying use 100 fixed groups of 10 validators, and both fetch missing batches from the block's producer.

- **Tree.** The producer signs a message and sends it to one member of each group, which forwards it.
- **Erasure coding.** The producer signs the Merkle root of 10 Reed-Solomon shards, of which any 4 suffice. Each member gets one
  and forwards it. It is in `61613e3`, was measured as in `9fe7a9c` with `relay_coding = true`, and is removed by `34b8964`.

The large cluster ran 3,000 two-sided trades/s for 60 s. A random 300 validators were paused at 14 s, and killed with a producer
and the leader at 24 s. Every node was killed at 36 s and started at 42 s. The latencies are medians of each second's
percentiles. All three columns have the pacing; the first ran without the recorder.

| | Direct | Tree | Erasure coding |
|---|---|---|---|
| No fault | 616/908 | 431/688 | 452/714 |
| 300 paused | 521/822 | 418/677 | 450/711 |
| 300 killed | 514/795 | 414/676 | 424/675 |
| First block after the restart | Under 4 s | 3.1 s | 2.7 s |
| From 8 s after the restart | 11,903/13,328, with 19 term changes in 12 s | 437/691 | 481/760 |
| History checker | Not run | Passed | Passed |
| A producer's egress without faults (MB/s) | 50 | 7.1 | 16 |
| A validator's cores, and its memory (MiB) | 0.064, 31 | 0.079, 37 | 0.135, 48 |

Pacing alone thus settles every trade, but does not bring the latency back. The next table is from a second large cluster, with
`agent` signing and 12 s per rate.

| Offered trades/s | Direct | Tree | Erasure coding |
|---|---|---|---|
| 3,000 | 466/802 | 379/633 | 394/674 |
| 10,000 | Falls behind | | |
| 20,000 | Falls behind | 432/728 | 498/940 |
| 50,000 | | 496/794 | Falls behind |
| 80,000 | | 624/986 | |

On the first cluster the tree fell behind at 100,000. **The tree wins.** Erasure coding makes a validator handle ten messages
for one, and receive 2.5 times the bytes. One handicap was ours: it verified batches on the protocol thread, which probably
lowered its highest rate.

We expected silent relays to be the tree's weakness. A producer selects relays among the signers of the latest finalizing
certificate, so paused validators hardly raise the latency. Relays that vote and do not forward were only simulated: with f
of them no slot is missed. They make their groups fetch the gaps from the block's producer, which by reasoning then sends about a
third of what direct sending would.

The tree first collected batches for 4 ms, as 100 validators do. With the 40 ms of 1,000 peers, which is what remains, a validator
uses 4% more CPU than with direct sending (0.030 against 0.028 cores on the second cluster). The 23% in the first
table is with 4 ms, but also with two-sided trades and the recorder, so the gain of this change is uncertain.

## The rule

A producer sends `relay_group_count` copies, 100 by default. With up to 100 validators every group has one member and nothing is
relayed. A devnet of 100 validators ran 3,000 trades/s for 10 s on each of three eight-core machines, in the order before, after,
after, before, before, after.

| Machine | CPU seconds before | After | p99 before | After |
|---|---|---|---|---|
| 1 | 58.6, 50.5, 48.0 | 50.8, 48.2, 49.7 | 1,356, 803, 775 | 823, 798, 795 |
| 2 | 38.9, 32.2, 31.1 | 33.0, 32.8, 30.8 | 707, 657, 644 | 662, 662, 642 |
| 3 | 55.8, 42.5, 41.2 | 45.2, 44.0, 48.9 | 1,032, 738, 720 | 755, 747, 764 |

Each machine's first run was its slowest. Without those, the new code uses 1%, 2% and 10% more CPU, and runs of one version differ by
up to 11%. On a heavily loaded machine of 32 vCPU it took 45.9, 49.3 and 49.9 s against 46.9, 45.4 and 46.5 s. A cost of a few
percent is therefore not excluded, although the same messages are sent.

## Power loss

The final code ran the same faults twice on the second cluster, with a power loss in place of the last kill.

| Run | Gap, including the outage of 6 to 7 s | First block after the start command | Latency normal after | Checker |
|---|---|---|---|---|
| 60 s | 9.1 s | 3.2 s | 4 s | Interrupted by our own timeout. `bench` verified all 180,869 results |
| 22 s, with the power loss at 8 s | 7.9 s | 1.1 s | 3 s | Passed |

## The cold start

Validators replaced all three leaders before the first block. A leader accepted 2,000 TLS connections on one thread and a producer on
four, so we inferred that validators recovered through a producer while they still had no connection to the leader. Leaders now have four
threads, and every later start of 1,000 validators that we read stayed in term 0. A term that ends before the first final block
also no longer lengthens the handover delay.

`hinterland status` compared answers that were seconds apart. It now asks a node again before it reports a lag.
