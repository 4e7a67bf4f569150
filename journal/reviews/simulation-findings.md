# What the simulator found

These findings are on release 0.1.0 and earlier builds, whose [data path](../data-path/streams.md) and [stall handling](../protocol/attempts.md) have been replaced. [Open defects](../open-defects.md) has what still applies.

The timers and the recovery protocol had only been argued on paper. The first 20,000 random schedules had 22 failures,
and 2 of 45 scenarios failed. None was a fork. A seed reproduces with `simulate --seed N --trace` at the commit before
its fix. Hardware: AMD EPYC, 32 vCPU, shared with other builds.

## Protocol holes

| Found by | Cause | Fix |
|---|---|---|
| Seeds 2872, 2890, 6241: no first block in 5 s | A leader replaced its status collection as soon as it was one status short of a quorum and another nonce was waiting. Twins alternate two nonces, so at 50 ms delay no node ever recovered. Any one faulty node could do the same | An unfinished collection is replaced only once its replies are overdue |
| Worst case with `invalid`: gap over 5 s | A dedicated leader whose term began just before the stall timeout got a standby's 380 ms, as an eighth leader. A leader that stops its heartbeats 900 ms into a stall causes this at will | During a stall a dedicated leader has failed at once. The scenario now sweeps that time: 4.65 s at most |
| Worst case from a cold start: gap over 5 s | The first block had twice the stall timeout, and the timeout began only after recovery, 0.7 s after the start | One timeout for all blocks, which counts up to 500 ms of recovery. A network that starts slowly needs a genesis time in the future |
| Seed 13967: evidence against an honest standby | Its first round comes from the clock. Restarted with the clock 75 s behind, it used the round after the highest certificate again | It proposes nothing while its clock is behind a certified round of its term |
| Seed 17409: evidence against an honest producer | `attempt` was the age of the slot. Restarted with the clock 912 ms behind, it sealed the slot at age 0 again | `attempt` counts from a random value per start |

## Wrong guesses

- The first-block failures were first put down to the doubled timeout alone. Removing it left the seeds failing.
- The first fix for seed 13967 returned from inside `propose_block`. The caller then requested a child of the block
  that was not proposed, the next pass a child of its parent, and a standby looped on its own messages until the process
  ran out of memory. The round is now chosen before anything is sent. The simulator cannot interrupt a handler, so run
  it under `ulimit -v`.

## Errors in the simulator

- Seed 6015 and nine more: the checker exempts a confirmation vote for a final block from the check that the block is on
  the voter's disk, but learned of the finalization only after the executor. It now learns when the task is issued.
- Seed 3920 and five more: clients sent half their requests for a producer to its stopped twin.
- A replay scenario scaled the load down to 3 trades per 600 ms, far below the leader's minimum size limit of 200. It
  now runs at 3,000 trades/s: 10 min with 7 validators, and 40 s with 100 (both `#[ignore]`, for their run time).

A model that had written none of these checked them against commit ed9d67d:

| Change | Verdict |
|---|---|
| The checker's exemption | Right, since a quorum has stored a final block, but weaker in one case: the proof was verified only if the process lived until its executor reported. It is now verified when the task is issued |
| The choice of a running twin | As strict. No assertion or timeout changed, and only a producer with a twin is affected |
| The replay scenario | The original was wrong, but the replacements were weaker: none ran 100 validators for 10 min, and CI ran neither. CI now runs both. The original is back at a fifth of the full load, and passed in 351 s with 6.3 GB on a busy machine, so CI skips only that one |

## Seed 18776

It left 18 trades unsettled at 508ec3a and 4b7d6d0, and passes at the next commit, eb5629f. That is a fix of a real
liveness bug and no shift of the schedule. In the trace, the honest `producer-0` had been late once, so the leader also
asked the censoring `producer-1` for each of its slots, whose block was final before `producer-0` started its own. The
regression scenario fails again when eb5629f's condition is reverted.

## A genesis time in the future

Validators replaced a leader that had not started even before genesis, so a later genesis time did not help a slow start.
They now wait for genesis. A later genesis time for devnets was then tried, so that `devnet up` need not pause the other
leaders to return the term to `leader-0`. It was dropped: with the cores saturated, `leader-0` also loses its term after
genesis. `taskset -c 0,1 hinterland devnet up`, with 100 validators and a load average of 85 to 190 from other jobs:

| Genesis delay, times nodes per core | Time until `up` returns |
|---|---|
| None | Timeout at 87 s, 32 s, 57 s |
| 150 ms | Timeout, 62 s |
| 300 ms | Timeout, 19 s |

It has not been measured on idle cores.

## Longest gap with 3 leaders, 6 producers and 33 validators faulty, at 50 ms one-way delay

`cargo test --release -p hinterland-simulator worst_case -- --nocapture`

