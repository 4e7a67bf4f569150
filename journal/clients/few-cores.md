# Starting 110 nodes on two cores

The problem: `taskset -c A,B hinterland devnet up` timed out in 3 of 7 tries. The figures are from an AMD EPYC with 32 vCPU, at a
load average of 30 to 190 from other work, which also used those two cores.

The scheduler's statistics show why. The nodes take 12 s of CPU to start, half of it for TLS handshakes, and then 2.0 to 2.3 cores
while idle. By `perf`, BLS arithmetic is the largest part of that in a validator. So two cores do not meet the fault model's
condition on CPU: a round takes longer than a standby's timeout, and each term change adds work.

| Option | Result |
|---|---|
| None | No final block after 40 s and 12 term changes |
| `network_delay_ms` 188, and polling one node at a time | Blocks are final. The first term still ends, because recovery counts towards the stall timeout. One run took 17 s, and the other did not return to `leader-0` in 50 s |
| Also genesis 12 s after creation, and epoch polls that scale with the delay | 10 of 10 runs in 14 to 18 s, all without a term change |
| A longer timeout | Only reasoned about. It does not help where no term has a final block |

The cost is that every timeout on such a devnet is longer, so `up` prints a warning. Up to 32 nodes per core nothing changes.

## The return to `leader-0`

`up` used to pause the other dedicated leaders and wait for a standby to hand back. That delay doubles with each short term. At a
load average of over 130, 14 of 48 end-to-end tests timed out there, on 9 nodes. `up` now pauses whichever other node leads until it
is replaced, and repeats that until `leader-0` leads. All 49 tests then passed at a load average of 150 to 190.

## The test suite

`cargo test --release --workspace` at `9fe7931` passed under `taskset -c 30,31` in 4 min 46 s, and the Python tests in 19 s.
