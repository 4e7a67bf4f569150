# A property test of restores

**Problem.** Testers (models) found ten ways in which a restore lost intact blocks or never resumed. Each needed a backup that no example test had: copied while the node ran, cut off, or overlaid on an older one.

**Design.** One real chain is recorded per test: it has had a restore that left an abandoned branch in the store, and has first a change of the nodes and then a release pending. Its files are copied five times while it runs.
A seed gives each node and the store an empty directory or one of those copies, with up to three faults: a live copy that mixes two ages, an absent, truncated or altered file, an interrupted copy, or older manifests.
Only one or two owners get a recent copy, because otherwise some intact node hides every fault.

The oracle reads the files without the restore's code: a block is held if a log yields it, or if a pack equals its original. The test runs the real commands, follows the advice of each refusal, and requires:

- `report` leaves the store unchanged.
- The block after the start block is in no file, and every held block above it counts in `abandoned_block_count`.
- No held block is in a reported gap.
- Every node finalizes a new block, the balance is that of the kept trades, and `status` passes if there is no gap.

| Option | Why not |
|---|---|
| The simulator | It has no files and no objects, where the bugs were |
| A recording in the repository | It would make a seed exactly repeatable, but needs keys and a genesis time, and ages with every format |

A seed therefore fixes the choices and not the bytes. A failure prints each node's copy and faults.

**CI** runs eight seeds with a directory, and three with SeaweedFS behind a proxy that adds 30 ms.

## What it found

About one seed in 70 failed after all example tests and the testers' scripts had passed.

| Seed | Files | Effect | Fix and test |
|---|---|---|---|
| 97 | A truncated pack below the checkpoint | The plan had no `gaps`, and `status` failed after the restore | A report scrubs the packs. `report_finds_a_truncated_pack_below_its_checkpoint` |
| 101 | The only copy of a block lacked its finalization record, and later final blocks were intact | Those were abandoned, with consent but needlessly | The report replays the block, and proves it through its child. If another node has the block, `plan` advises an import. `final_blocks_above_one_without_its_finalization…` |
| 259 | Packs of two branches, but no manifest and no epoch proof anywhere | The plan silently continued the abandoned branch | The report refuses, and asks for the certificate. `report_refuses_an_earlier_branch…` |
| 259 again | No file had the start block of the earlier restore | `gaps` named a block that the archive held, because its epoch was abandoned | A node's blocks count up to its last final block if that is kept. Only the property test covers it |
| 233 | A log of the restored branch, and the same kind of store | The report refused with correct advice, which the test expected in other words | The test accepts both messages |
