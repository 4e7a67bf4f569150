# Finality in three network delays

## Problem

At `a79798b` a block took six one-way delays from sealing to finality: the block, the proposal, the votes, the second proposal, its votes and the certificate. Across four
regions 80 ms apart that was 261 to 264 ms on unlimited links, and 322 to 392 ms on the `ordinary` network.

## Decision

| Change | Delay that it removes |
|---|---|
| The leader proposes "producer p's child for slot s" before the block exists | The proposal |
| Each region has a collector, which serves its own region first | The certificates' crossings of regions |
| Validators vote in the commit round without a proposal | The second proposal |

The safety rules, receipts and recovery did not change. In the [prototype](../data-path/streams.md#options-for-delivery), a collector per region lowered p99 from 795 to 688 ms, and
seal to final took 130 ms. The implementation took 144 to 145 ms on separate machines. The three changes were measured only together, and with the new data path.
