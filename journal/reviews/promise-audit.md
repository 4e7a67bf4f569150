# Audit of the promises on separate machines

A model that wrote none of the code audited a release build of `03d004e`. In two recorded runs with 1,170,000 trades, two checkers found no violation of
P1 to P6. Neither run was repeated. [Not covered](#not-covered) lists what the runs cannot show.

## Promises and checks

The design and [the contract](../../docs/concepts/promises.md) make the same six promises. The [project's checker](../../docs/internals/scenarios.md#checks) shares proof verification
with the nodes, so the auditor also wrote a poller and a checker in Python. They use no Rust code, and only `Chain` and `verify_receipt` of the Python
client. They are not in the repository.

| | Promise | The auditor's check |
|---|---|---|
| Main job | Every trade gets a definite result, with a receipt that verifies offline | Every row of the workload is `settled`. Every receipt that the poller got verifies and has the submitted id, parties, zone, duration, quantity and price |
| Main job | Resubmission is safe | A resubmitted trade has one height. Each block has exactly as many trades as the clients hold results at its height |
| P1 | A saved trade is never lost, even if every machine loses power | Each result's block is in the final chain. Lookups after the last fault return the same height and block |
| P2 | One block per height | Every block that a node served is in the final chain, whose parent links hold |
| P3 | No invalid block is final | Every final balance and position equals the sum over the workload |
| P4 | Heights never decrease, and a node answers at the height that it reports | No node's height falls, across restarts too. Answers respect `min_height`, and none denies a trade at or below its height |
| P5 | A block within 5 s, or else a stall that refuses writes, answers reads and ends by itself | Gaps, counted from the start of the command that restores a quorum. No new height after 1.5 s of a stall, and no accepted write after 6.5 s |
| P6 | A backup fills a dead producer's slot. A producer of 450 ms keeps its slots | The missed slots and backup blocks, from the headers |

## Method

16 validators (f = 5), 7 producers and 3 leaders from `hinterland deploy --generate-test-keys` each had a virtual machine with one core. An 8-core machine (AMD EPYC) in region 2
ran `bench` and both recorders, and kept its power. Regions 0 to 3 had 4, 4, 3 and 5 validators, and 3, 2, 2 and 0 producers. `leader-i` was in region i.

The network was `ordinary`: a round trip of 80 ms and 0.1% loss between regions, an MTU of 1,500, CUBIC, 100 Mbit/s per validator and 1 Gbit/s per other
node. Its tunnels used the machines' own cores, and processor speeds can differ by a factor of two. Clocks were set once from the client's.

A power loss killed the process without closing its connections and dropped its unsynced writes: the logs show 113 incomplete runs of the trade index.
The machine then answered with resets. In a *silent* power loss it was partitioned first.

The commands were those of [Recording a run](../../docs/internals/scenarios.md#recording-a-run), at 3,000 trades/s with `--drain-timeout-s 60`, followed by `hinterland audit export` and
`audit replay`. `conditions.json` came from the times of the fault commands, before either checker ran.

## Results

| | Run A | Run B |
|---|---|---|
| Duration and `--seed` | 320 s, 11 | 70 s, 12 |
| Trades, each settled exactly once | 960,000 | 210,000 |
| Scheduled resubmissions | 4,770 | 1,020 |
| Observations of the project's recorder | 26,009 | 6,173 |
| Requests of the auditor's poller | 54,397 | 14,122 |
| Receipts verified in Python | 7,218 | 1,674 |
| Violations in either checker, and nodes with evidence against them | 0 | 0 |
| Offline replay | Valid | Valid |

Slots were missed only from the loss of a quorum until finality resumed. Below, p99 is that of the trades scheduled in the 9 to 15 s after the fault.
The recorded statuses confirm which leader was in office.

| Run A at | Fault | Outcome |
|---|---|---|
| 10 s | Power loss of a producer for 8 s | Backups filled its 3 slots. p99 832 ms |
| 25 s | Power loss of the leader in office | A new term 0.6 s after the command. p99 919 ms |
| 40 s | The region of the leader in office is cut off for 15 s | A new term after 0.5 s. p99 1,364 ms. Its nodes were active 3.2 s after healing |
| 70 s | Power loss of f validators for 10 s | p99 926 ms |
| 90 s | A validator loses power and returns with an empty disk | Active 7 s after its start. p99 1,174 ms |
| 115 s | Power loss of f others, so every block needs that validator | p99 826 ms |
| 125 s | One more loses power for 15 s | Writes were refused after 4.0 s, and reads answered. Final 1.9 s after its start |
| 165 s | Power loss of every node | Final 2.2 s after the start |
| 185 s | The same. Only 11 validators, 4 producers and 2 leaders return at first | Final after 2.1 s |
| 215 s | Two sides of 8 validators for 15 s. The client reaches both | Writes were refused after 4.3 s, and reads answered. Final 0.9 s after healing |
| 244 s | f validators of all four regions are cut off, with a silent power loss of a producer and an idle leader | No gap of 1 s. p99 1,803 ms |
| 274 s | Power loss of every node. f validators return with empty disks | Final after 3.0 s. Those five were active after 16 to 22 s |

Run B used a development genesis file, so that `producer-1` could have `fault = "slow:450"`.

| Run B at | Fault | Outcome |
|---|---|---|
| 0 s | The slow producer | No backup block in the first 45 s. p99 of each 5 s was 1.2 to 1.6 s |
| 28 s | Silent power loss of the leader in office | A new term after 0.5 s |
| 45 and 58 s | Power loss of every node, each limited to 400 disk operations per second and 100 Mbit/s | Final after 2.0 and 1.7 s |

## The checks can fail

Each alteration was applied alone to the record of run A, and the expected check reported it.

| Checker | Alterations |
|---|---|
| The auditor's, 19 of 19 | A missing result, another block in a result, a second height for a resubmission, an extra trade in a block, a lost receipt; another parent, another served block; a salt, a price, a balance, a position; a lower status height, an answer below `min_height`, a stale lookup, a refused read; undeclared outages, a stall with progress, a write accepted in a stall; a window with missed slots |
| The project's, 7 of 7 | Another block in a result, another block in one validator's chain, a price, a lower status height, writes accepted in a stall, undeclared outages, a window with missed slots |

On run B, extending `primary_slots` over the restarts also failed `PrimaryKeepsSlot`.

## Findings that break no promise

- **p99 without a fault** was 815 ms in the last 20 s of run A, against a target of 750 ms. Both recorders were polling every node.
- **`audit export` took 151 s for 118 MB**, or 6,400 trades/s, while the recorder was downloading results too. That is only twice the rate of the load.
  In run B, with the client's delay and loss and the link limits removed, export, replay and download together took under 10 s for 210,000 trades. The cause was not traced.
- **A one-core producer has little slack.** `producer-5`, in the client's region, used up to 82% of its core. After each of the two 15 s stalls it fell back to
  `syncing`, for 0.4 and 2.2 s.

## Not covered

- Byzantine nodes. P2 and P3 were checked only under crashes, lost disks and partitions. Votes are not visible on the API, so neither is replay before voting.
- 100 validators, higher rates, the `poor` network, and chains of over six minutes, whose restart takes longer.
- Clock skew, one-way partitions, and old, full or corrupt disks. The emulated power loss tears no 4 KiB page, and any fsync saves all earlier creates and renames, so
  a missing fsync of a directory would not show.
- Archives, pruning, snapshots, epochs, administrative transactions and results other than `settled`.
- The bytes of `bench`'s requests. Its history has the results that it verified, and the poller's receipts are a sample.
- Changes to tests, which [another audit](assumption-audit.md) reads, and every commit after `03d004e`.
