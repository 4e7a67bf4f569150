# What the fault scenarios found

These findings are on release 0.1.0 and earlier builds, whose [data path](../data-path/streams.md) and [stall handling](../protocol/attempts.md) have been replaced. [Open defects](../open-defects.md) has what still applies.

The problem: the simulator checks the protocol in virtual time, and says nothing about real processes, the HTTP API or the
client library. `hinterland-scenarios` tests those from outside. The figures are from `hinterland-scenarios run NAME` at
3,000 trades/s and seed 0, on an AMD EPYC with 32 vCPU and ext4 on a virtual disk. **The machine was running builds
throughout, at a load average of 25 to 190**, and the product changed between runs, so no latency here is a result.

## Design of the checker

| Choice | Alternative, only reasoned about | Why |
|---|---|---|
| Download every result with `POST /v1/results` | Look up a sample of trades | A sample cannot show that nothing settled twice, or that nothing unsubmitted settled |
| Write the workload first | Read the terms from the chain | Balances must be recomputed from what the clients sent |
| Plain HTTP | The client library | The library hides a wrong answer by asking another node |
| TCP relays for partitions | Packet filters | No privileges. The cost is that the sender's kernel still gets acknowledgements |

## Safety

No run lost a receipt, forked, settled a trade twice, had a wrong account or let a height go backward. That covers 43 of the
45 scenarios with 7 validators and 12 with 100. `minority-slow` and `load-step` were not among them.

## Fixed

**An idle participant was refused under overload.** In `all-slow` with 7 validators, 59 probe batches of a participant with
no other load were refused. The mempool admitted a signer below its share only up to twice its capacity. The capacity follows
the leader's size limit, which a slow quorum halves, so the queue was over that bound most of the time. The bound is now a
constant. Afterwards no such batch was refused, and the busy participant had 190 refusals.

**`docs/api.md` gave 8 records per bucket of positions.** The code uses 128.

## Faults of the tests

- `all-disks-full` waited for every node to exit. Once the quorum has exited, the others write nothing and keep running. It
  now waits for f + 1 validators and kills the rest.
- `all-disks-full` then timed out once with 4 validators, probably because every producer exited first and the validators had
  nothing to write. In that case the producers now restart, and f + 1 validators must still exit. No run is known to have
  taken that branch.
- The recorder limited a response to 10 MiB, which an auditor's `/v1/evidence` exceeds with six invalid blocks.

## Findings on the busy machine

**A shortage of CPU becomes a collapse.** At a load average of 130 to 190, ten runs broke P5, and five of them still had
trades without a result 60 s after the load. `nice` did not protect the devnet: with `sched_autogroup_enabled`, CPU is
shared equally between scheduling groups, whatever their `nice` values,
and 110 nodes used about 4 cores. The same scenarios kept P5 with 7
validators when more CPU was free. The histories show two amplifiers:

1. After 1.5 s without finality a standby has 380 ms, and that doubles only after a whole rotation. Slower nodes spent about
   eight terms on each block of 200 confirmations.
2. Each small, fast block raises the size limit by a quarter, so a large block soon follows and stalls the chain again. In
   `quorum-killed` the sizes were 14,768, 29,536, 199, 194, 183, 99, 14,373 and 200.

**Gaps while many nodes catch up at once,** with 100 validators, after the load had ended: 7.1 s in `disks-empty` when 33
validators restarted, and 5.25 s in one of two runs of `worst-case-paused` when 42 nodes resumed. Standbys then changed every
25 to 850 ms, and in the second case a resumed producer needed 7 s for 42 blocks. The likely cause is that catch-up takes the
CPU from the quorum on one machine. That is not proven: serving 42 nodes may also delay the one honest producer.

**`producers-slow` has little margin.** With 100 validators it missed 3 slots and had a backup block. Each block starts when
its parent is replayed, so a slot has 50 ms for everything but the 450 ms build. The age of a block at finality crept from 633
to 1,635 ms over 14 s, until the leader skipped slots. With 7 validators and free CPU it passed.

**Six censors cost up to 10.5 s,** against this scenario's limit of 10 s. The honest producer needs 21,000 confirmations in
each of its blocks, and a block may only double its largest recent ancestor: 6,000, 12,000, 24,000, each 3.5 s apart.

**The size limit oscillates under a slow quorum,** from about 1,200 to 6,000 confirmations, with a term change every few
seconds. It counts confirmations, while the fault charges per settled trade, and a block of a backlog settles 0.17 to 0.75
trades per confirmation. The lag stayed at 2 blocks and the gap under 1.9 s.

**`FlatMemory` is missed by allocator noise, it seems.** Nodes grew by 7 to 55 MiB in the 7 s between the samples. In a
separate stall of 44 s with 7 validators, a producer stayed between 59 and 69 MiB from the 8th second on, a leader between 49
and 51, and a validator between 42 and 46. The limit was left as it is.

