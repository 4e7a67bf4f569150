# An archive could not repair or fill its store

**Found** by testers (models), in four forms. In the first three no node prunes.

| Trigger | Cause | Fix |
|---|---|---|
| One flipped bit on the disk of SeaweedFS, which then truncates every GET of that object | Only 404, EIO and a short object counted as damage, so the scrubber repeated that pack for ever | Three failed reads count as damage, if between them the server answers HEAD and sends the store's id. A refusal of the credentials never does |
| The store lacks more history than the archive's disk has free | Fetched blocks go to the newest segments, which stayed for the whole retention | An archive gives up its retention once less than twice the reserve is spare |
| The server answers `If-None-Match` with 501 | The store's id was created only with a conditional PUT | A plain PUT follows. Two archives may overwrite each other's id, but every check reads it again |
| A configured `directory` is on the data disk | Every configured store counted as another disk, so uploads used up the reserve: `eb350c3` took 4 of the last 7 MiB | The devices of the two directories are compared at the start |

A wrong verdict of damage costs only a fetch, because the pack is read again every few seconds. Writing fetched blocks directly to packs would keep the retention, but needs a second path around the log's links.

**Limit.** Datasets of one ZFS pool and subvolumes of Btrfs have different devices, and count as separate disks.

**Cost.** While its disk is short, an archive serves recent blocks from its store too.

**Tests.** `object_that_the_server_cannot_send_is_damaged_unless_the_server_sends_nothing`, `retention_ends_before_a_repair_has_to_pause`, `store_id_is_created_on_a_server_without_conditional_writes` and
`objects_in_a_configured_directory_share_the_reserve_of_their_file_system`. A full disk needs root, so only scripts outside CI run the second and the fourth on real processes.
