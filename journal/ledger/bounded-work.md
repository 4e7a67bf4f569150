# Bounding the work of a block

## Problem

The size limit counts confirmations and rows. Testers, which were models, found four paths whose cost grew with the state instead: [a rotation](../bugs/rotation-blocks-all-trades.md), [an outage](../bugs/outage-with-risk-prices.md),
[a risk price](../bugs/risk-price-blocks-all-trades.md) and [the expiry of positions](../bugs/position-expiry-stalls-chain.md). Each took over 1.2 s on a large chain, and so lost to an empty fallback block. The aim was 200 ms on the largest state.

## Every path

| Path | Cost before | Now | Changes roots |
|---|---|---|---|
| A risk price | A rebuild of every member's index | One multiplication per member and zone | No |
| Deliveries that end during an outage | The same rebuild | A pass over the pages that have ended. Each quarter-hour frees at most a day of them | No |
| A trade on a chain with many zones | A copy of a page with all zones, up to 320 KB | A page has 32 zones | No |
| `authorise_agent` | A sum over all members per transaction | One sum per block | No |
| The growth of the filter of corrections | A rebuild on one thread | Four threads | No |
| The replay of the first block after a common restart | An execution under version 4, and then one under 5 | Version 5 first, if the block follows an outage | No |
| A rotation | The removal of all that it cancels | A record, and 5,000 removals per block | Yes |
| The expiry of positions | A merge of every account | A budget per block | Yes |
| Accounts that reach 256 changes together | A merge of each | A budget that grows with the block's trades | Yes |
| Expired records and batch ids | All at once | 12,000 and 50,000 per block | Yes |

A cycle, an admission and every other change of the directory take a pass over the members, of which there are at most 10,000. They stayed below 165 ms and are unchanged, as are close-outs and the expiry of confirmations and tombstones.

## Measurements

The example `largest_state` ran with 10,000 members and 106 million positions, on four vCPUs of an Intel Xeon machine with a load average of 37 to 83 on 32. [Scaling](../../docs/reference/scaling.md#the-largest-state) has all cases.
The column for version 4 already has every fix that keeps the roots, so the difference is what the new rules gain.

| Slowest block, in ms | Version 4, one run | Version 5, three runs |
|---|---|---|
| The expiry of every member's oldest positions | 3,100 | 121, 105, 155 |
| Every member becomes due for a merge | 1,791 | 118, 106, 93 |
| 100 rotations | 2,894 | 73, 66, 73 |
| An outage of 45 min | 1,325 | 109, 92, 93 |
| An outage of 30 days | 2,672 | 210, 319, 297 |

On real processes, a chain that `eb350c3` had brought into the livelock after an outage settled 0 of 500 trades. After a common restart with this code it settled all 1,000, with a p99 of 540 ms.

## Options and wrong guesses

- **Threads alone** keep the roots, but left the 1.3 to 3.1 s above.
- **Building the index with the first risk price** keeps trades cheaper until then, but that one block would index every position. Spreading it over blocks would delay the price, which changes outcomes. So a state of over 1,000,000 positions always has the index.
- **Expiring positions without a merge** would leave recent changes whose positions are gone, which a proof subtracts.
- **Pages with all zones** looked harmless with 8 zones. With 1,000, the benchmark had not built its state after 170 s, whereas a whole run now takes 90 s.
- **A merge budget of 3 per change** gave 445 ms for 5,000 trades in 1,000 zones, and one of 2 gives 364 ms. It must exceed 1.125, or traffic would add changes faster than merges remove them.
- **Freeing the ended pages at once** took 132 of the 254 ms after an outage of 30 days. Spreading it has gained nothing that these runs can show, because their noise is larger.
- **The parallel rebuild of the filter** took its case from 249 ms in one run to between 176 and 199 ms in four.

## Costs

- A state with over 1,000,000 positions and no risk price now pays for the index, which was [at most 6.3%](exposure.md) of a validator's CPU time with prices. That was not measured again. The index takes 80 bytes per member, zone and undelivered hour with a position.
- With 10,000 busy members, an expired position stays for up to 175 further blocks.

## What remains

Three cases miss the aim. When all members trade in step, their inline changes overflow in the same block, which then copies 13 pages of each. A merge of random changes hashes up to four paths of a deep trie per change.
Both grow with the block's trades. After an outage longer than the horizon, one block reads the whole index, which is 1 GB.
