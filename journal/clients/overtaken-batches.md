# Resending a batch that a later one has overtaken

## Problem

Trades waited 3 to 5 s longer than the gap of [a release](../protocol/releases.md), and up to 4.5 s around a region's isolation. The simulator shows both with the product's client core:
16 validators in four regions, 40 members in one of them, and 12,000 trades/s.

In both cases a producer has acknowledged a batch and then loses it or cannot stream it. A header does not say whether its block was full, so after any block of over 5,000 confirmations the client assumed a backlog.
It resent after 2 s, and after 4 s more if the next producer had failed too.

## Options

| Option | Verdict |
|---|---|
| Resend everything in the first block of a new epoch | Not built. It covers only releases |
| An acknowledgement names the producer's process, or says whether it is congested | Not built. It changes the API, and an isolated producer knows neither |
| A later batch that executes in its target slot shows that this client has no backlog | Chosen. It needs nothing from the nodes |

A full block may also take a later batch first. The rule therefore applies to a batch twice at most, and not while the producers answer 429.

## How long to wait

A stream that merely lags also gets overtaken. In `client_core_spreads_a_load_that_exceeds_one_connection_over_the_near_producers`, each of two streams needs nearly all of its connections, and p99 is 1.1 s without the rule.
Early resends made the client avoid the lagging producer for 10 s, which overloaded the other.

| The batch was acknowledged before the slot by | Worst p99 of a second at a release (ms) | While a region with two producers is isolated | Seeds of the two streams with a p99 over 1.4 s |
|---|---|---|---|
| Without the rule | 3,203 | 7,602, and then 3,200 for 4 s | 0 of 7 |
| 4δ | 1,729 | 1,875, and then 1,600 for 3 s | 3 of 6 |
| 10δ | 2,205 | 2,566 | 1 of 5 |
| 10δ, and an avoidance that starts at 1.25 s | Not run | Not run | 1 of 15 |
| 14δ and that avoidance (chosen) | 2,183 | 2,933 | 0 of 5, which include those that had failed last |

The first two columns are one seed. The simulated isolation leaves the clients connected to the isolated producers, which is the worse case.

The first version limited the rule by a batch's requests, and the second by its recipients. Both left the release at 3.1 s: when every producer fails at once, a batch collects many of each. The limit now counts omissions.
