# Detecting dead peer connections

[Dead lanes](dead-lanes.md) adds detection by the application to the design below.

## Problem

A partition or a power loss closes no socket. TCP then doubles its retransmission timeout, so after a partition of 8 s a
connection can stay silent for several more seconds although the network works again. The goal is about 1 s. A peer that
is only busy or paused must not be disconnected, because a disconnection loses queued blocks and can change the leader.

## Options

| Option | Status | Verdict |
|---|---|---|
| Application pings with a read timeout | Reasoned about only | Cannot tell a paused process from a dead link, and every ping wakes two processes |
| A short `TCP_USER_TIMEOUT` on both lanes | Reasoned about only | It also runs while the receive window is closed, which is ordinary backpressure on the bulk lane |
| A user timeout of 1 s with keepalive | Reasoned about only | Probes are at least 1 s apart, so one lost probe would end an idle session |
| Keepalive every 1 s and a user timeout of 2.3 s + 4δ on the control lane only, whose failure ends both lanes | Built and measured | Chosen |

The dialler abandons a connection attempt after 500 ms + 4δ, so SYN retransmissions never back off.

## Measurement

The two nodes of the harness in `crates/network/tests/sessions` ran in a private network namespace with δ = 50 ms (AMD
EPYC, 32 vCPU, Linux 7.3, test profile). The acceptor sent a frame every 50 ms on one lane, or nothing. With
`net.ipv4.conf.lo.disable_policy = 0`, `ip xfrm policy add dir in action block src 0.0.0.0/0 dst 0.0.0.0/0` dropped every
packet on arrival. The script needs root and is not in the repository. Each figure is one run: the milliseconds from
healing to the delivery of a new frame. A star marks a new session.

| Partition (ms) | 500 | 1,500 | 2,000 | 2,400 | 3,500 | 8,000 | 8,400 |
|---|---|---|---|---|---|---|---|
| Control traffic | 132 | 1,266* | 757* | 360* | 676* | 450* | 61* |
| Bulk traffic | 164 | 24 | 757* | 359* | 674* | 461* | 51* |
| Idle | 0 | 0 | 0 | 0 | 715* | 491* | 82* |

The worst case is a partition that ends just after the third retransmission: nothing is sent until the user timeout. The
estimate for it was 1.1 s, which was too low: the session ends about 2.75 s after the partition starts, not 2.5 s.

`a_paused_peer_keeps_its_session_and_loses_no_frame` covers the other half: a 4 s pause with a closed TCP window ends no
session.
