# Detecting a connection that the kernel believes alive

## Problem

[Dead connections](dead-connections.md) left detection to the kernel, and only the control lane had keepalive. Behind a firewall that forgot idle connections after 15 s, the
first 3,000 trades after a quiet period took 31 s, the user timeout of the other lanes. Behind a proxy, whose kernel acknowledges everything, no timeout ever fired.

## Options

| Option | Verdict |
|---|---|
| Keepalive on every lane | Built, at 10 s and from the dialler only. It prevents the firewall's case (0.4 s and 0.5 s instead of 31 s), but detects nothing behind a proxy |
| A ping on each lane every second | Not built. It adds at least 6 packets per second to each of about 23,000 sessions of 1,000 validators, and waits behind the lane's data, so a slow lane looks dead |
| The sender announces its written bytes on the control lane, and the receiver watches them arrive | Chosen. Bytes are counted below TLS, so a part of a record is progress |

The control lane has acknowledgements, which share a packet with the next frame if one follows within 2 s. A reader that waits for its handler judges nothing.
Behind a firewall that forgets a connection after 5 s, which is too soon for the keepalive, detection and reconnection let the trades settle in 4.3 s.

## What failed

- **Any bytes as the answer to a control frame.** An acknowledgement of an earlier frame then hid the loss of the last one. Acknowledgements now carry a count.
- **One timeout of 7 s at both ends.** A paused validator was soon reported as `disconnected`, not `unresponsive`. The acceptor cannot redial anyway, so it now waits 30 s for
  a dialler that is silent on every lane. A paused acceptor does lose its sessions after 7 s.
- **An announcement in every acknowledgement.** Each needs an acknowledgement, so two relays exchanged 30 packets a minute instead of 17.
- **A plain stall timeout of 3.5 s.** The guess was that a link which starves a data connection that long has already hit the control lane's 2.5 s. It has not. The receiver
  now also needs 25 consecutive fast pings on the control lane.
- **Pongs padded to 1,400 bytes**, so that a short queue drops them as it drops data. Their retransmissions hit the control lane's user timeout.

The table counts the sessions that one of 4 validators lost in 40 s of load, with its inbound link limited by `tc tbf`, which dropped 15% to 26% of the packets. Each
figure is one run. Those in brackets were ended by the new check of a data lane.

| Link | Before | Plain timeout | Padded pongs | Chosen |
|---|---|---|---|---|
| 2 Mbit/s, 30 ms queue | 0 | | | 0 |
| 300 kbit/s, 400 ms queue | 7 | 13 (12) | 6 (0) | 6 (0) |
| 300 kbit/s, 30 ms queue | 6 | | 24 and 21 (0) | 9 (7) |

The last row is a miss: such a link passes every small ping and starves a data connection for seconds, which the receiver cannot tell from a firewall that drops that
connection. The kernel's timeout already ended sessions on it.

## Cost

The unit tests of `liveness` count the packets that carry only a probe, per session and minute, for both ends together. Each also causes a TCP acknowledgement.

| Session | Packets |
|---|---|
| Idle | 0 |
| With a leader or producer, which has heartbeats | 0 |
| Two members of a group that relay to each other | 17 |
| A stream in one direction, without control frames | 60 |

An idle stream or bulk connection adds 6 keepalive probes a minute, where an idle control connection already has 60. A validator has about 38 sessions at any size of the
network, so the total grows in proportion to the nodes.

A client's requests have timeouts, after which their connection is closed. The Rust client pools a connection for 20 s, and now sends keepalive probes every 5 s. The Python
client pools one for 5 s.
