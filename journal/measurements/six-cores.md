# Where the time goes on six cores

`six-cores` must hold a p99 of 570 ms, and had 672 at best. Its votes took 110 ms without any network delay. **The cause is the wait for the shared cores, and the target is still missed.**

## Method

The build is of shortly before `dbd653b`, without link-time optimization, on an AMD EPYC with 32 vCPU. A benchmark of the trade index ran on four other cores. Each column is one run.
`perf record` sampled the nodes' cores for 8 s, and we counted the samples between a block's seal and its publication by the last producer. The logging and the sampling add to the latency.

```sh
RUST_LOG=info,phase=debug taskset -c 0-5 hinterland-scenarios measure --network loopback --output-directory logs -- --rate 3000 --duration-s 20 --warm-up-s 4
```

## Results

The times are ms after the seal, as medians over 31 blocks.

| | 6 cores | 12 cores |
|---|---|---|
| p99 (ms) | 798 | 618 |
| The block is built | 8 | 5 |
| The first validator has voted, and the 67th | 44, 115 | 19, 57 |
| The first has sent its commit vote, and the 67th | 137, 176 | 64, 82 |
| A producer has published the block | 189 | 91 |
| The cores are idle meanwhile | 3% | 8% |
| Protocol threads | 48% | 38% |
| Replay | 25% | 31% |
| Storage threads | 10% | 11% |
| Verifiers | 6% | 6% |

Twice the cores halve every phase, and they are hardly idle, so no timer holds the block. It takes about 1.1 core-seconds, or 10 ms for each of the 110 nodes. The target allows 75 ms on six cores, which is 4 ms per node.

No single function dominates. On six cores BLS takes 15% of the samples, the kernel 14%, Ed25519 10% and the allocator 6%. We found no change that saves a large share, and made none.

| Considered | Why not |
|---|---|
| One timer for the liveness ticks of a validator's 38 sessions | We estimated 3% of its CPU time, mostly outside these phases |
| No huge pages | [They save 6%](../data-path/huge-pages.md#smaller-pages) |

## The collapse

In two other runs of an earlier build on six cores, 65% and 98% of the trades got no result. The host withheld CPU time in both. In the second, the protocol threads took 62% of the samples and replay under 1%, a validator saw 40 changes
of the term, and heights were sealed up to eight times. We did not establish whether those changes sustain the overload or only follow it.

## Not measured

`d178784` had a p99 of 547 ms on a faster processor, and did not run on this one. So we do not know how much of the miss is a regression. `members-base-rate` was not profiled.
