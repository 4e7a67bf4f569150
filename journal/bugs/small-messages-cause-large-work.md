# Three small messages of a peer caused large amounts of work

Found by reading, by a tester (a model).

| Cause | Fix | Test |
|---|---|---|
| The repair of a gap decoded a block's columns before it checked the proof. Repeated trades take almost no bytes there, so a few hundred bytes decoded to 350 MB. Catching up checked the proof first, but a peer could attach the same columns to a true header | The repair verifies the header first. Every block from a peer stops decoding at the `confirmation_count` of its verified header | `repaired_block_is_decoded_only_after_its_proof…` |
| Each leader and producer relayed every newer status of an archive to all validators, and each node queued it for its history thread | A node accepts two per second and archive, after a burst of 17 | `flood_of_archive_statuses_is_relayed_at_a_limited_rate…` |
| An index of 2 bytes in a bundle of acknowledgements stands for a position of 58, so a producer hashed a false bundle of the greatest length many times over | It stops at 1,024 positions, which is the limit of an honest collector | `bundle_expands_to_no_more_positions…` |

The log's own blocks keep the limit in bytes only. A block is stored before its replay, so a stored header may state a false count.

Stopping at a bundle's first invalid tag was not built. The collector cannot check tags, so one faulty member would hide the acknowledgements of its group. A short bundle can therefore still expand like an honest one,
to at most 64 KB. A minimum interval between statuses, without a burst, would drop the newest of those that have queued during a pause.

No format or message has changed, and honest traffic reaches none of the limits.
