# A snapshot download left its source in the node's own region

Found by `snapshot_and_backfill_come_from_the_own_region`, which failed once a new heartbeat had changed the simulator's random draws.

**Cause.** After four near peers had refused a chunk, the downloader asked another region. Few peers have a snapshot of the same height, so it skipped the near one that had sent the other chunks.

**Fix.** A near peer that has supplied its latest item is asked however many others have refused.

**Cost.** A faulty one can cause one more timeout per item that it has supplied.
