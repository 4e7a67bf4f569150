# Pruning

## Problem

At 3,000 trades/s the log grows by about 50 GB a day. A node may delete a block only if its archives durably hold it, but
most validators have no connection to an archive.

## Options

All were reasoned about, and only the last was built.

| Option | Why not |
|---|---|
| Connect every validator to every archive | An archive would have as many connections as a producer, to send a few bytes every few seconds |
| Let a leader or producer report the archives' heights | All of them may be malicious, and could make every validator delete the last copy |
| Record the archived height on the chain | A local choice would enter the state root |
| **The archive signs its height, and leaders and producers relay it** | A relay can only withhold the statement, which pauses pruning |

A node acts on the latest statement and not on the greatest one, ignores one older than 30 s, and needs a new one from
every archive for each round. An archive that has lost its disk therefore stops further pruning.

## Details

- Only the oldest segment is deleted, and each deletion is synced. Recovery treats a gap between segments as damage that
  may hide the safety record.
- The pruned height is not stored. A start derives it from the least stored height and the retention, so removing
  `archives` from the configuration makes the node backfill.
- Pruning stops at the older of the two checkpoints, so that either one can be restored without peers.
- Execution never reads the log, and reads an expired index entry only to ignore it. Pruning and restart times therefore
  cannot change a root, which `nodes_with_different_restart_and_expiry_times_compute_the_same_roots` checks.
- The client used to accept `unknown_trade` from f + 1 validators. That is wrong for a trade past its retention, so it
  now also waits for the archives. If they all fail, the validators' answer stands.

## Two copies, and scrubbing

With one archive the history had one copy, and an archive noticed a deleted segment only when a client read it. Until then it
reported ready and signed for the lost blocks. These options were reasoned about, not measured.

| Question | Chosen | Rejected |
|---|---|---|
| One listed archive | The node keeps and backfills every block | Refusing the configuration would stop existing deployments |
| More than two listed | All must hold a block | Any two would let an archive that is down fall behind the retention, and one faulty archive could be one of the two |
| Finding a deleted segment | A `stat` of every segment every 2 s, which makes changed ones suspects | Passes alone take more than a day for a year of blocks |
| Damage while the archive was down | A statement covers only what this process has read or written | Trusting the summaries signs for blocks that nobody has read. The cost is that pruning pauses for one pass after a start |
| A block that no peer has | Other gaps and random parts of each take turns | Always taking the highest gap starves every lower one. Stepping down by one height takes 5 s per lost block |

Repairing a deleted *last* segment needed one more change: the writer still had the unlinked file open, so the repaired
blocks went where no reader could find them. A read that finds damage in the last segment now seals it.

## Evidence

Disk use is the retained blocks plus the index and the journal. The last two stop growing only when deliveries expire,
which is up to 7 days after a trade, so a one-day soak shows a flat total only if its deliveries are near.
`journal_stays_flat_except_on_an_archive_which_finds_expired_trades` covers 15 hours of chain time. `soak.md` has a long run.

One run of 75 s at 20,000 trades/s with `retention_blocks = 30` and one archive (AMD EPYC, 32 vCPU, ext4 on a virtual disk),
sampled about every 12 s:

| Node | Data directory, MiB |
|---|---|
| Archive | 40, 80, 128, 168, 216, 255 |
| Validator | 40, 80, 111, 129, 155, 169 |

No delivery expired in that run, so the validator's index and journal kept growing.
