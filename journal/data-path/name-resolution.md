# Name resolution and proxies

## Problem

With the first of two nameservers down, glibc answers each lookup after 5 s. The lookup ran inside the handshake timeout of 3.4 s, once per lane and attempt, so two
restarted validators of four were still isolated after 45 s, each with about 100 threads in Tokio's blocking pool. The clients had the same defect: the Python client's
deadline of 4 s started before its lookup. Nothing named DNS. The clients also ignored `HTTPS_PROXY`, and reported only timeouts.

## Options

| Option | Verdict |
|---|---|
| A longer handshake timeout | Rejected: it slows the recovery from every partition, and keeps one blocked thread per lane and attempt |
| An asynchronous DNS library | Not built. It bypasses `nsswitch.conf`, so nodes could resolve names differently from every other program on the host |
| `getaddrinfo` on up to 256 threads of its own, with one lookup per name and the last good addresses | Chosen, as the crate `resolver` for nodes and the Rust client |

A result is used for 1 s, so a node that redials a dead peer four times a second asks once. A refresh is awaited for 100 ms, so with a healthy nameserver a changed
address is used at once. The standard library cannot tell a deleted name from a failed server, so both keep the old addresses. TLS authenticates the host either way.

The proxy support is `Matcher` and `Tunnel` of `hyper-util`, and `httpcore.Proxy` in Python. `ALL_PROXY` and `HTTP_PROXY` are ignored: the first often names a SOCKS
proxy, and the second would show tokens to the proxy. Python has a small resolver of its own, which tries addresses in sequence.

## Results

One run each, with 7 nodes in network namespaces and the first nameserver mute:

| | Before | After |
|---|---|---|
| Two restarted validators | Isolated after 45 s, about 100 threads | The chain continues, 16 threads |
| `account`, Python's `get_account`, `status` | Not measured, except that `status` showed every node as unreachable | 5.1 s, 5.3 s and 5.1 s |

The first version left `status` failing after 4 s, because it asks each node only once. It now waits for the lookups first. A request that times out cannot know why, so
the commands print the process's DNS and proxy failures beside their error.
