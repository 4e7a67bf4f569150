# The day heads in the state

[Complete statements](../clients/complete-statements.md) need one hash chain per participant and delivery day under `state_root`. This entry covers the ledger's side.

## Where the heads go

| Option | Verdict |
|---|---|
| In the account's leaf | One trie update less per participant, but released clients recompute that leaf, so their account proofs would fail |
| One flat trie keyed by participant and day | A proof of absence needs the neighbouring entries, which belong to other participants |
| A trie of participants, each with a salt and a trie of days, under `secret_digest` | Chosen. Released clients treat that digest as opaque, and a proof shows only salted siblings |

A proof lists all days of its participant instead of a range. The inner nodes of our tries do not commit to their split keys, so a range proof would need
its own rules for the boundaries, in two languages. The whole list needs none, and costs 60 bytes per trading day, or about 60 kB of JSON a year.

A head also holds its number of events and its first and last height. They bound what a lying source can make a client download, and what an archive scans.
They raise a head from 36 to 60 bytes.

The first leaf covered the participant's name and not its index. The test that alters every byte of a snapshot found that a peer could then renumber a
participant's heads without changing the root. The leaf now covers the index.

## Which days are complete

The first plan took the delivery horizon at the upgrade, which leaves up to 366 days incomplete. The accumulators already show the latest delivery that has a
result, so on an intraday market the heads are complete from the second or third day. The value reveals that some participant had a result on the day before it.

## Cost

`cargo run --release -p hinterland-ledger --example replay Agent/1500` and `Agent/100000`, column `replay`, in µs per trade, on 3 vCPUs of an AMD EPYC.
**Compilers shared the machine (load average 125)**, and one binary varied by 60%. The variants alternated. Each cell has the median and the range.

| Participants, trades per block | Without heads | With heads | Runs |
|---|---|---|---|
| 100, 1,500 | 1.36 (0.92 to 1.42) | 1.27 (1.02 to 1.88) | 5 |
| 100, 100,000 | 0.62 (0.61 to 0.96) | 0.86 (0.82 to 1.27) | 5 |
| 9,000, 1,500 | 5.95 (5.34 to 6.11) | 10.76 (10.13 to 11.46) | 3 |
| 9,000, 100,000 | 1.92 (1.56 to 2.64) | 2.14 (2.00 to 2.33) | 3 |

With 100 participants the baseline is `d178784`. With 9,000, set in the example's source, it is the same binary under rules version 3, which collects the events
and does not hash them. In an earlier series of four pairs with 100 participants, the heads added 0.20 to 0.82 µs in small blocks and 0.33 to 0.61 µs in large ones.

The estimate of 0.3 µs per trade thus holds only roughly, and only while each participant has many trades in a block. It was wrong for many participants
in small blocks: each participant that trades costs a link, a bucket, a salt, a leaf and a path, about as much as its account. That is 7 ms per block at 3,000 trades/s.
Buffering events in the leaf, as positions do, would save only the bucket and the link, so we did not build it. Collecting the events per day instead of sorting
them at the end of the block gained nothing measurable.

A block rewrites only the paths of the heads that it changes. A checkpoint writes all heads, which is 220 MB more each year if 10,000 participants trade every day.
