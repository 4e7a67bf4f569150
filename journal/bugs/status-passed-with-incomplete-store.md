# `status` passed although an archive's store lacked history

**Found** by a tester (a model). The guide tells the operator to delete the old directory once `status` exits 0.

| The store lacked | Cause | Fix |
|---|---|---|
| Every block: 0 of 938, behind a slow bucket | Nothing compared the uploads with the chain | `object_store_unavailable` while the oldest block that waits for its upload is over 20 s of blocks old, which is twice the upload interval |
| An epoch proof, without which `restore report` fails | The scrubber ignored a page whose two copies were absent | The archive writes it again from its own chain, before its first pass and then every 10 s |
| A pack older than the newest 256 | The first pass read only those | The first pass looks for every pack in the listing |

Reading every pack before `status` passes would take as long as downloading the history. The listing costs one request per 1,000 packs. It does not show an old pack that is corrupt, or cut off after its head, which the scrubber finds later.

**Cost.** After an outage of over 20 s, `status` fails until the archive's next upload. The first statement after a start waits for the listing, which grows with the history.

**Tests.** `upload_lag_counts_from_the_oldest_block_that_the_store_lacks`, `absent_epoch_proof_is_written_again` and `first_pass_finds_an_absent_pack_that_is_older_than_those_it_reads`.
