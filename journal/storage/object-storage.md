# An archive's history as objects

**Problem.** An archive kept every block in its log. At 40,000 trades/s that fills any one disk within weeks, the history was lost with that disk, and a new archive had to apply every block. A start opened a summary per segment, memory held 8 bytes per height, and pruning waited for a scrub of everything.

**Decision.** The archive copies its final blocks to packs in an object store, and its log becomes a cache of `retention_blocks`. [The manual](../../docs/internals/object-storage.md) has the formats. The map of block states treats a height as stored if the log or an intact pack has it, so links, backfill, lost blocks and every reader needed no new case.

| Option | Result |
|---|---|
| Upload the segment files as they are | Rejected. A segment's checksums bind it to one node, it holds votes and unfinalized blocks, and a repair puts old heights into a new segment. A restore would have had to rewrite objects |
| Upload a tail every 10 s, and replace the tails with a larger object later | Rejected. At the target load 10 s are 18 MB, which is a full pack anyway. On an idle chain the small packs cost 8,640 objects a day, and in return no object with a block is ever deleted, so no bug in a collector can lose one |
| Find packs by listing a prefix of heights | Rejected. After a restore, two packs have the same height and valid proofs. A manifest says which one counts |
| A flat list of packs in the manifest | Rejected. It would have 3 million entries after a year, and is written every 10 s. In the tree, 260 packs give a smaller manifest than 10 do |
| Copy the path to the root when a pack is replaced | Rejected. It needs the pages, which may be what is damaged. An entry that exposes a part of its node makes a repair and a restore one `RangeMap` operation |
| Share objects between the archives of one bucket | Rejected. One archive would delete checkpoints and partitions that the other uses. Each prefix has one writer, and a start takes it over |
| Drop a damaged pack from the manifest | Rejected. A proxy that corrupts one answer, or an unmounted directory, would make the archive forget its last copy. The manifest marks the heights, and the scrubber reads them again |
| A cache of whole objects on disk | Not built. The log already has the last day, and a read of an old block fetches one chunk of about 128 KiB |
| `object_store`'s own HTTP client | Rejected. It adds `reqwest` and a second TLS provider to every build. The 70 lines on `hyper` also follow no redirect and read no proxy variable |

**What the library does by default.** Its directory backend calls no `fsync` unless `with_fsync` is set, so a statement would have covered data in the page cache. Its S3 builder asks the instance metadata service if it has no key. The node therefore always passes a static credential, and exits without one.

**Wrong guesses.**

- The uploader recognized its own manifest by the digest of the one in memory. A start that found a damaged pack changed that first, so the archive took its own manifest for another writer's and stopped writing. A test on real processes found it.
- Checking that the store lists the latest manifest was meant to reveal an emptied store. An upload between the loss and the check wrote a new manifest, and the archive went on stating every height. The check now also needs the manifest of the previous check. A crash in that window would still hide the loss, so a damaged pack also suspends the statements until 256 older ones have been read.
- A new data directory derived its links from the intact packs, so one damaged pack hid every block below it. It now derives them from all uploaded heights.
- The manifest's sequence rose by 1 at a start. The previous writer, which writes every 10 s, would then have overtaken a new archive that was still downloading its checkpoint. A start skips 2²⁰ numbers.
- A copy of the manifest with a higher sequence was taken as the newer truth. A tester (a model) pointed an archive at another archive's bucket, and ran `restore report` twice before the bucket was configured. Each time the copy, which was of another store, replaced the intact manifest, and the history was gone. Sequences of different stores cannot be compared. The store's manifest now always prevails, the copy only fills its gaps, and a manifest with a block that its successor lacks is kept.
- `restore report` shared the start's fallback to the copy of the manifest. With the bucket down it reported a backup's height without a warning, and the plan abandoned blocks that were intact. The same tester found it. A report now needs the store's answer.
- SeaweedFS accepts connections about 10 s before its first write succeeds, which looked like a hang of the client.

**Cost.** With the default store, the last day of blocks and the journal are on the disk twice. A statement lags by up to 10 s. The statement after a start no longer follows a read of every block: old packs are read in a cycle, and once more just before the log drops its copy.

**Not built.** A node still erases its retired keys when an epoch starts, and not once the objects hold that epoch's first block. The archive uploads at once when it enters an epoch, so the window is one upload, or the length of an outage of the store. Waiting would let an outage keep retired keys on every validator's disk.

**Tests.** `crates/storage/tests/objects.rs` damages every part of a pack, and empties or rolls back the store. `end_to_end/object_storage` pauses and corrupts a real SeaweedFS server, over HTTPS and HTTP. The simulator has no object store: each simulated archive counts as a store of its own.
