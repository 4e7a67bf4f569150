# What random schedules found in the fallback

The [attempts](../protocol/attempts.md) and the [streams](../data-path/streams.md) had run on 6,000 schedules, with a checker that took a fallback block for a filled
slot. The design's model has no epochs, lost disks, short blocks or CPU limits. The schedules had the first two, and gained the others
and longer stalls. Before that, 3,000 schedules reached one skipped attempt. Hardware: AMD EPYC, 32 vCPU, at a load average of 50 to 250.

## The fallback block overtook the backups

With the corrected checker, 4 of the first 700 seeds missed a slot. Each had a primary that sent heartbeats and no block, because its clock
was wrong. The leader asks the backups 650 ms into the slot. It proposed the fallback block 1.1 s after the last final block, which is 610
to 770 ms into the slot. Real processes showed the same with a mute producer.

| Fallback block at | Silent primary | Longest gap with six invalid producers and a slow one, at δ = 50 ms (limit 1.5 s) |
|---|---|---|
| 1.1 s | Slot missed | Under the limit |
| 1.25 s | Backup block | 1.515 s |
| The later of 1.1 s and 860 ms into the slot | Backup block | 1.84 s. The genesis block is final when its slot starts, so the first block came after the stall timeout |
| 1.23 s, chosen: the stall timeout less 5δ and 20 ms | Backup block | Under the limit |

Asking the backups at 600 ms was rejected by reasoning: a 450 ms producer would be marked as late after one retransmission.
That left the backups about 90 ms on a fast network. Seed 2300532, at 10,000 trades/s, and `producer-mute` on four cores still replaced a backup's
block that awaited its votes. A proposed backup block now gets 150 ms first. If it fails at δ = 50 ms, an attempt may end the stall instead.

Two of the next 16,000 seeds, 22604 and 28091, missed a slot with a withholding producer. In one its block reached only the leader, after
650 ms. In the other the backup's block held batches that it had streamed to half of the validators. P6 covers dead and slow producers, so
the checker accepts a fallback block when the faulty producer withholds, equivocates or sends invalid blocks.
In seed 207221 a producer whose clock was 27 s ahead built nothing and complained. The new leader proposed a fallback block after its
900 ms, before it asked the backups. The checker accepts that too, and seed 407612: a restarted primary built 610 ms into its slot,
when it had connected only to the leaders.

## The safety record did not prove its term

Seed 14003 had a gap of over 5 s after a power loss everywhere. The validators had voted in round 3 of an attempt, while they held its
certificate of round 1 without having accepted it. A record omitted the timeout certificate whenever the *highest* certificate proved the
term, but it stores only the *lock*. So all of them restarted in term 0, refused every vote as below their last, waited for the stall
timeout, and then spent a whole attempt on rounds in which they had voted. The record now compares with the lock.

## Seven slow producers fell behind

`producers-slow` missed three slots in a row on the `ordinary` network. A producer built only on request, so each block took 450 ms and a
round trip through the leader, and the leader skipped ahead whenever the chain was three slots late. The simulator's test had delays of
at most 5 ms. At 25, 35 and 50 ms it missed 0, 6 and 15 slots of 120. A primary whose slot has started now builds as soon as it has
replayed the proposed parent, which saves one delay, and no slot is missed at 45 ms. The delay, the build and the replay must still fit in 50 ms.

## An overstated replay capacity stopped all trades

In seed 400690 a Byzantine validator reported a high capacity and sent no valid vote, so the quorum needed a slow one that the size limit
ignored. Every block of 5,000 confirmations lost to a fallback block, and a producer's own limit never fell below `base_block_size`.
A scripted case settled no trade in 30 s. A producer now halves its limit without that floor from its second such loss in a row. One loss is
not enough, because an ordinary stall would then slow the recovery. A faulty leader can use the rule to shrink blocks, which then grow
by a quarter each. Counting only the capacities of recent signers was rejected by reasoning: a faulty validator can vote for the fallback blocks.

## Errors in the simulator

