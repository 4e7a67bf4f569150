# Checkpoints and snapshot sync

## Problem

A restart applied every block from genesis, and a node that was behind fetched every block. A snapshot must carry the
retained index entries, up to 260 million of 48 bytes. The state commits to them as one hash chain per delivery
quarter-hour, in the order of their locations, but the index stores them by salted hash. The first export rescanned the
whole index once per buffer of sorted entries, which is quadratic at bounded memory.

## Options for the source of index entries

Only the last was built and measured. The others were reasoned about.

| Option | Why not |
|---|---|
| Scan and sort the index when a peer asks | No cost in steady state, but the peer waits for a scan of 12.5 GB, so a stalling peer looks like a working one. The index is not synced either, so checkpoints would still need something durable |
| Derive entries from the log | A trade can be retained for 7 days, and its block may be pruned after 1 |
| Chunks in height order | One sequential file, but a chunk can omit a delivery unnoticed, and the next honest peer gets the blame |
| One append-only file per delivery | Exact expiry, but up to 672 syncs per checkpoint |
| **A journal: one file per 262,144 entries, sorted by delivery** | One sync per file. A chunk is named by delivery and end location, so any peer can continue a download. It doubles the index's disk, from 48 to 97 bytes per identity |

The journal also made a restart the same code as a snapshot import, with the node as its own peer. The import stops at
the height that the index already holds.

Entries arrive out of height order, so the index has a bulk load: partition by filter shard into one temporary file,
sort each partition, write one run. It took 0.19 to 0.26 µs per entry. Ordinary inserts take 0.28 to 0.91 µs with their
merges (`trade-index.md`).

## Other decisions

- Block sync pauses only while the download has made progress in the last second. Peers that offer a manifest and then
  stall therefore cannot keep a node from the ordinary path.
- An index chunk must have 64,000 entries or complete its chain. Otherwise a peer could send one valid link per timeout.
- Each node takes its checkpoints at a random offset, so that a quorum does not sync large files at the same block.
- Backfilled blocks are verified on a blocking thread. On the protocol thread, 64 certificates in one response would
  delay a vote.
- The default threshold is 20,000 blocks. At 3,000 trades/s those are about 5.5 GB, and a snapshot is up to 12.5 GB.

## Measurements

AMD EPYC, 32 vCPU, ext4 on a virtual disk, at `nice -n 19` with a load average of 36 to 150 from other work.

The figures of this section are from commit 9fe7931, which still has this example:
`cargo run --release -p hinterland-storage --example snapshot_benchmark DIRECTORY create 52000000`, then `restore` and
`import` three times each. Blocks have 1,500 trades over 500 deliveries. The directory took 4.7 GiB.

| Step | Runs | Peak memory |
|---|---|---|
| Writing the journal and checkpoints, off the voting path | 27.1 s in total (0.52 µs per trade), at most 377 ms at a time | 205 MiB |
| Restart | 5.0, 3.3, 6.9 s | 210 MiB |
| Restart after deleting the index | 87.1 s (once, at the highest load) | 215 MiB |
| Snapshot: serving 1,003 chunks | 21.0, 20.7, 31.2 s | |
| Snapshot: verifying and storing | 31.4, 29.3, 45.6 s | |
| Snapshot: building the index | 10.0, 9.8, 13.4 s | |
| Snapshot in total | 63.8, 61.3, 92.0 s | 217 MiB |

One run on real processes: 4 validators under `hinterland bench --rate 20000 --signing agent`, with a threshold of 30
blocks. A wiped validator loaded a snapshot of about 850,000 identities and was `active` 1.8 s after it had opened its
empty store. No slot was missed.

## Writing the journal

The first writer buffered a whole file, sorted it, copied it into chunks, and hashed every chain again to find each chunk's
previous head. The figures are the checkpoint thread's CPU in ns per trade at 100,000 trades/s, measured as in
`trade-index.md`. The last three rows ran alternately, while the machine's load rose.

| Writer | Runs |
|---|---|
| First version | 332, 332, 389 |
| Reuse one buffer of encoded entries, sort `u64` keys, copy one delivery at a time, and never hash a chain's last chunk | 211, 192, 210 |
| First version again | 374, 369, 429 |
| The reused buffer again | 175, 253, 231 |
| **One open chunk per delivery, written at the end of the block that brings it to 4,096 entries** | 159, 184 |

The reused buffer still caused 44% of a validator's page faults, because the busiest deliveries were copied twice. The last
writer starts each chunk at a block boundary, where the ledger has the head, so it neither sorts nor normally hashes. It
gained less CPU than expected: pushing each entry to its chunk is now the largest cost.

The journal still doubles the index on disk. A committed file is evicted from the page cache, so serving a snapshot reads
the disk: 2.1 s for 3 million entries (`snapshot_benchmark`, once), or 0.7 µs each against 0.4 to 0.6 above. The figures for
52 million entries were not measured again.

## What bounds the time to join

A validator cannot vote before it has every retained identity, because it must detect a repeated trade. With one request in
flight and one thread, each took 1.2 to 1.8 µs, so 260 million missed the target of 2 minutes. `soak.md` has the parallel
download that replaced it, and the start that no longer reads the index.

## A mute peer at the end of a download

Seed 40039386, one of 1,010,000 at `8ef5783`, had a gap over 5 s. The only honest producer restarted with a rolled-back disk during a stall. It had all
but the last index chunks after 0.75 s, and those were requested from mute peers, whose timeout is 4 s. Block sync took over after 1 s and asked a mute
validator too. The producer caught up after 2.6 s, when both of its terms as a standby had passed and the timeouts had doubled.

A peer that has not answered yet now loses its chunk after 250 ms, if a peer that has answered is idle. The producer catches up in 0.9 s, and the seed
passes. A shorter timeout for every request was only reasoned about: on a link that needs longer for a chunk, every request would be repeated.

No change can give 5 s to a producer whose snapshot takes a minute. P5 therefore needs an honest producer that has caught up. The simulator's check
still counts from the restart, which its small states allow.
