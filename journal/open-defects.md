# Open defects

This is the only list of known defects. A fix removes its row. [Promises](../docs/promises.md#limits-of-p5) has the limits of the design,
[security](../docs/security.md) those of the threat model, and [scaling](../docs/scaling.md) the missed speed targets.

## Consensus

| Defect | Evidence |
|---|---|
| If every producer takes 450 ms, slots are missed once the network delay, the build and the replay together exceed 50 ms, because each block needs its parent | Simulator, 3,000 trades/s: 0, 3 and 6 of 240 slots at delays of 40, 45 and 50 ms |
| Slots are missed when all leaders and six producers are paused at once, against P6, because each paused leader takes a heartbeat timeout | `worst-case-paused` with 10 validators misses 5 on loopback and 7 on `ordinary`. With one paused leader the simulator misses none |
| Setting all clocks back stalls the chain for as long as they were ahead | The simulator's `setting_all_clocks_back…` |
| A producer that sends headers without batches delays each of its slots by 650 ms | [Reasoning](late-blocks.md#options-that-failed) |
| With the CPU as the limit, twice the peak load settles 66% of the peak, because a third of the confirmations stay pending | [20 nodes on four cores](late-blocks.md#with-the-cpu-as-the-limit), one run |
| `load-step` with 20 nodes on two cores has gaps of 3.4 to 3.6 s and leaves trades without a result. Stalls, lost heartbeats and the complaints of producers whose slots were skipped end terms | [Loopback](late-blocks.md#with-the-cpu-as-the-limit) |
| A leader that restarts with its clock set back to exactly the millisecond of its first round repeats a view. That is evidence against it, and no threat to safety | [Reasoning](simulation-findings.md#remaining-risk) |
| With six mute producers and one of 750 ms, which P6 does not cover, 16 blocks in 33 s are fallback blocks, and p99 is 28 s | Simulator: `slow_producer_gets_regular_blocks_…` with that time |
| With six Byzantine producers and a slow quorum, stalls recur, and a backlog of about 16,000 trades takes over 37 s to settle | [One of about 50,000 seeds](fallback-search.md#searches) |

## Tests

| Defect | Evidence |
|---|---|
| Six fault scenarios miss a latency target on loopback or on `ordinary`. With 100 validators, `load-step` stalled once for 1.9 s and changed the term, for no known cause | [One run each](../docs/performance.md#fault-scenarios) |
| The simulator's scripted scenarios and the `data_path` fuzzer's producer do not compress their streams | Reading. Half of the random schedules do |

## Data path

| Defect | Evidence |
|---|---|
| A member that confirms other trades, and withholds those with one counterparty, limits that one to 1/64 of the blocks in an overload | [Reasoning](saturation.md#pacing-counterparties) |
| Saturated links of 10 Mbit/s cause a term change on three of eight seeds. So did 130,000 trades/s on the `ordinary` network, in one run | [Simulator and emulated network](saturation.md#what-remains) |
| A live producer sometimes counts as dead in simulated runs with packet loss, and a backup takes its slot. Any change of timing can therefore fail a test that requires every primary's block | [Two traces](repair-delay.md#two-versions-of-each-stream) |
| A faulty producer whose stream has the highest rate enlarges every window, and so the queues on saturated links | Reading `producer/quorum.rs` |
| One faulty producer that names its chunks before it sends them makes honest relays look late, and can hold the repair delay of all streams at 1 s, or 250 ms for a block | Reading `reordering.rs` |
| Clients of release 0.1.0 do not number their batches. With them, seven saturated streams miss the limit on shares or steady goodput on 4 of 12 seeds after the links are halved. The test's own seed passes | [Simulator](saturation.md#what-remains) |
| A faulty leader that calls every request overdue limits every second block of each producer to a seventh of its capacity | Reading |
| A resubmission of 200,000 trades on the `ordinary` network takes 6.6 s or more, against a target of 5.9 s | [32 validators](bursts.md#on-an-idle-machine) |
| With one-core validators at 30,000 trades/s, the loss of 33 raises p99 to 3.2 s, and a region that was cut off takes over 30 s to catch up | [Separate machines](one-core-validators.md#faults) |
| Offered 325,000 trades/s, 32 validators settle 42,000/s and change the term. At 130,000, small signers have a p99 of 2.0 s | [Emulated network](../docs/performance.md#latency-and-throughput) |
| Offered 65,000 trades/s, one-core validators settle 23,000/s, and 3% of the trades get `quota_exceeded` | [Separate machines](one-core-validators.md#overload) |
| With 1,000 validators on 986 machines, 30,000 trades/s collapse, and 3,000 have a p99 of up to 1.8 s. The return of a region has not been run since its two fixes | [Separate machines](thousand-validators.md#one-validator-per-machine) |
| 60,000 trades/s collapse on one-core validators whose memory is touched for the first time | [Separate machines](slow-relays.md#a-confounder) |
| 30,000 trades/s from one region have a p99 of 1.01 to 1.03 s on the `poor` network, and of up to 3.9 s in the first 2 s after an idle period | [56 validators](one-region-load.md#what-remains) |
| At 30,000 trades/s a validator uses about 1.5 times the CPU of release 0.1.0 | [Loopback](validator-cpu.md#100-validators) |
| The send buffers of 32 and 64 KiB may not be the best | They were compared with unlimited ones only on an overloaded host |

## Clients

| Defect | Evidence |
|---|---|
| Open items have no proof, so two colluding nodes can falsify them | Reading |
| A directory is decoded before it is verified | [Reading](protocol-review.md#left-open-in-release-010) |

## Members and storage

| Defect | Evidence |
|---|---|
| The first read of a block that the member index has not reached is as slow as a scan | [Loopback](member-index.md#costs) |
| A crash between the rename of a key file and its overwrite leaves retired keys in free blocks. So does a copy-on-write file system or flash storage | [Reading](assumption-audit.md#remaining-limits) |
| An archive's memory grows with its chain | [The soak](baseline-0.1.0.md#long-operation): 542 MiB with 37 GiB of data |
| In the soak, 8 of 22 segments without a fault had a p99 between 0.9 and 1.6 s, for no known cause | [Release 0.1.0](soak.md#what-the-soak-found) |
| `audit export` took 151 s for 118 MB on the `ordinary` network, for no known cause | [Separate machines](promise-audit.md) |
