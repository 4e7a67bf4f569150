# After slow transfers, one lost answer delays a node's catch-up by up to two minutes

**Found** by the simulator, in seed 14024923. A producer was still `syncing` at height 6, 30 s after all faults had ended. The chain kept finalizing.

**Cause.** Each slow transfer of a block doubles the time that its next answer may take, up to 16 times, so that transfers on a slow link do not compete. The node asks no other peer until that time has passed.
Three transfers within the region had timed out in 6 s, two of them concurrently. Their factor of 8 then multiplied the 6.8 s for 1.4 MB from another region, and a partition dropped that answer.

**Fix.** A timeout is at most twice the estimated transfer time plus the time for which the item has been missing, here 20 s instead of 54 s. Transfers that time out one after another double it as before.

**Cost.** A slow link can get one more copy. Catch-up times in the simulator, with 9 s of setup, one run each:

| Link and burst | Near peers, before and after | Remote peers, before and after |
|---|---|---|
| 250 kB/s, 10,000 trades | 19 s, 19 s | 17 s, 17 s |
| 125 kB/s, 40,000 trades | 349 s, 323 s | 98 s, 98 s |
| 60 kB/s, 10,000 trades | 284 s, 284 s | 150 s, 166 s |
| 20 kB/s, 10,000 trades | Both over 400 s | Both over 400 s |

Far below the expected 1 MB/s and 250 kB/s, the copies of a block compete, with or without this fix.

**Open.** A withheld answer still costs about as long as the node has already waited, so several faulty peers in a row double the delay, up to 16 times the estimate, or 4.7 minutes, each. A real connection loses no answer
without a disconnection, which ends the transfer at once, so this needs faulty peers. Two designs were not built. A fixed limit would keep a large block from ever arriving over a slow link. A timeout on silence needs
the progress of a frame from the network layer, and a faulty peer would then send a byte at a time.

**Tests.** `node_catches_up_soon_after_slow_transfers_and_a_lost_answer` fails without the fix. `large_blocks_arrive_over_a_link_of_1_mbit_per_s` guards the slow link.
`node_catches_up_within_10_s_although_seven_peers_withhold_their_answers` is expected to fail.
