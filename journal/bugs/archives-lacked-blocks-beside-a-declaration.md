# Both archives lacked three blocks after a declaration (open)

`archives_skip_blocks_that_no_node_has_and_apply_them_once_one_does` failed once in a full run of the tests on a saturated host. For 60 s after the declaration, `status` showed three missing blocks on each
archive and none on any other node, and proposed to declare heights 16 to 17 lost. The test passed 76 further runs, eight or ten at a time.

**What the output implies.** Unlinked blocks count as missing, so the declaration had linked heights 1 to 15. At least one of the three blocks was listed as stored by some node, and no archive fetched it.

| Guess | Result |
|---|---|
| The holder's copy was unlinked after a snapshot | It would have counted as missing on that node |
| The downloader stops after four near refusals | It then asks the other peers |
| The test took the first of two declarations | The second would have named other heights |

The failure's message now has each node's ranges of blocks, which would have decided this.
