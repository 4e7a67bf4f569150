# After slow transfers, one lost answer delays a node's catch-up by up to two minutes

**Found** by the simulator, in seed 14024923. A producer was still `syncing` at height 6, 30 s after all faults had ended. The chain kept finalizing.

**Cause.** Each slow transfer of a block doubles the time that its next answer may take, up to 16 times, so that transfers on a slow link do not compete.
A peer then announced 1.4 MB, and a short partition dropped the answer but not the connection. The node asks no other peer until that time has passed: 109 s at most for this size, by
computation. A faulty peer that announces an answer and sends none has the same effect.

**Open.** No fix was attempted. The timeout must measure silence, for which the protocol needs the progress of a frame from the network layer.

**Cost.** None so far, because no fix was built.

**Test.** `node_catches_up_soon_after_slow_transfers_and_a_lost_answer` is expected to fail.
