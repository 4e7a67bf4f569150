# A new archive asked every remote peer for each pruned block

**Found** by a tester (a model). With 28 validators that had pruned, and the other archive 100 ms away, an emptied archive fetched 4.6 blocks/s, against 22 without pruning. The time grew with the number of peers, so with
100 validators it would probably never have caught up.

**Cause.** A node remembers a useful peer only within its region. For each range it asked random remote peers, one round trip per refusal, until it drew the archive.

**Fix.** Once a remote peer has refused an item, archives come first. While they are busy the node still asks the others. This also covers a validator's backfill.

**Cost.** Archives get the requests that another remote peer has refused or left unanswered. One archive still sends one range per round trip.

**Limit.** With 52 validators at 150 ms the rate rose from 1.6 to 5.2 blocks/s at 3,000 trades/s, which still misses the script's 100 blocks in 15 s. Preferring the archives for every later range as well gave 5.4, and was dropped.
Each was one run. The single connection is probably the limit, so at a much higher load an archive that far away may still not catch up.

**Larger requests.** The limit was the size of a request: 128 kB, which is one or two such blocks per round trip. While a remote archive supplies the lowest missing blocks, a request now covers up to 2 MB.
In the simulator, 119 blocks take 1.4 s instead of 11.9 s at a delay of 45 ms, and 4.7 s instead of 50 s at 150 ms. It has no congestion window, so real connections gain less, and that was not measured.
The test is `distant_archive_sends_many_pruned_blocks_per_round_trip`.

**Test.** `archive_gets_pruned_blocks_from_a_remote_archive…` takes 1.5 s, and 6.9 s without the fix, against its limit of 3 s. With 28 validators the tester's script now applies 175 blocks in 13 s.