- **Seed 101055** left 4,106 trades unsettled. The first guess was the 22 s that the client model needs to reach the honest producer. The
  cause was that two withholding producers answer `overloaded` for good, and the model kept sending them the same batch, where the
  product's client backs off per producer and tries another. With that corrected, 9 trades remained: the model waited 4 s at every censor,
  and the product doubles its delay only in a congestion. The model now does both as the product does.
- **Seeds 208400 and 3000098** had six faulty producers. The correction above made a batch that the honest one had refused visit all six
  before it came back, so it now avoids a refusing producer for only 4 s. With 100 ms blocks the model's batches also expired after 6 s, not 30 s.
- **Seed 506057** had 60 ms blocks, so the light load's batches of 20 slots expired before the only honest producer could complain about
  their omission. They now last 10 s at any interval.
- **Seed 3001215** reported a vote without a replay. The validator had repeated an earlier vote to a new peer after it had loaded a snapshot.
  The checker now checks a vote when it first leaves, and requires only that a repetition is identical.
- **A gap after a change of the node set**, in a search with six faulty producers in every schedule. The new quorum was loading its second snapshot.
  P5 does not count a validator that is catching up, so the checker's 5 s now start at the last part that it has imported.
- **Seed 717** kept its snapshot interval of 4 blocks with 60 ms blocks, so each snapshot was replaced before its download ended.
  The interval now scales with the block rate.
- **Seed 51250** had 1,096 trades left after 30 s, with six faulty producers and a quorum that replays about 2,000 trades/s. It was still
  settling them. A schedule with a slow quorum now gets the replay time of its backlog besides the 30 s.

## Searches

At `be6f069`, the 20,000 seeds from 500,000 had one failure, seed 506057 above. At `186cdb6`, 60 seeds from 600,000 with 100 validators had none.
Three of the 14,000 seeds from 700,000 failed there. In 710174 a node kept repeating a request whose answer had ended early, which is fixed.
In 703296 and 712807 a long stall left a backlog that a `slow-replay` validator, at about 170 ms per trade, replayed as one block for longer than
P5 assumes. Removing the long intervals from those schedules hid that, and was reverted. The checker now does not count such a validator until its replay of
a certified block ends. A first version excused every validator's long replay, and so a broken size limit too.

About 50,000 seeds from 10,000, on `538dc4f` with that checker, had two failures:

- **16306** is open. With six withholding or twin producers, two mute validators and a slow quorum, the chain kept stalling and 2,972 trades remained. No gap exceeded 5 s.
- **58559** was the checker's error. A standby whose clock was 21 s ahead finalized only fallback blocks, so the chain fell five slots behind. The dedicated leader
  then finalized one more and skipped to the current slot. A slot between two final blocks of a standby's term no longer counts as missed.

No search has found a violation of P1 to P4 in the nodes.

## The cost of a schedule

About a fifth of the time went to real BLS proofs of possession in changes of the node set, and a tenth to the allocator. The simulator's
signature scheme now skips the proofs, and `simulate` uses mimalloc. Together that took 700 seeds from 0.31 to 0.20 core-seconds each, although the
second figure includes the new variants. The profile is now flat: the largest function has 5%.

The aim was then 12 core-hours per million, or 0.043 s each. It was missed. Execution has 36% of the time and the protocol handlers 40%, with no function over 8%.
Each row compares single runs of the 600 seeds from 1,000 at the same time, at a load average of 60 to 110. The trace hashes are equal.

| Change | Core-seconds per schedule | Kept |
|---|---|---|
| Fat LTO, one codegen unit and huge pages, not measured separately | 0.129 to 0.091 | Yes |
| Profile-guided optimization on top of that | 0.091 to 0.087 | No: it needs a matching `llvm-profdata` and a 7 min build |
| jemalloc, because mimalloc spends 7% on cache misses in its free lists | 0.157 to 0.158, or 0.143 with huge pages and no purging | No |

The same binary took 0.091 and 0.157 s, so the host's load matters more than any of them. Sharing one replay among the nodes could save at most 30%.
It was not built: a node would no longer replay on its own restored state, which is one of the checks.
