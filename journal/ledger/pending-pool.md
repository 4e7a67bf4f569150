# Bounding the sum of pending confirmations

The change had to leave the outcomes and roots of stored blocks as they were. The options were reasoned about, not measured.

A unit of quota takes [up to 1,140 bytes](pending-memory.md#quota-units-and-compaction-by-size), so 1,000,000 units take 1.14 GB.

| Option | Verdict |
|---|---|
| One limit on the sum | Two members could make every other member's confirmations fail |
| Equal shares only | With 1,000 members, the busiest would have 1,000 units |
| 250,000 units in equal shares, and a pool of 750,000 | Chosen. One member still reaches the default `pending_quota` |

Clients infer from the order of their own results whether a refusal was theirs, so units return to the pool only in the next block.
A first version let a member reuse its own released units at once. Because the last confirmation may exceed a limit by 9 units,
releasing 1 unit and storing 10 would then have grown without bound.
