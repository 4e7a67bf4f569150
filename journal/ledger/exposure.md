# Exposure on a trade's path

## Problem

A seller receives cash at once and delivers later, so a member without credit could sell without bound. The check needs the member's net short energy per zone and quarter-hour, at a risk price. A member must be
able to prove its headroom. The target was at most 10% more CPU time of a validator with a risk price in every zone. **It is missed: the rise is 11.5% to 13%.**

## Design

The book commits the exact `short_exposure`, so one leaf proves it. `ShortPositions` derives it from two hash maps that no digest covers and that a node rebuilds from the positions after a snapshot. A block copies
only the small map. The check first tries an upper bound that needs no lookup, from a flat list of each member's collateral less its exposure. Without a risk price, a trade touches only that list.

These options were rejected by argument, not by measurement:

| Option | Reason |
|---|---|
| Look each quarter-hour up in `Positions` | It is a trie plus a list of changes, built for appending and not for reading |
| Commit no exposure, and put the positions into the proof | An agent may read a headroom but no positions, and the proof grows with the positions |
| Commit the headroom | It changes with every cash balance, so every trade would hash two books even without a risk price |

## Measurements

`scripts/measure-clearing MODE 2000 RATE 14` on one machine with 32 vCPUs (AMD EPYC), with 4 validators, 3 producers, 2 leaders and 2 archives. The modes alternated. The figures are a validator's CPU milliseconds per second.

| Trades per second | `plain` | `risk` | Rise of the median |
|---|---|---|---|
| 40,000 | 416, 414, 423 | 464, 481, 441 | 11.5% |
| 3,000, beside a second devnet | 121, 127, 121 | 132, 141, 137 | 13% |

The p99 latency at 40,000 was 1,155 to 1,240 ms and 1,066 to 1,371 ms. At 3,000 it was about 580 ms in both modes.

`scripts/measure-clearing cycle 9999 3000 12` closed a cycle of 9,999 obligations without a missed slot in 6 of 6 runs, with a p99 of 538 to 544 ms.

The ledger's `replay` example isolates the cost, here in microseconds per replayed trade on two shared cores:

| Members, trades per block | `TwoSided` | `RiskPrices`, books in a trie | `RiskPrices`, books in a `MemberTable` |
|---|---|---|---|
| 2,000, 20,000 | 1.43 to 1.59 | 2.32 to 2.98 | 2.37 to 2.46 |
| 2,000, 1,500 | 4.05 to 4.29 | 6.6 to 7.1 | 6.05 to 6.85 |

## Wrong guesses

The estimate before the measurement was 5%. The trie of the books was then taken for the cause, but the flat table gains little. The time goes to cache misses in the two maps, to their copies, and to a salt and
a leaf per changed book.

## Not tried

- Dense pages per zone and hour, so that a trade of 60 minutes touches one cache line instead of four entries.
- A running upper bound during the block, with the exact update in the parallel commit. That shortens the serial path, but may not save CPU time.
