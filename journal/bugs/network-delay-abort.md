# A network delay of 100 ms aborted every node

A tester (a model) set `network_delay_ms` to 100 on a chain with seven producers. Each node that published the block aborted, and again at every start.
Plain `devnet up` on two cores chose 188 ms by itself, and failed too.

`Timing::new` asserted that the longest gap, 84δ + 600 ms, is below `write_refusal_timeout`, which was 80δ + 1,000 ms. δ is ledger state, so no
transaction could repair it. The timeout now is at least that gap plus 200 ms, which leaves it at 5 s for δ ≤ 50 ms. A chain that `53f6384` had stopped in this way
started with the new program and settled trades.

That did not make 110 nodes start on two cores. After 99 s the leader was still recovering, with about half of its peers: its 300 handshakes shared 2% of a core, timed
out after 4.5 s and began again. With a handshake timeout of 68δ all were connected after 18 s, but the leaders then fell seconds behind, and terms ended after one
or two blocks. Heartbeats every δ instead of every 50 ms gave one start in 41 s and one failure at 50 s. A niceness of 10 for the validators gave 45 and 50 s, and was dropped.
With the first two changes, a delay of 395 ms and genesis 22 s ahead, two of two starts took 25 and 26 s without a change of term. The build had no link-time
optimization, and the machine's other cores were busy.

Cost: nothing changes at the default delay. A devnet on two cores starts in 25 s, where 0.1.0 took 14 s, and refuses writes after a stall of 34 s.

Tests: `parameters::` in the simulator's scenarios, both of which aborted before, and `tests::timing` in `hinterland-consensus`. No test starts 110 nodes on two cores.
