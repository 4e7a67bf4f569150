# Executing a block while its producer builds it

## Problem

At 40,000 trades/s on separate machines, the producer's build took 69 ms and the validators' replay 86 ms, [one after the other](../measurements/where-the-time-goes.md). The replay needs
nothing that the build computes. It needs the parent, the slot and the order of the batches, and all three are fixed when the build starts.

## Options

| Option | Verdict |
|---|---|
| Order first and put the roots into a later block | Not built. A receipt would wait for that block, which is 500 ms |
| The producer sends prefixes of its block during the slot | Not built. Only the rules could run early, and the roots are over half of the time. The order of a block would have to be that of arrival |
| Each node guesses the selection | Not built. One batch more or less changes every salt |
| The producer sends its selection when the build starts | Chosen |

A draft is a block with zeros in the fields that execution derives. So the manifest, the assembly, the checks of the payload and the limit on concurrent replays all take it unchanged. The ledger keeps one draft's execution, and a
replay takes it only if the signed header equals the derived one in every field. That header covers the payload, the parent and both roots, so a draft cannot make an invalid block pass. Voting, locking and recovery do not know of drafts.

## Details that mattered

- **A draft is checked like a block, and not filtered like a selection.** Filtering would always match an honest producer's block, but a faulty one could name 64 MB of forged batches, each verified alone. If the ledger omits a
  candidate, the draft fails at once and the block replays as before.
- **One draft per height, from the expected producer.** It occupies the queue of uncertified blocks and uses up the speculative replay of that height, unless the block matches. A faulty producer therefore gains nothing over sending a block late.
- **A block waits for its running draft, even if it is certified.** Otherwise the slowest validators would execute each block twice.
- **The draft's time counts as the replay's.** A validator reports its capacity from that time, and would otherwise report no limit. The fault `slow-replay` delays the draft for the same reason.
- **Nothing is requested for a draft.** It arrives while the last chunks are still under way, and a repair would send them twice.
- **The log record is encoded from the draft.** The encoding, about 10 ms for 20,000 trades, used to overlap the replay and would have become what the vote waits for. This was not measured alone.
- **Small blocks have no draft.** A message costs its sender about 22 µs per validator, which is the build of about 40 confirmations.

The extra messages changed the random draws of the simulator. One test of a known defect then passed on its only seed, and now runs on eight.

## Measurement

In the simulator, where every node has its own cores, a build and a replay of 150 ms each overlap: `replay_overlaps_the_build` requires a block to be final at least 112 ms sooner than without drafts.

**On one machine drafts gain nothing.** The table is from `hinterland-scenarios measure --network ordinary -- --rate 30000 --duration-s 18 --warm-up-s 4` on an otherwise idle AMD EPYC (Zen 3) with 32 vCPU. One binary ran alternately
with and without sending drafts. Times are in ms, and every run passed its checks.

| | Without drafts | With drafts |
|---|---|---|
| A trade's latency, p99 | 1,049, 953, 1,032 | 1,013, 1,083, 997 |
| A trade's latency, p50 | 705, 665, 676 | 671, 653, 675 |
| Seal to final, p50 | 302, 273, 274 | 278, 265, 278 |
| Mean build | 23, 16, 21 | 44, 37, 57 |
| Mean replay | 91, 74, 78 | 89, 79, 91 |

The validators use 20 of the cores on average. A replay needs about 15 ms of CPU time, and takes 80 because 110 nodes start it together. With drafts, the nodes in the producer's region start during the build and
take its cores, which doubles it. The expected gain was the 20 ms of the build, and that was a wrong guess for one shared machine. The aim of a p99 of 780 ms is missed by over 200 ms.

Drafts stay for separate machines, where the build took 69 ms while the validators were idle. **That gain has not been measured.**