| Fault | Gap |
|---|---|
| Killed | 1.35 s |
| Paused | 3.06 s |
| Mute, from a cold start | 3.46 s |
| Each leader proposes as late as it may and withholds finality | 4.65 s |
| Equivocating or invalid, from a cold start | 4.84 s |

## The checks can fail

Each change was made alone to the protocol, and seeds from 0 were run.

| Removed | Result |
|---|---|
| The lock rule, with the validator's own earlier check of it | 111 of 2,000 seeds: a vote below the lock |
| The last-vote and lock rules in `SafetyRules` | Seed 392: two votes in one view |
| Waiting for the fsync before a vote | 2,000 of 2,000 seeds: a vote that is not durable |
| The status quorum and the read height of recovery | Seed 8: a reported height decreases |

## The first long run

At `a261746`, seeds 0 to 1,000,799 with 4 to 10 validators had no safety violation and **four gaps over 5 s**: seeds 105307,
246410, 458513 and 492747. Seeds 0 to 1,007 with 100 validators had no failure. The run took 9 to 13 min on each of 24 machines
with 8 cores, so a schedule costs about 0.1 s.

Each has a `slow-replay` validator that takes 150 to 200 ms per trade and that the quorum needs. A standby's small block still
held a few trades, so that validator replayed it for 1 to 3 s. By then the term had ended, and the next standby proposed another
block.

A standby's own block is now empty, and only the first standby of a stall may reuse a block with trades. The four seeds pass,
and so did 20,000 schedules in which every faulty validator was that slow. The first regression test for this passed on the old
code too, because it ended before the gap reached 5 s. Its replacement fails there.

A replay cannot be interrupted, so a quorum that needs over 5 s for one primary's block still has such a gap.

## Two holes that no schedule found

**A stall with seven slow standbys lasted 15 s.** `producers-slow` ran at a load average of 50, and a pause of the machine started
a stall. Each standby needed 450 ms per certificate, so none succeeded until the timeouts had doubled twice, while three healthy
dedicated leaders got no term. The simulator does not count a slow producer as available, so it never asked for more. A dedicated
leader now gets a term once every standby has failed. Trying one earlier would not fit the 5 s, and restarting the order of the
standbys after it could skip the only honest one. Its first version asked for a full block, which the test with a very slow quorum
caught. Its second multiplied that leader's time by the backoff, which seed 4751 caught. That seed also showed that the backoff
outlasted the return of an honest producer, so a producer's connection now resets it.

**A join request could split the honest validators for good.** This was found by reading. A validator repeated only its highest
timeout. With one honest timeout for a handover, faulty nodes can form a join request and show it to only f honest validators.
Those then never sign the lower term that the other f + 1 ask for in a stall. A validator now repeats all of them.

## The second and third long runs

At `56238de`, two of 1,349,300 seeds failed.

- **14840793.** A standby restarted with its clock set back to exactly the round after its last certificate, and used it again. A
  leader's first round must now be 64 beyond any certified round of its term.
- **11091776.** Validators were locked on a block that a faulty standby had withheld from the honest one, which then asked a peer that
  lacked it too. The first guess was the leader's retry interval. Removing that wait gained 10 ms, and the seed still failed.
  Validators now send a small locked block with its certificate, which gained 240 ms more.

At `17a9d11`, one of 1,008,000 seeds failed. **Seed 30548084 reports P3, and the error is the checker's.** Its reference ledger follows
only honest nodes. A censoring producer finalized height 17, restarted as an honest one, and finalized height 18 before any honest node
had finalized 17, so the reference lacked the parent. The checker now checks the final blocks of every node, faulty
or not, which is stricter, and the seed passes with both blocks replayed. Catching up on a node's disk when its fault is removed was
only reasoned about: it needs more code and checks fewer blocks.

## The fourth long run

At `8ef5783`, one of the 1,010,000 seeds from 40,000,000 failed, and none of the 1,050 from 42,000,000 with 100 validators. Seed 40039386 had a gap
over 5 s, because of [a mute peer in a snapshot download](../storage/snapshots.md#a-mute-peer-at-the-end-of-a-download). The run took 3.5 to 6 min on each of
50 machines with 8 cores.

At `5128b34`, which has the fix, the same seeds and 30 more all passed, with 12.3 million final blocks. They are not new to that commit, so this
shows that the fix broke no other schedule, and is no independent sample. About one seed in a million has failed in each of the last three runs of new seeds.

## Remaining risk

Only reasoned about: a leader that restarts before any round of its term is certified, with its clock set back to
exactly the millisecond of its first round, repeats that view. That is evidence against it, and no threat to safety.

## The simulated backfill was ten times slower than a node's

Seed 12047103 of 50,000 did not converge: a validator loaded a snapshot after a replay of 21 s, and had 5 s left for about 390 blocks. The trace shows 64 more each second, because the simulator
reported gaps once a second. A node reports them every 100 ms while it has one, and the simulator now does the same. The checker's limit is unchanged.
