# Python as a binding of the Rust client

## Problem

The Python package had its own routing, retries, results and quorum reads, in about 3,000 lines. It had had 28 bugs of its own, and each fix of the Rust client needed a second one. The latest,
`repeat_confirm`, never reached it. It also made progress only while a caller waited, and needed one client per thread.

## How Python waits

| Option | Result |
|---|---|
| Block in Rust without the GIL, and use `pyo3-async-runtimes` for asyncio | Rejected without building it. Ctrl-C needs polling, there are two paths per call, and a Tokio thread that takes the GIL can meet an interpreter that is exiting |
| One socket pair per call, for `select` and `add_reader` | Rejected without building it. 10,000 concurrent coroutines would need 20,000 descriptors |
| One queue per process, from which a daemon thread completes `concurrent.futures.Future`s | Chosen at first, in `af0a0121`. It [hung](../bugs/python-calls-hang-in-servers.md) wherever the host restricts or replaces threads |
| One eventfd per blocking call, and one per event loop | Chosen. No Rust thread calls Python, and the caller waits in `select.poll` or `add_reader`, which gevent patches. Both forms share every call |

A descriptor exists only during a wait, so a daemon has none to close between calls. A wait that gets none polls, because its trades are already on their way.
Only the conversion of over 500 items for asyncio uses a Python thread, and it runs on the loop if none can start.

Each client has its own runtime with two threads. `close` can then end everything of one client, and a thread-local tells whose node an error in the trace belongs to, which fills `node_errors`.

Reads cross the boundary as JSON. Results stay in Rust, which builds a receipt on request, and a pickled result carries its receipt.

## Fork

Checking the process id and starting a new runtime is not enough. These were found by reading, before the first test:

| State | Fault in the child | Fix |
|---|---|---|
| The inherited runtime | Its drop joins absent threads, and removes the parent's sockets from the shared epoll instance | It is leaked |
| The statics of the trust store, the DNS cache and the proxy's failure | A held mutex, a writer or a lookup that never ends | `ProcessLocal` |
| The `flock` of the trust file | The child's copy of the descriptor keeps the lock after the parent closes its own | An explicit unlock, which [did not suffice](../bugs/daemon-keeps-trust-lock.md) |
| The thread-local generator of `rand` | It is not reseeded, so two processes would draw the same session id and nonces | All client code runs on the runtime's threads, which are new |

## What the Rust client lacked

The Python tests were the acceptance suite, and the manual was the contract.

| Behaviour | Change |
|---|---|
| A withdrawal or a replacement stops the earlier terms. Rust executed them first, so a stall could end with the wrong terms settled | `BulkSubmitter::with_superseding`. It is not the default, because the futures and the gateway promise a result of the ledger for each submission |
| Results in the feed have receipts | `read_feed_page_with_receipts` |
| The headroom, the terms and the obligations are of one block | `get_book`, of which the three earlier reads are now parts |
| A pending lookup has the terms | `find_pending_confirmation` |
| The statuses of several rounds form a quorum | Now in `synchronize_height`. Only the ported test showed this gap |

Some behaviour changed instead. A submission continues after its timeout, `read_timeout_s=0` means 3 s instead of one round, and only the CA certificates of an `ssl_context` apply.
webpki also refuses a CA certificate as a server's own, which `openssl req -x509` makes by default. A verifier that pins it was not built, because the commands refuse such a node too.

Two of the three expected failures remain, because the Rust client has them as well. Pages of open items are not from one height, which needs a change of the API. Nodes that send endless responses look like a slow link, and in Rust one
node suffices where Python needed two. Refusing to extend the deadline when two responses do not slow each other would fail honest reads on links whose loss limits each connection.

## Speed

Python 3.11, no LTO. The client and a new devnet of 4 validators and 2 producers shared 3 vCPU of an AMD EPYC with a load average of 30 to 80. The runs alternated. An agent submitted 300,000 trades with random
ids and Pareto-distributed sellers, as `measure_client.py` does. The Rust figure is of a 20-line program, not committed, that passes the same trades to a `BulkSubmitter` and collects the resolutions.

