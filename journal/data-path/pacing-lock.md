# Why pacing locked at a low rate

This continues [long overloads](long-overloads.md). The rules are under [pacing](../../docs/internals/data-path.md#pacing).

## Problem

`one-core-overload` settled about 75,000 trades/s [in four of six runs](../measurements/capacity-targets-again.md), while no thread was busy. One of two runs of `edb5b93` with `RUST_LOG=info,backlog=debug` did so again.
From 6 s on, its streams were empty, and many blocks too. A producer counted 180,000 to 240,000 unmatched confirmations, and its queue stayed at 4 to 6 MB. The headers showed that about 155,000 were really pending.
So the counterparts of the pending confirmations were neither in a stream nor at the front of a queue.

## Causes

| Cause | Evidence | Change |
|---|---|---|
| **A deadlock through admission.** Some of a client's batches get status 429, and later ones overtake them. Its counterparties then wait for the refused ones, and its own later batches wait for those counterparties. The capacity of a queue is one second of the stream, so it falls below what the queue already holds. The refused batches are then never admitted, and only timeouts move anything | The log above, and a unit test of that state. We did not log the refusals themselves | The batches that are ahead do not count against one that is not |
| **Batches counted twice.** A stream's producer announces that it no longer needs a chunk, often before another producer has the final block. That one had dropped the candidate, and recorded the batch again. Confirmations that were matched became unmatched for 120 blocks | After every trade had settled, 39,000 stayed unmatched, and 95,000 in the first attempt. None does now. Half of the time of `record_batch` was under the final block | `Unmatched` remembers the ids of the batches until they are final |
| **A window that followed the goodput.** Only a signer's next batch could use its allowance, which was proportional to its recent matches | Only a model: four signers whose batches are seen 100 ms late settled 60,000 to 80,000 trades/s with the proportional allowance, and over 250,000 with the fixed one | A sliding window over the sequence numbers, with a fixed budget unless the blocks or the links are full |
| **Cycles of waiting signers,** as with two files in opposite order. A trickle of matches renewed their timeouts | Only a unit test | Without congestion, a signer's deficit offsets its surplus |

Sequence numbers more than 256 apart also counted as unknown, and so as next. The queues hold about 450 batches of the largest signer, so the limit is now 1,024.

## Why it makes progress

If blocks are not full and the links are not saturated, the congestion ends within 2 s. Below a quarter of the pool no batch waits then. Above it, the surpluses and the deficits have the same sum, so some signer has no lead,
whatever the order of its trades. Its next batch is admitted and sent, whatever its size. The argument fails only if that signer is slow or absent. An absent one stops counting after 3 s at most, and a slow one sets the pace,
since the alternative is `quota_exceeded` for everyone.

## Measurements

Each series had a new virtual machine with 32 vCPU (AMD EPYC), data on tmpfs, random ids and no link-time optimization. The command was `hinterland-scenarios benchmark NAME --duration-s 20`.
Only two pairs of `one-core-overload` alternated on one instance. The *prototype* had the fixed budget in every state. No run of it or of the final build had a `quota_exceeded`.
Runs marked † are of `0fcff28`, which also has the larger chunk store and other changes. `backlog` and `members-backlog` did not run.

| Load | Figure | `edb5b93` | Prototype | Final build |
|---|---|---|---|---|
| `one-core-overload` | Settled trades/s | 76,000, 274,000, 210,000, 288,000 | 242,000, 273,000, 269,000 | 280,000, 284,000, 304,000 |
| | Unmatched confirmations in the last 5 s | 200,000, 40,000, 27,000, 160,000 | About 27,000 | About 26,000 |
| 350,000/s | p99 (s) | 5.8 | 6.7 | 5.7, 5.4 †, 4.5 † |
| 300,000/s | p99 (s) | | 2.5 | |
| `backlog-withheld` | Settled trades/s, and the longest time until pending | | | 284,000, 1.5 s |
| `backlog-hub` | Settled trades/s | | | 274,000 † |
| `backlog-bursts` | Settled trades/s | | 243,000 | 236,000 †, with 1 missed slot |
| `members-backlog-hub` | Settled trades/s | | 150,000, with 3 missed slots | 185,000 † |
| `members-backlog-withheld` | Settled trades/s, and the longest time until pending | | | 177,000, 2.6 s † |
| `members-backlog-bursts` | Settled trades/s | | | All, at a p99 of 1.9 s |

The vCPU waited 60 s for the host in the run with 210,000, and at most 23 s in the others. The old build locked in only one of these five runs, so the rates alone do not prove the cure. The unmatched confirmations,
which now fall to the same level in every run, and the tests are the better evidence. A validator uses 0.93 to 0.97 of its core in the Zipf overloads, so **the target of 400,000/s is missed for lack of CPU time,** at 3.1 to 3.4 µs per trade.

Two files of 1,000,000 trades in opposite order settled in full, once on two and once on four busy cores. The old build failed that in only one of two runs, so this too is weak evidence.

## What failed, and wrong guesses

- We had suspected `counts_withheld`, which has no timeout. It needs a congestion, and the locked run had none.
- The first attempt had the window, and offset the surplus by the deficit in every state. It had neither of the first two changes. It settled 239,000, 110,000, 270,000 and 125,000 trades/s, the last two with other
  constants. The slow runs reached the table's limit of 1,000,000 unmatched confirmations, and `backlog-bursts` had 1,869,613 `quota_exceeded`. Gaps and batches that count twice affect all signers alike, so the difference hides them.
  That drift is what exposed both real causes.
- The fixed budget in every state passed at full size. On the simulator's saturated links it left 129,000 to 146,000 confirmations pending, and three tests failed.
- Each turn of a signer looked up 16 identities for each of up to 64 batches, twice. The estimates are now reused for 25 ms. That was not timed alone, and neither was any other single change.

## A replaced test

`at_most_one_backup_builds_after_a_slot_in_which_every_producer_was_late` allowed two blocks per height, and failed with three. Pacing no longer holds a batch in that run, which shifted its timing. One backup built,
and the primary built twice because the leader had replaced the parent. With the same seed and load, the test now allows a third block only on a second parent. Two other models reviewed that.
