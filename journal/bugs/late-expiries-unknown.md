# Archives denied trades that had expired late

A tester (a model) left 200,000 confirmations pending through an outage of 2 h. For about a minute afterwards, `hinterland trade` printed `unknown` for trades whose final result was `expired`. With 5,000 it did not.

## Cause

A lookup trusts the trade index for the blocks that the identity record lacks, if the record is under 30 min behind. That assumed that a result is retained for 1 h after the expiry slot of the block before it.
A block expires at most 10,000 confirmations. The recorder caught up at the first such block and took its slot. The next blocks then added results that were already past their retention, which the index dropped before the recorder's next step.

## Fix

The record now stores the slot up to which expiry is *complete*: the earliest gate of an overdue confirmation, if there is one. A lookup still compares that with the slot that decides retention, so it gets 503 until the last late expiry is recorded.
That takes one block per 10,000 confirmations. No rule of the ledger and no stored format changes.

| Rejected option | Reason |
|---|---|
| Lower the view's expiry slot itself | Both sides of the comparison would fall, so the record would seem current while the index drops its entries |
| A step of the recorder after every block | A lookup between the block and the step would still be wrong |
| Retain a late result for 1 h after its block | It changes the rules, and delays the reuse of the identity |

The test is `lookup_is_refused_until_the_last_of_several_blocks_of_late_expiries_is_recorded`.
