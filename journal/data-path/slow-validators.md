# A slow validator that made no progress

## Problem

At 100,000 trades/s, two survivors with under one core [finalized no block for 9 and 17 s](../measurements/bare-quorum.md#the-two-stalls) while they received the streams. The quorum then waited for them for 6 and 19 s.
The suspected cause was that the rule for leaving the streams took the size of a block from those that the node held.

## Causes

That rule explains why they kept the streams, but not why they made no progress. The simulator got a model of one core, which the protocol thread, the executor and a worker at a niceness of 10 share by Linux's weights.
With a load that starts from idle, it showed three causes. The logs of the two original stalls were not available, so their cause is inferred.

| Cause | Change | The test in `slow_machines.rs` that fails without this change alone |
|---|---|---|
| The first write set ran at low priority, where a busy protocol thread leaves it a tenth of the core. Nothing else executes meanwhile, and the floor on the rate applied only to later blocks | Normal priority if the node's last replay was slow or still runs | `…keeps_finalizing…`: no block for over 3 s |
| A node that had received no large block kept the streams for 40 blocks | The size comes from the manifests | `…has_received_no_large_block…` |
| After 1 s without finality, the node for which the quorum waited got the streams back, verified them and relayed them | It stays without them while it finalizes a block in every second | `…that_the_quorum_waits_for…` |

The limit by size also ignored the processor. A node whose write sets are 500 ms behind three times the chain's rate now leaves the streams after eight blocks of any size, or after four if it assembles none.

The simulator ran four validators at 3,000 trades/s. On one of them the streams take more than the core and write sets two thirds of it. Another is killed after 22 s. These runs have the limit of four blocks.

| Case | Longest time without a block at the slow one (s) | Its lag at the kill (blocks) | Gap after the kill (s) |
|---|---|---|---|
| Before | 5 | 18 | 8.2 |
| After, but at low priority | 3 | 3 | 3.2 |
| After | 2 | 4 | 3.2 |

A stall of over 1.5 s starts an attempt, so no gap lies between 1.5 and 3.2 s.

On real processes at 40,000 trades/s, signals limited one validator to 0.16 cores. Its protocol thread took 45% of that before and 12% after, and its executor a third and then over half.
That was one run of each on a host that took up to a third of the cores, and neither build stopped finalizing. So the complete stall was reproduced only in the simulator.

## What failed

**Leaving the streams after four blocks whenever the processor is slow** (`7b1e617b`) was the best rule in the simulator, whose peers answer at once. On 114 machines at 100,000 trades/s, with one run of each, it was worse:

| The slowest survivor, with about half of its two cores | `edb5b93b` | `7b1e617b` |
|---|---|---|
| Its lag in blocks | Mostly 3 to 4 | 2 to 14. It left the streams twice in 22 s |
| Gap after 33 kills (s) | 3.5 | 6.0 |

The streams took only a quarter of that machine's processor time, and it assembled their blocks. Without them, its first block took 2 s to arrive from peers whose links are busy with relaying, so its lag doubled.
After the kill it needed another 2 s to fetch the pending block, and missed the first attempt. A node that assembles the blocks therefore keeps the streams for eight.
With that rule, [three runs on other machines](../measurements/slow-validators-on-separate-machines.md#the-final-series) had gaps of 1.4, 2.1 and 1.5 s.

## Not changed

- **The return to the streams is expensive.** That validator requested 620 chunks and 44 groups of batches within 2 s, and fell behind again. Skipping those repairs until the streams have delivered a block is untried.
- **The growth of blocks.** After a step from 40,000 to 100,000 trades/s on those machines, p99 per second was 1.72 to 1.78 s for five seconds, against 1.67 s afterwards. So only a start from idle meets the fourfold limit, which is a rule of the ledger.
- **Drafts.** In that run, 22 validators assembled the median draft at 100,000 trades/s, and 76 at 40,000. The others completed the block 51 ms after its manifest, so they wait for chunks, and no handling of the draft helps them.
