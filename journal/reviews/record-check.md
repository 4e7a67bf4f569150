# The record check of rules version 4

A tester (a model) that wrote none of the code recorded what clients sent and received while nodes failed, and compared that record with a ledger of its own.
On `dbd653ba` it found no lost result and no wrong answer. Earlier on the same day it found three wrong answers, which are fixed. Its scripts are not in the repository.

## Method

The model is a Python ledger, written from [the rules](../../docs/internals/ledger.md) and [the clearing rules](../../docs/reference/clearing-rules.md). Only its tombstones also follow a reading of the code.
It executes the batches of `audit export`, and knows none of the nodes' outcomes. The checker compares every recorded answer with the model at that answer's height, and verifies signatures, certificates and receipts with its own code.

Each run has 7 validators, 4 producers and 2 leaders as unchanged processes, and lasts 90 s. Plain HTTP, both libraries and the commands confirm, replace, withdraw and read with shared keys.
`bench` adds 300 trades/s, or 8,000 in one schedule. The operators rotate keys, change limits and risk prices, close cycles, record and reverse payments, cancel trades and close out positions.

The 21 schedules kill, pause and partition nodes, hide them from clients, and give them old or empty disks. They also prune, load snapshots, change the nodes, make nodes Byzantine, and skip hours or days.

The checker can fail. On `edb5b93b` it reported each of 47 planted errors, and 36 kinds of violation after every node was rolled back as a disk image is.

## Results on `dbd653ba`

The 21 runs made 4,986,636 comparisons over 4,875 blocks, and none of results, balances, books, feeds, statements, heights or block ids failed. Eight runs failed a check of time or availability.
Four runs at a time shared five cores, and the host took up to 40% of the processor time.

| Runs | Failed check | Explanation |
|---|---|---|
| 3 | 129 submissions in Rust had no resolution | The recorder stopped after 6 s of silence, and the client retries `quota_exceeded` for 10 s. With 15 s, all three schedules passed |
| 3 | 8 lookups failed outside an outage | An archive was down or catching up, and such a lookup [needs every archive](../../docs/reference/api.md#lookups) |
| One of those 3 | 1,266 trades of `bench` had no answer within 100 s, after days were skipped | The known slow answers beyond the gate. None of those trades had settled |
| 1 | A gap of 6.1 s between blocks, with f validators and three producers down | Probably a lack of processor time, which was not shown. On three cores of its own, the schedule passed |
| 1 | At 8,000 trades/s, a validator needed just over 40 s to be `active` after a partition | Probably the same. It loaded snapshots repeatedly, with a threshold of 20 blocks. On five cores of its own, the schedule passed |

Four further scripts passed on that commit:

| Script | What it compared with the model or its own sums |
|---|---|
| A chain of each earlier release is pruned, upgraded, and restored from a backup that precedes the upgrade. It then moves to buckets, is rekeyed, skips time, is restored from objects that precede the rekeying, and replaces a node. Cycles, bank files and cancellations of pruned trades come in between | After each step: statements, lookups, resubmissions, reused ids, books, and the tables of three gateways |
| Two gateways are killed during bursts, corrections and changes of the quota, once with a restore | Each acknowledged submission and its status |
| Two Python clients correct trades without waiting, while nodes pause | Each resolution, and that no withdrawal leaves terms pending |
| 200,000 trades are settled and submitted again across an upgrade, while nodes are killed and erased | Each height and balance |

## Finds

Each was shown on unchanged processes with a control, and its script passes on `dbd653ba`.

| Find | Kind |
|---|---|
| [After many late expiries, archives denied `expired` trades for a minute](../bugs/late-expiries-unknown.md) | A wrong answer |
| [A transaction of a bank's batch entry was booked twice after a restore](../clients/bank-files.md) | A wrong balance |
| [A trade that the operators had booked late got `outside_window`](../bugs/late-booked-trade-refused.md) | A wrong answer |
| After a revocation and any cancellation, an agent's gateway refused to list its submissions | Availability |

The late booking stayed unfixed for 43 minutes because its report was overlooked, and changes for speed landed meanwhile.

## Not covered

- Kills keep the page cache, so no unsynced write was lost. There was no TLS on the API, no delay and no clock skew.
- The object stores were directories, the tables were in SQLite, and no release was switched on a running network.
- The model omits the fair share, the pool, the limits on counts and the limit on tombstones.
- From reading only: the search for an original result assumes that a later trade with an identity has a later delivery, which a booked trade need not have. An old row whose id the operators have reused in that way would be refused, and not get its original result.
