# The feed: what a client is sent back

## Problem

At 200,000 agent trades/s across four regions the receipt stage took [0.25 to 3.9 s](../data-path/many-machines.md). Four `bench` shards
signed as one agent, and each was sent all of the agent's results with their terms: 25 to 30 MB/s on one connection, from a
producer that was chosen by the participant's index.

## Options

The summary counts a participant's results, which proves that none is hidden only to a client that sees them all.

| Option | Verdict |
|---|---|
| Send other processes' results as digests | Reasoned only. Still 49 bytes per trade of every shard, and a digest does not show a conflicting identity |
| A summary per batch in the result tree | Reasoned only. Every validator would hash more, for the benefit of one client |
| Send a session the outcomes and salts of its own batches (chosen) | 17 bytes per own trade, and nothing for other shards' trades. The tree is unchanged |

The argument is that the summary lists the executed batches, and that a final result needs no context. If each confirmation of
the session's batches has a final leaf, nothing is hidden. Any other outcome makes the node send the whole list, and after a
`pending` one the client insists on it for good. Two-sided clients therefore still get the terms of the trades that the other
party completes. The node recognises a session by a prefix of the nonce, so it keeps no state and any node can take over.

## Measurements

AMD EPYC, 32 vCPU, data on tmpfs, a build without LTO, `nice -n -10`. Unrelated work kept the load average near 100, so absolute
times are inflated. Each run had a new devnet with 4 validators, and the versions ran alternately. Four shards together
offered 200,000 trades/s:

    hinterland bench --dir D --signing agent --rate 50000 --duration-s 10 --warm-up-s 4 --shard I/4 --seed I --start-unix-ms T

| Version | Receipt stage (ms), range over shards, per run | CPU per shard (s) | Latency p50 (ms), worst shard |
|---|---|---|---|
| Before | 396–500, 304–340, 1,246–1,471 | 4.9 to 6.3 | 6,730, 1,006, 11,362 |
| Sessions | 145–243, 49–59, 43–50 | 3.0 to 3.4 | 2,202, 462, 436 |
| And proofs prepared during the votes | 21–23, 33–43, 21–23 | 2.7 to 3.1 | 415, 474, 399 |

- The second row includes hashing a proof's inner nodes with SIMD, hashing the terms when the batch is signed, and proving large
  blocks off the API's threads. They were not measured apart. Its nodes also had a faster ledger, which confounds the last column.
  With the same nodes for both clients, in one run each, the receipt stage was 165–301 ms before and 74–110 ms after.
- In the third row a node with an open feed builds the tree after replay, not after finality. The fall in CPU is from `bench`
  keeping its open rows in a queue: their hash table had taken 12% of its samples.

One client behind 80 ms relays, with 125,000 agent trades/s, had a receipt stage of 37 ms and a p50 of 646 ms, against 151 and
861 ms before (one run each, each with its own nodes). The relays imitate no congestion window, so they hide the old feed's worst cost.

## What remains

`bench` and its client use about 4.7 µs per trade at 200,000 trades/s on this loaded machine, or one core. The profile is flat:
copies 7%, the client's identity table 17%, scheduling 8%, BLAKE3 under 2%. We expected verification to dominate, and it is cache
misses. Matching results to submissions by position was not built: removal from the identity table would take the same miss.
