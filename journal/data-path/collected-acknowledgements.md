# Acknowledgements through one collector per group

## Problem

With 1,000 validators each producer received 4,000 acknowledgements per second, and answered each with a TCP segment. It also sent 2,018 statuses. [Rows](rows.md) has all counts.
Acknowledgements set the window, the relays, and the size limit on which the time bounds rely, so a third of the collectors must be allowed to lie.

## Options

| Option | Verdict |
|---|---|
| A longer period | It is already 250 ms, and lengthens the round trip that the window covers |
| A random sample of the validators | With f silent ones, half of all samples have no quorum |
| The collector reports the group's quantile | A faulty collector would speak for 25 validators |
| Signed acknowledgements | About 40 µs each by estimate, or a sixth of a producer's protocol thread |
| A tag per producer, under a key that the validator sends when it connects | Chosen. A collector can only drop or delay |

A validator cannot see that its collector drops its messages, but a producer can. It asks a validator whose acknowledgement is overdue, which bypasses the collector until the turn ends.
The worst case is therefore the previous traffic, after one late acknowledgement per turn of 8 s.

The collector is a function of the wall clock, and a validator whose collector is down sends directly. If each could pick the next connected member instead, a collector could not tell who may use it,
and faulty members could make every validator a collector.

## What failed

- **The first timeout was one round trip of the window,** 4δ plus the period. At a low rate validators acknowledge only every 200 ms, so with 48 validators 3,291 acknowledgements went directly in 4 s without any fault. It now uses the actual interval.
- **The collector's delay on top of the period,** by reasoning. With f validators down, the quorum's lag would be 385 ms, and 400 ms counts as saturated. The members therefore acknowledge a quarter of a period sooner.
- **A list of whole acknowledgements.** A producer received 21.1 Mbit/s where it had received 13.3, because of the tags and the shorter period. Each distinct position is now written once, which leaves 5.3 Mbit/s.

We expected up to 640 messages per second, and counted 211. The members of a group get a chunk at the same time, so they also acknowledge together.

## Statuses

A status tells a validator of chunks that it lacks, and the producer knows from the acknowledgements who lacks any. The others get one status in eight, which keeps an idle stream from its timeout of 10 s.
That needs no relay and no signature.
