# The highest rate on separate machines

## Question

On one machine, four validators with four cores carry 500,000 trades/s, and the load generator is the [first suspect](cpu-per-trade.md#four-cores) beyond that. One machine cannot hold 100 such validators.
Do 100 four-core validators in four regions carry 600,000 two-sided trades/s at a p99 of 1.5 s, which is over twice Raptr's published rate, and if not, what limits them?

## Method

The build is `79375a9`. 100 validators and 3 leaders had four cores each, and 7 producers eight, on 118 AMD EPYC virtual machines whose tunnels use their cores. The four regions were 80 ms apart, without loss or a rate limit, at an MTU of 60,000.
`max_block_size` was 1,000,000. Eight clients with four cores each ran one shard of 40 members, with random ids:

```sh
hinterland bench --genesis genesis.json --keys keys --tls-roots tls-root.pem --shard I/8 --seed S --start-unix-ms START --rate RATE_PER_SHARD --duration-s 22 --warm-up-s 10 --drain-timeout-s 15
```

Each load lasted 22 to 26 s, started from an idle chain, and ran once. The rows are in their order. Thread times are from seconds 12 to 18. At times the host took up to 2.2 cores of a validator and 4.5 of a producer.

## Result: missed

| Chain | Offered per second | p99 (s), by shard | Without a result | Missed slots | Median validator's cores | Median producer's protocol thread |
|---|---|---|---|---|---|---|
| First, new | 600,000 | 4.0 to 10.7 | None of 15.6 million | 0 | 2.0 | 0.94 |
| First | 400,000 | | 62% | 11 | 0.4 | 0.39 |
| First | 500,000 | | 90% | 0 | 0.5 | 0.34 |
| First | 600,000 | | 86% | 0 | 0.3 | 0.32 |
| Second, new | 400,000 | 3.6 to 7.6 | None of 8.8 million | 0 | 1.7 | 0.88 |
| Second | 500,000 | 5.0 to 11.1 | None of 12 million | 0 | 2.0 | 0.91 |
| Second | 200,000 | 1.9 to 2.2 | None of 4.4 million | 0 | 1.0 | 0.66 |
| Second | 300,000 | | 5% | 14 | 1.5 | 0.82 |

The rows of 500,000 and 600,000 on the first chain inherit the pending confirmations of the row before them. They, and the last row, also had `quota_exceeded`. Four further loads never started, because we gave `bench` too little time before its start.

## What limits it

1. **The producers' protocol thread is full** from 400,000 trades/s, and takes two thirds of a core at 200,000. We had suspected the load generator, but its busiest thread took 0.28 cores, and the validators used half of their four. We did not profile that thread under this load.
   With four validators, pacing and selection were 43% of it.
2. **A cold start leaves a backlog of several seconds,** which a run this short does not drain. At 600,000 trades/s the latency stopped rising after 13 s, so the chain then settled about the offered rate.
3. **Pacing can lock at a low rate.** In the second row, builds of large blocks timed out, the term changed, and the unmatched confirmations rose from 210,000 to 430,000 within 15 s. The streams' backlog then fell to under 10,000, and blocks held about 12,000 trades,
   while 4 MB waited in a producer's queue and no thread was busy. It did not recover before the load ended. We infer that the batches which would match the pending confirmations were held behind ones that would add to them, and have not confirmed that.
   By the code, `counts_withheld` holds a batch without any timeout once half of the pool is in use, and a trickle of batches keeps each counterparty counted as active.

The third point breaks the aim that goodput never falls as the offered load rises. It is the first thing to fix, with an exact check against the ledger's pool as the candidate.
An earlier build had a p99 of 1.3 s at 250,000 trades/s with `agent` signing, which needs no pacing, so these runs do not show whether the network has become faster or slower at such rates.

[Later runs](producer-profile.md) have the profile of that thread, and the figures after both fixes.
