# Finding a working node for a read

## Problem

Python asked one node at a time for up to 4 s each, and its timeouts applied to each read from the socket, which 1xx responses renew. Rust added two
requests every 250 ms, but in index order, and adjacent indexes fail together. `statement` waited `--timeout-s` for each silent node.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Rust's order | The last good node, then a random order | Doubling the requests: a large, slow response would reach 100 copies within 2 s |
| Python's concurrency | Daemon threads, doubled every 250 ms while all are blocked. Verification and a fast transfer count as progress | asyncio under the blocking interface: verification would block the loop's timers |
| Python's deadline | In the connection's `read`, through httpcore's network backend | Only in the waiting thread: the held threads and sockets would accumulate. httpx does not expose the backend |
| A download's node | The first to answer a status request. A silent download fails once its node does not answer one | Racing the downloads starts a scan on each node. A short silence timeout ends honest scans |
| Keep-alive frames | At most one per block, and at least 50 frames/s after `--timeout-s` | A timeout since the last trade ends the honest scan of a day in which the member traded little |

## The Rust client's feed

After its probed nodes had failed, the feed still tried one node at a time in index order, with a timeout that grew every eight failures so that a
distant client could connect. It now hedges like a read, in random order. Earlier requests continue, so the growing timeout is gone. Calling
`query_nodes` was rejected by argument: that asks every node within 100 ms when all refuse, and a feed retries for as long as an outage lasts.
