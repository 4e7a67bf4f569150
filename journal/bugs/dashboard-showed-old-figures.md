# The dashboard showed old figures as current

**Found** by a tester (a model). In a stall, the page of a restarted node showed 201 trades per second. After a pause a node briefly blamed all producers, and an open page kept the blocks of a replaced chain.

**Cause.** While its node did not follow the chain, the page ended its window at the last block that it had, and computed the figures from that. It never compared chain ids or heights. A paused node took its own
silence for that of its peers.

**Fix.** The page drops its blocks and says so while the node recovers, syncs or is isolated. It also drops them when the chain id changes or the height falls. A node whose monitor has not run for 1.25 s reports nothing for
1.5 s, as after a start.

Another tester (a model) showed that the blocks that a snapshot sync had skipped appeared as empty slots. The node now drops its recent blocks when the height jumps
(`overview_has_no_block_from_before_a_snapshot`).

**Cost.** A real fault is diagnosed up to 1.5 s later by a node that was just paused.

**Tests.** "a node that recovers, syncs or is isolated shows no old figure as current" and "an open page drops the blocks of a chain that was replaced or restored" in `browser.test.js`, and
`node_startup::node_blames_no_producer_for_its_own_pause`.
