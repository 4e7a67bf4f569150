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

A full block may also take a later batch first. The rule therefore applies to a batch twice at most, and not while the producers answer 429. A needless resend costs one request, because no producer streams a second copy.

| Worst p99 of a second (ms) | Before | After |
|---|---|---|
| A release, with a gap of 1 s | 3,203 | 1,729 |
| A region with two producers is isolated for 8 s | 7,602, and then 3,200 for 4 s | 1,875, and then 1,600 for 3 s |

Each is one seed. The first version limited the rule by a batch's requests, and the second by its recipients. Both left the release at 3.1 s: when every producer fails at once, a batch collects many of each. The limit now counts omissions.
