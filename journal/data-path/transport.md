# The peer transport: TCP or QUIC

## Problem

A session is two TLS connections over TCP, one per lane. QUIC offers both lanes in one connection with one handshake, and
its own loss recovery. It also moves acknowledgements, timers and the detection of a dead peer from the kernel into the node.

## Options

| Design | Built | Verdict |
|---|---|---|
| TLS over TCP, a connection per lane | Current | Chosen |
| QUIC (`quinn` 0.11), a connection per peer and a stream per lane | `2975ee7`, reverted by the next commit | More CPU and memory at 100 validators. It needs 2.5 s to detect a killed peer, and disconnects a paused one |

The QUIC version has the same interface and the same pinned raw public keys. It uses GSO and GRO, MTU discovery up to 6,500
bytes, stream windows of 8 MiB, an initial congestion window of 1 MiB, an acknowledgement per 11 packets and socket buffers
at the kernel's limit of 4 MiB. The control stream has priority. Keepalive and idle timeout equal
[those of TCP](dead-connections.md). Epoch queries stay on TCP.

It passes 15 of the 16 tests of the crate, and fails `a_paused_peer_keeps_its_session_and_loses_no_frame`. Two of the 15
send invalid input to the TCP listener only, so they say nothing about QUIC. The fault scenarios relay TCP, and were not run.

## Measurement

AMD EPYC, 32 vCPU, loopback, data on tmpfs, release profile without LTO. Other jobs kept the load average between 77 and 205,
so **the latencies mostly measure the scheduler**, and CPU time varies by 10% or more. CPU is the user and system time of all
nodes, from the start of the load until `bench` exits. Memory is the median `RssAnon` after the run. The versions
alternated, and every run in the tables settled and verified all its trades.

```
hinterland devnet up --dir D --validators 100 && hinterland bench --dir D --rate 3000 --duration-s 10 --warm-up-s 1
hinterland devnet up --dir D --validators 16 && hinterland bench --dir D --rate 100000 --signing agent --duration-s 5 --warm-up-s 1
```

| 100 validators, 3,000 trades/s | TCP | QUIC |
|---|---|---|
| CPU (s) | 48.6, 47.0, 49.7 | 101.5\*, 90.4\*, 60.6 |
| CPU in the other runs (s) | 50.5, 55.1, 46.5 | 101.0\*, 69.0, 53.7, 56.6 |
| Voluntary context switches (thousands) | 147, 147, 159 | 327\*, 340\*, 249 |
| Seal to final p50 (ms) | 121, 212, 106 | 286\*, 273\*, 67 |
| Seal to final p99 (ms) | 228, 279, 295 | 1,716\*, 3,152\*, 128 |
| Memory of a validator (MiB) | 17, 17, 17 | 39\*, 30\*, 19 |
| Memory of a producer (MiB) | 38, 39, 38 | 72\*, 65\*, 49 |
| From SIGKILL of a validator until `leader-0` counts a disconnection, polled over HTTP (ms) | 14, 16, 16 | 2,494, 2,477, 2,511 |

A star marks a run that fell seconds behind the load: 3 of 7 with QUIC, and 0 of 6 with TCP. The cause was not found. Two
later runs that counted dropped datagrams had none, but did not fall behind either. Without the starred runs, QUIC took 15 to
25% more CPU than the adjacent TCP run. One earlier devnet of each version did not start within 40 s.

| 16 validators, 100,000 agent trades/s | TCP | QUIC |
|---|---|---|
| CPU (s) | 32.3, 27.6, 29.3 | 32.1, 27.6, 47.6 |
| CPU in the other runs (s) | 37.1, 31.2, 32.4 | 33.0, 39.2, 35.8 |
| Voluntary context switches (thousands) | 41, 44, 36 | 54, 56, 85 |
| Memory of a validator (MiB) | 101, 89, 98 | 92, 91, 130 |
| From SIGSTOP of a validator until its session ends (ms) | Not within the 4 s observed | 2,510, 2,495, 3,153 |

The difference in CPU at this rate is within the noise, and both versions fell behind the load in most runs.

To isolate the transport, two nodes of the harness in `crates/network/tests/sessions` exchanged one frame at a time. The
figures are the CPU time of both sides in microseconds per frame. The scripts are not in the repository.

| Frame | TCP | QUIC |
|---|---|---|
| 200 bytes, control | 52, 30, 26 | 50, 37, 42 |
| 4 KiB, bulk | 48, 34, 29 | 68, 74, 64 |
| 64 KiB, bulk | 117, 90, 77 | 171, 186, 128 |
| 4 MiB, bulk | 6,692, 6,584, 6,487 | 9,060, 9,934, 7,814 |

**Latency under delay and packet loss is not measured**, although QUIC is most likely to win there. The kernel has no
`netem`: in a private network namespace, `tc qdisc add dev lo root netem` fails with "Specified qdisc kind is unknown".

## Tuning QUIC

16 validators, 20,000 agent trades/s for 5 s, one run per figure. TCP took 9.5 s of CPU and 26,000 context switches.

| Variant | CPU (s) | Context switches (thousands) |
|---|---|---|
| Packets on the control runtime (the version above) | 11.6, 12.1 | 44, 45 |
| Packets on the bulk runtime | 13.0 | 74 |
| Packets on a runtime of their own | 12.5 | 79 |
| Datagrams of at most 1,472 bytes | 11.6 | 44 |
| The same without GSO | 13.7 | 53 |
| The default acknowledgement frequency | 12.0 | 43 |

Large datagrams and fewer acknowledgements were expected to help, and made no measurable difference. One connection has
one driver task, so either the protocol thread encrypts the bulk lane or every vote crosses threads. A runtime of their own
was no better at 100 validators: 116.4\*, 65.1 and 71.6\* s.

## Why TCP

The kernel closes the sockets of a killed process and acknowledges data for a paused one, so TCP tells the two apart.
`quinn` has only its idle timeout: a shorter one disconnects more busy peers, and a longer one detects a crash later. That
holds on any network, and QUIC saved no CPU to pay for it.

## Waste in the TCP path

None was found that justifies a change. Shares of the nodes' CPU time in `perf record -g`, with 16 validators:

| | 3,000 trades/s | 100,000 agent trades/s |
|---|---|---|
| `tcp_sendmsg`, including delivery over loopback | 4.1% | 2.0% |
| `recvfrom` | 2.0% | 1.7% |
| AES-GCM | Under 1% | 0.9% |

The recipients of a message share one encoded buffer, and queued frames share a `writev`. A frame of 64 KiB costs about the
same with the producers' read buffer (117, 90, 77 µs) as without it (86, 106, 102 µs).
