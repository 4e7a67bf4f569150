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
