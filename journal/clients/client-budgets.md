# Budgets for the clients of a node

## The problem

The API limited requests per second and counted connections and scans. None of these measures cost, so one party could take a node's
memory, scans or descriptors. With `panic = "abort"`, any defect in a read stopped the node.

## Measurements

`a79798b` against this design, both release builds, on one shared 32-core machine whose load average was 5 to 60. The cluster is
`hinterland devnet up --validators 4 --producers 2 --leaders 1` (10 producers for the evidence), and the load is `hinterland bench --rate 3000
--duration-s 8`. The other clients were raw sockets on loopback, as the first column describes. A row with one figure is one run.

| Case | Before | After |
|---|---|---|
| The statement of `2011-12-30` in `Pacific/Apia` | The node aborts | 400 |
| 500 unread responses of 1.9 MB, peak RSS from 50 MiB | 993 MiB | 100 MiB |
| Four members leave two statements each unread; another asks for a feed page | 429 after 2 s | 200 in 2 ms |
| 5,000 transactions/s of one member: p99 of the load, 523 to 530 ms without them | 574, 571, 573 ms | 550, 523, 526 ms |
| 4,500 idle connections, then `/health/ready` | Reset | 200 |
| 1,100 idle connections with 1,024 descriptors | The node exits | It serves and votes (`descriptors` in the end-to-end tests) |
| 15,000 connections of 40 members, without TLS | 4,096 served | All served, 13 KiB each |
| Ten invalid blocks of 60 MiB, public `/v1/evidence`: time, peak RSS from 92 MiB | 2.6 s, 1,202 MiB | 11 ms, 93 MiB |
| The same for an auditor, 1.26 GB of JSON | 15.5 s, 3,379 MiB | 8.5 s, 98 MiB |
| 1,500 connections per producer repeat a forged token from the load's address: answers per producer in 12 s, p99 of the load | About 700,000, 535 ms | 97,000, 550 ms |
| `--signing per-trade --rate 4000`: CPU time of the producers' HTTP threads | 6.9, 7.1, 6.6 s | 7.8, 8.7, 8.6 s |

The last row is the price: about 20 to 25 µs per request, for the middleware, the thread clock and the token. Its p99 did not change.
The forged flood did not slow the old node either, which had idle cores; the budget saves those cores.

## Options

Only the chosen options were built. The others were rejected by argument.

| Question | Chosen | Rejected |
|---|---|---|
| The unit of work | Thread CPU time around each poll of a connection, so a new route needs no price | Request rates: a request costs from 20 µs to seconds. Wall time: a busy machine would throttle honest clients |
| Over budget | Wait in order, then 429 | 429 at once: a refusal costs almost as much as a cheap request, and the client repeats it |
| Who pays for a batch without a token | Its signer the first time, then the sender's address | Always the signer: anyone who has seen a batch could use up its budget. Always the address: members behind one proxy would share a budget |
| A token from an address without budget | It is verified anyway | Refusing it: a forger would lock out the members that share its address |
| A node-wide limit is reached | Close connections of the client that holds the most | Refusing newcomers, which lets whoever came first keep everything |
| A slow reader of a scan | The output of one block is queued and charged, and the scan waits between blocks without a permit | A minimum speed, which cuts off honest slow links. Waiting inside a block, which holds the decoded block uncounted |
| Panics | Unwind, with a hook that aborts unless the thread is inside `contain_panic` | Unwinding alone: a lost protocol or storage thread would leave a node that seems alive |
| Evidence on disk | The format stays. A listing reads 4 KiB of each record, and the budget is computed from the stored records | The protocol's count of 8 per offender alone, which every restart resets. Headers only, which cannot be replayed |

The API's locks do not poison, because the storage thread shares them: a contained panic under a lock would otherwise abort the node at the next block.

## Wrong guesses

- The first reproduction of the unread responses and the slow readers showed nothing (75 MiB, and 200). With loopback's segment size the
  kernel took each whole response into its send buffer, outside RSS. `TCP_MAXSEG` of 1,460 on the client reproduced both, and the
  server now sets `TCP_NOTSENT_LOWAT`, so that unsent bytes stay where a budget counts them.
- `internal_error` first had status 500. The Rust client counts an error that is not retryable as a validator's answer, so it is 503.