| Client | Until settled, in s | With `get_resolutions`, in s | CPU in s |
|---|---|---|---|
| Rust library | 3.9, 2.7, 3.3, and 3.1, 2.8, 3.0 | | |
| Pure Python | 17.1, 18.0, 15.2 | 17.3, 18.1, 15.3 | 14.8, 15.4, 13.0 |
| Binding, with dataclass constructors | 4.1, 5.1, 4.2 | 6.4, 7.3, 7.0 | 3.6, 3.8, 4.1 |
| Binding, with objects built by column | 3.5, 4.2, 3.4 | 5.0, 5.8, 4.8 | 2.8, 3.1, 2.6 |

The guess was 4 µs of Python per trade, and it was 7. A frozen dataclass sets each field through `object.__setattr__`. Setting the slots by column saved 2.5 µs. Of the remaining 4.5 µs, 2.9 are the cyclic
garbage collector, which a library should not switch off. The binding has 68% to 88% of the Rust rate until the trades have settled, and 49% to 61% with all resolutions as Python objects.

`measure_client.py 120000`, three runs each:

| Step | Pure Python | Binding |
|---|---|---|
| One trade, median of 30 | 348, 369, 351 ms | 358, 351, 358 ms |
| `submit` | 6.6, 6.6, 10.5 s | 2.7, 3.0, 2.7 s |
| `submit` again | 14.4, 12.6, 19.4 s | 3.3, 4.3, 3.6 s |
| `read_feed` | 5.0, 5.7, 6.1 s | 2.9, 3.2, 3.4 s |
| `create_receipt` | 5.7, 6.6, 5.7 s | 8.3, 7.1, 7.1 s |
| `verify_receipt` | 14.3, 15.0, 14.4 s | 18.5, 17.0, 19.4 s |

One trade waits for the block either way. Receipts are a quarter slower: each now passes through JSON text once more, where the results of a block shared the text of their finality proof.

`measure_client.py` now times the Rust library too, on a devnet of its own and with more buyers. For 120,000 trades on 5 vCPU of a busier machine, Rust took 2.08, 2.22 and 2.79 s, and Python with `get_resolutions` 4.24, 4.23 and 3.98 s.
That is 49%, 52% and 70% of the Rust rate, so one run missed the goal of half. The steps that use only the CPU were about 40% slower than above, which we attribute to the host without a control.

## The build

maturin builds with the features of one package, so it would compile the dependencies again after `cargo test`. The first idea, an integration test that makes `cargo test` build the module, failed: Cargo builds no `cdylib`
for tests. `cargo build --workspace --lib --bins --examples` has the same features as the tests, and compiles only the binding. The binding is now [built alone](../bugs/python-daemon-reads-application-socket.md) after all. A wheel therefore is not built in CI. One from Python 3.11 passed the tests of processes and asyncio
under 3.13, and an installation from a git URL settled a trade. That build took 2 min 39 s with 4 jobs.

On 2 cores, the tests take 163 s in four processes. They took 345 s in one, beside other load.

## A withdrawal that stops a correction

With terms X pending, a replacement by Y and a withdrawal of Y, the withdrawal stopped Y, got `mismatch`, and left X to settle. The gateway had the same defect when another process had confirmed X,
because it tried only the terms of its own open submissions. The Rust library without `with_superseding` executes Y first, and `withdraw` looks the terms up, so neither had it.

| Option | Decision |
|---|---|
| Never stop a replacement | Y can then settle after a stall, although the member has withdrawn it |
| Send Y after the `mismatch`, and withdraw it again | Y is pending for a block, and the other party can match it |
| Every withdrawal follows the pending terms | An old file of withdrawals would end another process's correction |
| **Only a withdrawal that has stopped the replacement with its terms follows them** | Chosen. It costs a lookup and one more block. The gateway does so while the trade has an open submission, which replaced its search through its own terms |
