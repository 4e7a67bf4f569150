# A working leader should not lose its term to faulty producers

**Superseded** by [attempts](attempts.md).

## Problem

With six faulty producers and an honest one that has `slow:450`, [gaps reached 9 s](../data-path/partial-delivery.md#review). That producer's
standby needs 450 ms per certificate, so it cannot end a stall in its 380 ms. All three dedicated leaders were healthy.

All figures are from the simulator: 4 validators, 10,000 trades/s and 33 s. Each fault ran 21 times: with each producer as the honest
one, and one-way delays of up to 2, 30 and 50 ms, which are constant in three runs of seven. In "alone", the six send batches and blocks
only to the seventh. The sweep showed that the defect was wider than we knew: `withhold` and `invalid` had it too. With `mute`, killed or
paused producers no gap exceeded 1.4 s.

## Options

Each row adds to those above it. A cell has the runs of 21 with a gap over 1.6 s, the longest gap in seconds, and the fewest trades
settled, in thousands of 330.

| Change | Alone | `withhold` | `invalid` |
|---|---|---|---|
| None | 20, 10.1, 165 | 10, 9.7, 131 | 7, 5.5, 63 |
| A stall block 200 ms before the stall, and a dedicated leader after any seven standbys | 4, 5.7, 28 | 5, 5.7, 65 | 4, 3.5, 11 |
| 250 ms before, and the empty blocks go to the leader alone | 1, 2.7, 276 | 4, 5.7, 75 | 2, 3.6, 61 |
| The request 50 ms earlier, and offenders' blocks are replayed last | 3, 5.1, 45 | 5, 5.1, 149 | 1, 2.9, 320 |
| The size limit falls after two stall blocks | 1, 5.7, 139 | 5, 5.1, 149 | Not run |
| The changes for P6 below | 7, 5.7, 198 | 6, 5.7, 108 | 8, 3.6, 146 |
| The peak latency of rounds, and only slow producers omit the empty block (chosen) | 2, 5.7, 155 | 7, 5.7, 109 | 1, 2.9, 318 |

The runs are chaotic: a few milliseconds decide whether a term is lost, so a row can be worse than the one above it. Of the 63
runs, 24 had a gap over 5 s at first, and 4 do now.

- **The dedicated leader's turn.** Our first guess was that this alone would do. The traces showed otherwise: all seven standbys used their
  480 ms, which with the stall timeout is 4.86 s before any dedicated leader can start. So the leader has to avert the stall.
- **200 ms.** At a constant 50 ms the block was final at the validators 7 ms after their timeout.
- **Offenders.** A timely block cleared its producer's record before its replay had failed. The leader therefore asked the six liars one
  after the other in every slot, and replayed 50,000 confirmations for each while the honest block waited.
- **The size limit.** Stall blocks brought a failure of their own. Each let the backlog grow, the next regular block was larger and
  later, and only empty blocks were final: 45,000 trades settled at a delay of 2 ms. No block was proposed, so none was measured.

## What it cost P6

`slow:450` delays a block's departure and leaves the executor free. A model that had written none of the change delayed the builds
instead, and found that it broke P6.

| Case | Fault | Fix |
|---|---|---|
| The only producer is slow | It built the empty block first, and missed four slots in a row | The regular request goes first, and a slow producer then omits the empty sibling |
| Two adjacent producers are slow | The second was busy with the empty block: 6 backup blocks in 25 s | Its deadline allows for that build |
| A primary is mute, and its backups take 120 ms | The stall block came first, and the slot was missed | On a fast network the leader waits up to 150 ms longer |

None of the first two cases now has a missed slot or a backup block, in 18 runs. A mute primary whose backups all take 450 ms still costs its slot.

## Only reasoned about

| Option | Why not |
|---|---|
| An empty block for the scheduled slot, so that no slot is missed | It would compete with a large block that is merely on its way, at every high rate |
| Shorter terms for standbys | 6δ is what an honest one needs when a validator has a higher lock |
| A dedicated leader before the seventh standby | With faulty leaders the honest standby would then finish after 5.2 s or more |
| End a standby's term early if its block is absent | A faulty one can send the block and still waste its term, and an honest one on a busy link would fail sooner |
| Stream the other producers' batches again after any lost block | It adds traffic during an overload, which is when blocks are lost |

## What remains

Once a faulty standby has the term, no leader can avert the stall. Seven standbys and a dedicated leader then take up to 5.7 s. P5 allows
for faulty dedicated leaders, so it needs a fast standby in any case. Validators that learn of the last final block late count fewer
failed standbys, and end the dedicated leader's term at once. Our first version then waited for seven more standbys. Such a term no
longer counts as a turn, so it is repeated after each standby until they have caught up.

The review also showed an older limit. If the honest producer's messages resume without a reconnection, the timeouts stay doubled, and
the next block took 6.0 to 7.4 s against leaders that waste every term. The bound of 13 s is computed: seven terms of 4 × 380 ms + 2δ,
and a short dedicated term after each. Without the doubling, validators that are slower than 380 ms would never finalize a block.

## Tests whose first limits failed

Three new cases in `stalls.rs` failed as first written, and were changed instead of the system.

| Case | First version | Result | Now |
|---|---|---|---|
| All seven producers are slow, and validators that missed a final block return | A final block within 4 s | 5.4 s, even after the change above | 6 s. This exceeds the 5 s of P5, and was open until attempts |
| Six producers send invalid blocks | No gap of 1.5 s | 2.9 s at the start, before the leader has evidence | 5 s throughout, and 1.5 s after the first 6 s |
| A large proposed block reaches no validator | No node declared faulty | The checker reported the missed slot | The leader, whose messages the test drops, is declared faulty |
