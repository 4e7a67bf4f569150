# Lagging feeds each rebuilt every block

**Found** by a developer (a model), who repeated a tester's burst of 1,000 clients with 31 validators on six cores. 3,152 of 230,000 trades got
a result, and the API's threads used 62% of the nodes' CPU time.

**Cause.** A session's frame needs the block's result tree. The cache of rebuilt trees held two large blocks, so feeds at different heights evicted
each other's. A node also rebuilt the first block before it answered, while the client asked one more node every 125 ms.

**Fix.** Each participant whose session lags adds 8 MiB to that cache, and opening a feed reads only the block's proof. The same run then gave
99,941 results, and the clients' CPU was the limit (one run each).

**What failed.** A lag tolerance of 16 s in the client changed nothing. The member index cannot serve a session, since it lacks the outcomes by
batch. With 100 validators on 32 cores the burst still failed, for [another cause](many-clients-exhaust-descriptors.md).

**Cost.** Up to 256 MiB per node while 32 or more participants lag.

**Test.** `feeds_that_lag_at_different_heights_share_their_rebuilt_blocks_for_a_time` fails without the shares.
