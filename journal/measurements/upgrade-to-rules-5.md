# The upgrade to rules version 5

All runs used a release build of `5d57ced9` on one machine with 32 vCPU of an Intel Xeon, beside a run of the tests. Each is one run.

## 100 validators

`eb350c3` started a devnet with 100 validators, 7 producers, 3 leaders and 2 archives. Its `bench --rate 3000 --duration-s 100` ran while the new binary was staged and scheduled.
The new `bench --rate 3000 --duration-s 40` followed, and one producer was killed after 15 s.

| Run | Settled | p50 (ms) | p99 (ms) | Longest gap (ms) | Missed slots |
|---|---|---|---|---|---|
| Across the switch | 300,000 of 300,000 | 338 | 1,121 | 1,043 | 0 |
| With a producer killed | 120,000 of 120,000 | 321 | 573 | 528 | 0 |

## Other checks

- `scripts/check-upgrade` passed from `a79798b`, `53f6384`, `d178784` and `eb350c3`, the last without a common restart.
- `simulate --seed 70000000 --count 50000` had no failure. That build preceded the shared check of ids, and had every change of the consensus.

The cost of the fixes in speed has not been measured against `eb350c3` as a whole.
