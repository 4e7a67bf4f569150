# Resending past mute producers

## Problem

A mute producer acknowledges batches and streams nothing. With six of them the slowest receipt took 30 s, which is the batch's lifetime. The
client had four reasons to believe in congestion, and each replaced an immediate resend by a delay of 2 s or 4 s that doubled.

The first two guesses came from reading, and neither moved the figure. A log of every omitted batch then showed the cause: the queue of a mute
producer fills, so it answers 429. The client took one such refusal for overload, waited 4, 8 and 16 s, and never held the omission against that producer.

## Changes

`hinterland-scenarios run --validators 10 producers-mute`, one run each on 32 cores with a load average of 76 to 117. Each row includes those above it.

| Change | p99 (ms) | Slowest (ms) |
|---|---|---|
| None | 29,842 | 30,535 |
| Only a fallback block is excused as the end of a stall, not every late block | 14,625 | 30,548 |
| The execution of a resent batch does not suggest that later ones found the block full | 29,919 | 30,587 |
| Overload requires a 429 from every producer that is not avoided | 3,912 | 5,294 |
| A resend goes to a producer with the fewest consecutive omissions | 2,813 | 3,485 |

At a load average of 290 the last two variants both took 14 to 15 s, with gaps of 1.2 s between blocks.

Comparing the counts was wrong under six censoring producers. Their blocks also count against the honest one, so a batch could skip it just before its slot and
wait another 3.5 s. A resend now prefers only a count of zero, and otherwise goes to the next primary.

Believing a 429 from a producer that has recently had a batch executed was rejected by argument: six faulty producers could each pass on
one batch and hold the rest.
