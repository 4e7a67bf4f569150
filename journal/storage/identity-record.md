# An archive whose memory and start do not grow

**Problem.** An archive's trade index kept every entry. Its Bloom filter took about 1 byte of memory per trade, which is 3.5 GB a day at 40,000 trades/s, and its index and journal took 83 bytes of its own disk. An archive that had loaded a snapshot needed a second index, a special generation and a restart to get rid of both.

**Decision.** An archive has the trade index of a validator. Older trades are in the identity record: immutable partitions in the object store, with their filters in files. [The manual](../../docs/internals/object-storage.md#the-identity-record) has the format. That deleted the index's `keeps_expired` mode, the imported generations, the action that rebuilt the index, and the producers' separate record.

| Option | Result |
|---|---|
| One partition per day, never merged | Rejected. A lookup has no date, so it reads every filter, and one in 1,000 passes. After a year a miss would read 365 filters |
| Interleave the filters of 128 partitions, so that one page answers for all | Rejected. The false positives still add up: with 200 partitions a day, a miss would fetch 75 objects after a year |
| Keep the entries on the archive's disk, with no filter | Rejected. It is 32 bytes per trade on one machine, against 2.5 |
| Merge eight partitions at a time | Rejected by calculation. It writes each entry 7 times instead of 11 in a year, but a lookup reads 26 filters instead of 16 |
| One object per partition | Rejected. A merge of terabytes would need multipart uploads and could not resume. A shard is at most about 9 MB |

A bucket's header holds both its filter and the location of its entries, so a partition needs no table in memory, and a hit costs one ranged request. The header has a checksum, because a damaged filter would deny a trade that exists.

**The member index** moves to the objects too, if those are on another disk. One request per file would have cost a statement of a day at 3,000 trades/s about 4,300 round trips in sequence, so a reader doubles its read-ahead up to 64 files. That figure is computed, and no store with a real network delay has been measured.

**Figures.** [Scaling](../../docs/reference/scaling.md#archives) has the comparison of 2 and 20 million trades. They were taken with a Python script that `measure-devnet archive` has since replaced. On an idle 32-core machine, 5 million trades gave a start of 0.19 to 0.25 s, 121 to 127 MiB, a miss in 0.83 to 0.89 ms and a hit in 3.4 to 4.4 ms. The run with 50 million on that machine was cut off after 260 s, while the member index was still being built at about 150,000 trades/s.

**Cost.**

- After an upgrade, an archive reads all its blocks once, and refuses lookups of old or unknown trades until then. That ran at 300,000 trades/s in blocks of 250 on the idle machine, and at 115,000 in blocks of 100 on three shared cores. Seeding the record from the old journal would be faster, and is not built.
- A damaged shard makes the archive build the record again from that partition on, which for the oldest one means the whole history. Nothing scrubs the shards, so a lookup or a merge finds the damage.
- The filters still grow, on disk. Once they exceed the page cache, a miss costs about 16 random reads.

**Wrong guesses.**

- The record's lag was limited to 30 min, as a constant. The soak's build has quarter-hours of 10 s and drops an entry after 40 s, so its archives would have denied settled trades. The limit is now two quarter-hours.
- A restore from objects was assumed to be limited by the download of the checkpoint. The limit was the budget of 8 MB/s for serving peers: the archive is the only source, and five nodes got about 1 MB/s each. With 6 million identities the chain had not resumed after 46 s. Without the budget until the first new block, it resumed after 12.6 s on the same three cores.

**A restore with 261 million identities** took 327 s until the first final block, in one run without link-time optimization: 77 s for the certificate, about 160 s for five snapshots from the archive, and about 90 s from a validator's last chunk to the first block, in which the validators build their indexes. Its source had uploaded 0.9 GB of blocks 115 s after its start, which includes building its own index. With 100 validators the archives would have to send 1.25 TB, so each node should then download the checkpoint from the bucket. That is not built.
