# Memory during a stall

**Partly superseded** by [attempts](attempts.md), which replaced the standbys' turns.

The problem: three of five stall scenarios missed `FlatMemory`, by 10 to 13 MiB in 7 s. The first guess,
[allocator noise](../reviews/scenario-findings.md), was wrong. All figures are from an AMD EPYC with 32 vCPU and ext4 on a virtual disk, at
a load average of 15 to 190 from other work, so no latency here is a result.

## Cause

A devnet of 7 validators ran `hinterland bench --rate 3000`, three validators were killed or paused, and `RssAnon` was sampled.
The metrics gave the cause, so no heap profile was taken: in a stall of 36 s, all in term 0, one producer built 25 blocks.

1. A term ends only with a quorum of timeouts, so the leader of the last working term stays. Only a standby knew that it was
   stalled. A dedicated leader kept asking all seven producers for a full block whenever its request grew too old.
2. Paused or half-connected validators look reachable. So the leader replaced its expired proposal every 2 s, and the other
   validators replayed, stored and kept each new block, because a vote may have a hidden certificate.

The simulator's test had killed the validators and measured only after 150 s, which hid both.

## Fix

After 1.5 s without a final block no leader asks for a next block, and a leader replaces an expired proposal only once. Neither
should delay recovery, because the timeouts are already waiting, and the quorum's return starts a new term. The two changes were
not measured apart. An alternative, only reasoned about, was to count only validators that have recently sent something. It
fails for validators that can send and cannot receive.

MiB of `producer-0` / `validator-0`, with three validators paused:

| Second of the stall | 7 | 14 | 29 | 59 | 119 | 179 |
|---|---|---|---|---|---|---|
| Before, `9fe7931` | 39 / 34 | 54 / 47 | 64 / 55 | 51 / 57 | 49 / 57 | 50 / 57 |
| After, run 1 | 36 / 27 | 36 / 27 | 41 / 27 | 46 / 27 | 49 / 27 | 52 / 27 |
| After, run 2, whose client stopped at 160 s | 32 / 18 | 32 / 18 | 32 / 18 | 42 / 18 | 39 / 18 | 38 / 18 |

In these runs the producers gained 10 to 16 MiB, mostly between the 15th and the 90th second. They did not in two runs
with 60 s of load. `MIMALLOC_PURGE_DELAY=0` did not remove the step, and it stayed after the client had stopped. Its cause is not known. At
`7386f9f`, in a stall of 290 s, two producers had 38 and 36 MiB at the 15th second, and stayed within 1 MiB of that.

`hinterland-scenarios run NAME --seed 2027` with 100 validators, and the greatest growth of any node:

| Scenario | Before | After |
|---|---:|---:|
| `quorum-killed` | 13.4 MiB | 1,476 and 1,480 KiB |
| `quorum-paused` | 11.8 MiB | 152 KiB |
| `partition-quorum-outbound` | 9.8 MiB | 284 KiB |

The p99 of `quorum-killed` was 46 and 30 s, at load averages of 110 and 170, against 15 s on a quiet machine before.

## The memory test of a faulty peer

Its worst seed held 491,520 of 524,288 bytes. A backtrace at each deallocation showed that most of that is no growth: each of the
ten nodes holds 37 to 50 KB in any case. A faulty producer adds about 70 KB of blocks within its quota, and the node that runs
`equivocate` keeps 57 KB of recent blocks. Boxing the values of the ledger's map of executed blocks saved 3 KB per node, and the
worst seed now holds 472,768 bytes. The limit is unchanged.
