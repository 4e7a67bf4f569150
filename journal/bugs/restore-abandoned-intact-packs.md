# A restore from objects abandoned intact final blocks

**Found** by a tester (a model), in two forms. Both ended with a settled trade `unknown` and `status` at 0.

| Trigger | Kept | Cause |
|---|---|---|
| A report from an older copy of the store, and then the newer objects copied over it | Height 52 of 120 | The report mounted the store as its writer, and its manifest got the highest sequence, which hid the newer one |
| The archive ran for a few seconds while packs were absent, and the packs returned | Height 179 of 191 | The manifest's damaged heights are durable, and only a running scrubber read them again |

The common mistake: the manifest was taken for the truth about the store, although operators copy stores with tools that know nothing of it.

**Fix.** `inspect_objects` opens the store with writes refused. The manifest with the latest kept block wins, whatever its sequence. The listing then corrects it: absent packs become damaged, damaged ones are read again,
and packs that no manifest names are adopted if they link by block id (`adoption.rs`). Above a gap no link exists, so there a pack needs a valid finality proof of the chain, whose epochs come from any page of the store.
A running archive looks for packs that link to its gaps every 10 s or less often.

| Option | Why not |
|---|---|
| Only stop `report` from writing | An archive that starts on the older copy hides the manifest in the same way |
| Merge all manifests | A live copy can have packs and no manifest that names them |
| Adopt every listed pack | The packs of an abandoned branch stay in the store under the same heights |

**Cost.** A report lists every group of 100,000 heights, 16 at a time, and reads each unnamed pack in full. A start reads all listed manifests, normally two, and lists the last groups.

**Tests.** `crates/storage/tests/objects/adoption.rs`, and the [property test](../storage/restore-property-test.md).
