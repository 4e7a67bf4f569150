# State commitment

[The cost of a trade](trade-path.md) has since replaced the benchmark and the layout of pending confirmations and positions.

## Problem

`state_root` must cover accounts, positions, up to 500,000 pending confirmations, 360,000 batch ids and 2.6 × 10⁸ final
results a day, at a cost that follows what a block touches. Forks and read views must be cheap. The estimated floor is
1.3 µs per trade per validator, all in.

## Design

One immutable binary Merkle trie with buckets serves every collection. Its shape depends only on the keys, so a snapshot
chunk is a subtree and verifies alone. Each node holds the least expiry below it, so expiry needs no second index. A block
collects its changes and applies them sorted, so a node is hashed once per block and a confirmation that is matched in its
own block never reaches the trie. Final results go into one hash chain per delivery quarter-hour.

These options were only reasoned about:

| Option | Why not |
|---|---|
| A multiset hash for index entries | It would export in one unordered scan, but no chunk verifies alone and each entry costs a 2 KB expansion or a curve operation |
| A hash chain over position changes | A client could not prove its positions complete without the history |
| Pending confirmations keyed by delivery | A mismatch in `delivery_start` has to be found by identity, which needs a second map |

`Pending` has no leaf under `results_root`. Rather than argue that no rearrangement of `Pending` outcomes preserves both
roots, the state first absorbed a digest of the outcomes. Block repair has no state to check that against, so the salts
under `results_root` now absorb the outcomes instead.

## Measurements

`cargo run --release -p hinterland-ledger --example replay`, AMD EPYC, 32 vCPU. Figures are µs per trade, as medians over
blocks. There are 100 utilities, one of them in 80% of the trades, 8 zones, 96 quarter-hours and `MemoryIndex`.
**Compilers and tests shared the machine (load average 18 to 76)**, and one binary varied by up to a factor of three. Treat
differences under 20% as noise, and measure again on an idle machine.

The first version (commit e6eeab1, 8 positions per bucket), one run:

| Signing / trades per block | Decode | Signatures | Replay | Finalize | Apply |
|---|---|---|---|---|---|
| Empty block, per block | 0.68 | 0.05 | 26.1 | 0.45 | 26.2 |
| Agent / 1,500 | 0.34 | 0.20 | 5.16 | 1.12 | 4.98 |
| Agent / 100,000 | 0.22 | 0.12 | 1.44 | 0.13 | 1.24 |
| Two-sided / 1,500 | 0.85 | 1.80 | 5.38 | 1.00 | 4.83 |
| Two-sided / 100,000 | 0.51 | 0.18 | 2.38 | 0.12 | 1.61 |
| Seller one block later / 1,500 | 0.98 | 1.98 | 8.79 | 1.44 | 7.87 |
| 500,000 pending / 1,500 | 0.82 | 1.68 | 21.5 | 4.89 | 20.5 |

The guess was that hashing would dominate. At 1,500 trades `perf` gave SHA-256 22%, and `Trie::update`, allocation and
`Arc` drops 42%, which points to cache misses on small nodes. At 100,000 trades, 14% went to one hash map of position changes
per account.

Each row below adds one change. The variants ran at the same time, twice, with agent signing:

| Variant | Replay, 1,500 | Finalize, 1,500 | Replay, 100,000 |
|---|---|---|---|
| First version | 5.23, 14.5 | 1.12, 1.35 | 1.84, 2.32 |
| 128 positions per bucket | 3.88, 12.6 | 0.37, 0.43 | 1.93, 2.72 |
| Index lookups of a batch in one loop | 4.06, 5.82 | 0.39, 0.47 | 2.14, 1.85 |
| Position changes appended, then summed per account (**kept**) | 4.02, 4.64 | 0.38, 0.44 | 1.62, 1.59 |
| The same with 32 per bucket | 4.15, 4.92 | 0.69, 0.74 | 1.50, 2.02 |

Larger buckets help small blocks and make old states cheaper to free. The lookup loop shows no gain above the noise. At 60
trades per block, buckets of 32 and 128 cost the same (8.4 and 10.6 against 8.2 and 10.7). Three runs of the kept version
replayed two-sided traffic in 3.7 to 5.7 at 1,500 trades, 2.9 to 3.2 at 100,000, and 26.6 to 27.5 with 500,000 pending.

## Where it stands

The floor is missed. With agent signing, the kept version costs about 2.2 µs all in at 100,000 trades and 4.9 µs at 1,500
on the busy machine. The best run at 100,000, of an intermediate variant, totalled 1.5 µs.

- At 1,500 trades a block rehashes most buckets of positions. A more compact encoding would shorten them.
- An empty block costs about 25 µs with 101 participants. `results_root` has a summary leaf for each, about 200 hashes.
- With 500,000 pending confirmations, an insertion and a removal together cost 16 to 23 µs more than a match in the same
  block. Random keys share few nodes, so wider nodes are the next thing to try.
- The snapshot export scans the index once per `sort_capacity` entries, which is quadratic at a fixed capacity. An index
  that visits one delivery at a time would make it linear.
