# The storm of TLS handshakes

## Problem

On [separate machines](../measurements/where-the-time-goes.md#beyond-the-limit), 2,000 clients that started together needed 24 s. A devnet has no TLS on the API and did not show it.
With TLS on 8 shared vCPU of an AMD EPYC machine, the clients never became ready:

    hinterland-scenarios measure --network loopback --validators 4 --participants 2000 -- --rate 3000 --duration-s 16

They opened 1,500 connections per second for as long as the run lasted, and 58% of all CPU time was one function of P-384.

## Causes

1. **A handshake took about 2.5 ms on each side.** `rcgen` generates P-384 keys by default. `rustls` also exchanges keys with P-384: its server ranks that group first whatever the client prefers, and asks for it in a further round trip.
2. **Timeouts discarded the work.** Cancelling an HTTP/1.1 request closes its connection, or ends its handshake. Once the queue was longer than a probe's 2 s, the repeated probes alone kept it that long.
3. **Handshakes delayed established feeds,** on the same threads, so those clients reconnected too.
4. **Slow probes made the producers look distant,** and each client then opened connections to 32 validators.

## Steps

Each row adds to the one before, and is one run. The first four have P-384 certificates and key exchanges, to keep the overload.

| Change | Outcome |
|---|---|
| None | 95% of the trades without a result |
| The next request continues a cancelled handshake. Nodes queue handshakes and issue tickets. The start has at most four requests open | 91% without a result |
| Probes and checks outlive their timeouts. A late timer extends the feed's timeout | 48% without a result |
| No search among validators during an overload | All settle. p99 reaches 8.2 s, and is below 1 s from the 12th second |
| P-256 certificates | All settle. p99 reaches 7.8 s, and is below 1 s from the 12th second |
| The client prefers X25519 | No gain, because the server chooses |
| The server does not offer P-384. Failed probes count toward the limit of repetitions | The clients are ready after 4 s, and p99 is 625 to 719 ms from the first second |

With the last build, all seven producers were killed for 1 s. p99 reached 9.7 s, and was below 1.1 s from 10 s after their restart. The clients open about 35,000 connections then, on eight cores.

We first blamed only the certificates, and then the order of the client's groups. Only the profile after each step showed that P-384 was still there.
Peer connections had the same default, and now use X25519. That gain, and those of the tickets and the queue alone, were not measured. Tickets cannot help on loopback, where all nodes have one name.

## What remains

A client keeps eight connections, and more while requests overlap. One `bench` with 2,000 members therefore needs over 16,000 descriptors, and reached a limit of 20,000 in several of these runs.