With the earlier timing of `slow:MS`, which added the delay to the build, `producers-slow` was run once more, again on a busy machine.
It broke P5 with a gap of 15 s, for [a reason of its own](simulation-findings.md#two-holes-that-no-schedule-found).

## The same findings on a quiet machine

Same hardware, no other load, 100 validators, `--seed 2027`, commits `1ed15df` and `c298faa`.
The results were 34 scenarios without a violation. Both the load and the code differ from the runs
above, so the gain of each fix cannot be separated here. [Overload](../data-path/overload.md) measures the fixes.

| Finding | Change | Result |
|---|---|---|
| Collapse under a shortage of CPU | The size limit follows measured replay time, and a stall creates no work (`6f9c9e5`) | No run broke P5, and every trade settled. A load average of 130 was not tested again |
| Gaps during catch-up | None aimed at it | Not reproduced: 648 ms in `disks-empty`, 2,382 ms in `worst-case-paused`. That fits CPU contention as the cause |
| `producers-slow` | None aimed at it | No missed slot and no backup block in 20 s, p99 1,039 ms. The margin is still 50 ms per slot |
| Six censors | Fourfold growth, and blocks filled by age (`1ed15df`) | The slowest receipt took 5,237 ms |
| Oscillation under a slow quorum | `6f9c9e5`, `9e8bf3d` | `all-slow` had 7 terms in 30 s. `quorum-slow` had 17, with 14 missed slots and a gap of 4,130 ms. With empty blocks in a stall and a limit that grows slowly near capacity (measured together), it had 3 terms, no missed slot and a gap of 1,578 ms. Its p99 rose from 21 to 31 s, which is what the budget of 300 ms per slot allows at twice the capacity |
| `FlatMemory` | [A stall creates no blocks](../protocol/stall-memory.md), afterwards | Missed in three of five stalls before that change |

The misses were `producer-1` in `quorum-killed` (59.4 to 72.8 MiB), `validator-0` in `quorum-paused` (53.6 to 65.4 MiB) and
`producer-6` in `partition-quorum-outbound` (58.5 to 68.3 MiB). In the other two stalls no node grew by more than 3.1 MiB.
[Memory during a stall](../protocol/stall-memory.md) has the cause and the fix.

The change to `all-disks-full` in `1cd4b7d` had a second reading: f + 1 validators must still exit by themselves, so it is as strict.

## An independent audit of `7aa7a43`

A model that wrote none of the code ran all 46 scenarios once with `--seed 60443`,
and compared the catalog with the documents. No run violated a promise.

| Promise or claim that no scenario covered | New schedule | Runs | Longest gap (ms) |
|---|---|---:|---:|
| P1 to P5 when batches are relayed | 31 scenarios with 4 relay groups | 33 | 2,269 |
| P1 to P5 at a short block interval | The same 31 with 60 ms blocks | 33 | 2,183 |
| A stall ends within 5 s although only the last standby can lead | `worst-case-*-stall` | 3 | 2,644 |
| Recovery with exactly n − f safety records and no running node | `all-killed-disks-empty` | 1 | 501 |
| Failover during overload | `overload-killed` | 2 | 1,555 |
| Faults that overlap | `random` | 12 | 1,837 |

All 84 runs passed, with `--validators 16`, seeds from 81101, tmpfs and a load average of 11 to 55. The catalog keeps three
variants of each kind; `VARIANT_NAMES` selects them. The variants do not check P6. `relayed-producer-killed-in-slot` and its
short-block counterpart missed no slot.

**Four targets were missed, and none was run again.** The machines' logs were not kept, so the causes are only reasoned about.

- `load-step` had a maximum of 32.7 s, where an earlier run had 1,115 ms. It ran after 23 other scenarios, which was a mistake: the
  disk writes 3 GB/s for 13 GB and then 0.55 GB/s. It had one term and a lag of 2 blocks, which fits a slow disk under
  every node.
- `minority-slow` had a p99 of 10.2 s before the kill, 36 terms and a gap of 4,690 ms. The vCPUs waited 2,483 s for the host in
  713 s. With f slow validators the quorum needs every fast one, so one descheduled vCPU delays a certificate. A regression
  is not excluded.
- `validators-killed` and `-invalid` had a p99 of 718 and 856 ms on the same host. They also need every remaining validator.

**Relaying makes withholding producers costlier.** `producers-withhold` had a p99 of 2,190 ms with relays and 16 validators,
and 710 ms without relays and with 100. Each is one run.

Still not covered by a scenario: snapshot sync, pruning, key rotation, corrupt disks, and a relay that alters what it forwards.

## A slow producer that was late once never got a slot back

`slow:MS` had been eased by about 5 ms after a failure. With the stricter timing restored, on a quiet machine, `producers-slow` passed,
and **`producer-slow` violated P6: backups built all six of its slots.** The 5 ms were not the cause.

A late producer gets a backup 100 ms into its slots until one of its blocks is on time. The backup's block is final at about 150 ms.
The primary's own block, on time at 450 ms, was then dropped as outdated by the layer that assembles compact blocks, so the leader never
saw it. One late block was enough. Here it was probably one that was requested while the network started; the logs were not kept.

| Change | Slots lost by a 450 ms producer that is paused for slot 8, of 39 simulated |
|---|---|
| None | 8, 15, 22, 29 and 36 |
| The leader gets the header of an outdated compact block | 8 and 15 |

No test had asked whether a system returns to normal after a fault, only whether it keeps going. A sweep of 300 combinations of slow
producers and killed or paused nodes asked that, and CI repeats 41 of them. It found one more lost slot: a leader that was paused counted its own delay against
a producer, and remembered that in its next term. That memory now ends with the term. A request to a producer that sends no heartbeats
has no deadline either, which was found by reading. The stricter timing stays.

## An independent audit on a quiet host

A model that wrote none of the code ran all 69 scenarios once with `--seed 73519` on a quiet host: 25 on
`8ef5783` and 44 on `5128b34`. 68 passed, and none violated a promise or missed a target.

- **`validator-replaced` found a defect of the client.** `submit_transaction` did not fetch epoch proofs, as reads do. It reads the
  directory first, which hides the defect unless that read is proven in the old epoch and the result in the new one. The payment
  just after the change was then reported as unknown. The cause was found by reading. `82716d4` fixes it, and the scenario passed
  there. One pass does not prove that a race is gone, so `ddfea25` adds a test.
- **The four misses of `7aa7a43` did not recur.** `load-step` ran first and wrote 22 GiB; its slowest receipt took 1,666 ms, where it had
  taken 32.7 s. The code, the host and the order all differ, so the gain of each is unknown. The margin to 2 s is small, and the run
  used the disk's burst allowance.
- **Two gaps on a saturated machine did not recur either.** At a load average of 127 to 175, with `--seed 92417`, `pruned-disks-empty` had
  broken P5 with 5,988 ms and `short-blocks-random` with 7,957 ms. Here their gaps were at most 642 and 616 ms. That fits a shortage of
  CPU, which the fault model excludes, and does not prove it.
- **Two figures without a target are worse than at `7aa7a43`,** in one run each, and were not investigated. `producers-slow` had a p99 of
  1,266 ms against 1,053. `worst-case-lying`, which now shared the machine, had a gap of 1,874 ms against 1,048.

## Evidence as a load

Two runs of `worst-case-lying` at once, at a load average of 113, had gaps of 3.4 to 6.7 s in four runs, and one broke P5. The logs
were full of evidence. Each node verified two BLS signatures and wrote a record for up to eight conflicts per equivocating validator,
on its consensus thread and during the stall. One conflict is proof, so a node now stores one per offender. Four more such
runs passed, with gaps of 2.3 to 4.3 s. Alone, the scenario uses 6 cores.

## The audit after stall blocks

Another such model ran [all 69 scenarios](../measurements/baseline-0.1.0.md#fault-scenarios-on-loopback) on `f11a296`. None violated a promise. Several figures were worse
than before, so we ran five scenarios once more with the same seed, alternately with `82716d4`. None shows a regression.

| p99 in seconds | Audit | `82716d4` | `f11a296` |
|---|---|---|---|
| `partition-quorum-inbound` | 19.5 | 15.3 | 15.5 |
| `partition-minority-inbound` | 3.4 | 3.3 | 3.3 |
| `all-restored` | 8.7 | 8.0 | 6.6 |
| `short-blocks-validators-invalid` | 0.34 | 0.24 | 0.19 |
| `pruned-disks-empty` | 0.82 | 0.67 | 0.63 |

The receipts on separate machines were slower too, and we suspected the client's changes. On one machine, three alternating runs
of each load do not confirm that. The earlier code is `9a6c1eb`, or `82716d4` in the last two pairs of the last row.

| Load | Earlier code | `f11a296` |
|---|---|---|
| 3,000/s: p99 in ms, on a busy host that always ran the earlier code first | 576, 587, 569 | 610, 589, 589 |
| The same on a quieter host, in changing order | 565, 561, 562 | 558, 558, 564 |
| 30,000/s: mean receipt stage in ms | 25, 22, 24 | 22, 23, 25 |
| 400,000/s by an agent, 7 validators: the same | 102, 105, 104 | 104, 105, 100 |
| 400,000/s by an agent, 100 validators, two pairs: thousands settled per second | 122, 113 | 112, 127 |
| The same: longest gap at the client in seconds | 1.6, 1.5 | 5.3, 4.8 |
| 140,000/s two-sided: thousands settled per second | At least 76, then 46, 48 | 56, 37, 45 |

**The last two rows may be regressions, and their cause is unknown.** The run with the gap of 5.3 s missed no slot, so the chain did not
stall for that long, and we suspect the client's growing timeouts. One more run of `f11a296` on a quieter host had a gap of 1.8 s, and
one settled at least 76,000 two-sided trades/s. The blocks of the last two pairs had similar sizes and few stall blocks.
