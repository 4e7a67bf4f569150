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

**Found so far.** Seed 97, the first failure in 98: a report did not read the packs below its checkpoint, so a truncated one gave a plan without `gaps`, and `status` failed after the restore.
The report now scrubs the packs too, which `report_finds_a_truncated_pack_below_its_checkpoint` checks.
