# Exposure on a trade's path

## Problem

A seller receives cash at once and delivers later, so a member without credit could sell without bound. The check needs the member's net short energy per zone and quarter-hour, at a risk price. A member must be
able to prove its headroom. The target was at most 10% more CPU time of a validator with a risk price in every zone. The first design missed it, with 11.5% to 13%. [The second](#the-second-design) has 8.5% at 40,000 trades/s, and [the third](#the-third-design) has at most 6.3% at 3,000 and 40,000.

## The first design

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

## The second design

A profile put the cost of large blocks in 4.2 lookups per trade, each with misses in two hash maps, on the thread of the rules.

- During a block the rules keep only an upper bound per member: the risk price times what it has sold. A check that this bound cannot decide first applies that member's changes, so no outcome differs.
- All other changes are applied after the confirmations, member by member, on any thread, with their memory loaded in advance.
- Positions are in sorted pages of four hours, with one entry per zone and hour. A block copies the pages that it changes, and nothing is merged.

A throwaway program replayed the same blocks with both designs, which gave the same `state_root`. The figures are the median ns per trade of three alternating runs, with 2,000 members, on one core of a busy AMD EPYC (Zen 3).
The second build also has the [other changes to execution](../measurements/cpu-per-trade.md).

| Trades per block | Design | Without risk prices | With them | Difference of the medians |
|---|---|---|---|---|
| 20,000 | First | 1,301, 1,408, 1,435 | 2,054, 2,056, 2,058 | 648 |
| 20,000 | Second | 1,173, 1,229, 1,250 | 2,356, 1,636, 1,631 | 407 |
| 1,500 | First | 4,127, 4,063, 4,582 | 5,768, 5,335, 5,865 | 1,641 |
| 1,500 | Second | 3,877, 3,937, 3,905 | 5,292, 5,136, 5,362 | 1,387 |

Small blocks gain 0.25 µs in the replay, and lose about 0.15 of it in freeing the old pages. Their cost is per member: a copy of the book and of a page, a salt and a leaf. By `perf`, half of it is the allocation and freeing of about eight objects per member.

A whole validator was measured as above, with what is now `hinterland-scenarios measure-devnet clearing`.

| Trades per second | Machine | `plain` (ms/s) | `risk` (ms/s) | Rise |
|---|---|---|---|---|
| 40,000 | Idle. The two modes ran at once, on 16 vCPU each | 281 | 305 | 8.5%, from one pair |
| 3,000 | Four cores of a busy one | 117, 96, 116 | 125, 127, 107 | Within the noise. Expect about the earlier 13% |

One mutable table per member, shared by all versions of the state and tagged with its version, would avoid the copies. It was not built, because every fork would have to undo or rebuild it.

## The third design

A profile of an overloaded validator again showed allocation and freeing. A member's last 12 changes are now inline in its book, and a lookup adds them to the page. Only a block that overflows them copies pages.
The changes of a block are one linked list, and a book is copied once instead of twice. The ledger's tests, with the model and the snapshots, pass unchanged.

`hinterland-scenarios measure-devnet clearing MODE --rate RATE` ran without LTO on an AMD EPYC with 32 vCPU, of which 16 ran [another measurement](../gateway/speed.md#on-an-idle-machine). The builds alternated.
At 3,000 trades/s both modes ran at once for 17 s on 8 vCPU each, and at 40,000 in turn for 11 s on 16.

| Trades per second | Design | `plain` (ms/s) | `risk` (ms/s) | Rise per pair | Rise of the sums |
|---|---|---|---|---|---|
| 3,000 | Second | 131, 126, 112 | 139, 132, 120 | 6.1%, 4.8%, 7.1% | 6.0% |
| 3,000 | Third | 115, 134, 119 | 122, 135, 125 | 6.1%, 0.7%, 5.0% | 3.8% |
| 40,000 | Second | 323, 349, 364 | 375, 382, 365 | 16.1%, 9.5%, 0.3% | 8.3% |
| 40,000 | Third | 378, 351, 357 | 367, 373, 371 | -2.9%, 6.3%, 3.9% | 2.3% |

All six pairs of the third design meet the target. Its gain is within the noise: at 40,000 most of the difference is in the `plain` runs, which it does not change. The guess that the second design needs over 10% at 3,000 trades/s was wrong.
