# Short queues on saturated links

The [stateless window](#a-stateless-window) has replaced the state and the repair delay that the first sections describe.

## Problem

Five [simulated scenarios](../reviews/data-path-findings.md#missed-targets) missed their limits. All figures here are from the simulator. The saturated
scenarios have 16 validators in two regions with 40 Mbit/s each, and each cell is one run unless it lists several. These runs are chaotic: any change moves a
goodput by about 3%, and a peak by 10%.

A window of 128 KiB plus 650 ms of the rate always fills: seven streams queued for 830 ms at 40 Mbit/s, and for over 1 s at 20. The repair delay ended
at 400 ms, so queued chunks were repaired, a slow relay was bypassed and fell further behind, and the transport dropped its frames.

One miss was an error in the test. The flooded stream's 5,100 trades/s are 9.6 Mbit/s, not 10, and it carried all of them. The test now offers 5,400.

## The window

| Variant | Goodput at 40 and 20 Mbit/s | Dropped frames | Small signers' p99 in a Zipf overload |
|---|---|---|---|
| Before, with a varying second relay | 9,700; 4,700, and a term change | 35,827 | 5.0 s |
| The repair delay may reach 1 s, and 100 ms for a block | 12,300; 6,800 | 20,087 | 4.3 s |
| Also a window that shrinks with the mean delay beyond 250 ms (not kept) | 11,500 to 13,400; 4,200 to 6,300 | 2,406 to 2,987 | 3.9 s |
| Instead a fixed window of 12 KiB + 200 ms | 12,900; 6,400 | 1,797 | 3.3 s |
| Also chunk by chunk instead of run by run, growth of the repair delay by half, and blocks up to the quorum position | 12,400; 7,300 | 186 | 2.1 s |
| Also a queue in which a small batch passes large ones | 13,300; 7,100 | 96 | 1.43 s |

A window that follows the delay oscillates, because the delay is a second old. A fixed small one is stable, but with a delay that is no queue it
traps the stream at a low rate. So the small window is a state, with ways out. Each was added after a failure:

- Tied to a producer's own refusals, it left the producers without refusals their full windows, and they kept the queues long: p99 2.1 s.
- Returning to the full window when the rate falls made halved links collapse for 3 s. The window now keeps its size instead.
- Where six producers stream to one alone, repairs cause the delay. The small window, with the faster growth of the repair delay, lowered the trades of
  33 s from 302,000 to 310,000 to between 289,000 and 303,000, over six seeds. Saturation now ends unless the delay falls, and a second answer
  lengthens the repair delay by only an eighth: 308,000 to 310,000, over four.
- A passing delay put the flooded honest stream into the state, and cut it to 8.0 Mbit/s. A stream that is most of the traffic now needs a backlog too.
  Requiring a full window of every stream cost the small signers 0.2 s.

Selecting relays within 100 ms of the fastest concentrated the load on those that had a chunk directly: goodput 11,200 against 13,200 with 400 ms, and
8.1 Mbit/s for the flooded stream against 10.2. The limit is 250 ms, and 1 s on saturated links.

A wrong guess: the small signers' p99 was taken for the links' queue, and stayed at 3 s without one. In self-clocked fair queuing, 40 waiting batches
of equal length have almost the same tag, and a small batch follows all of them.

## Pacing counterparties

Pending confirmations grew by 5% to 11% of the executed ones while every surplus stayed bounded. A client has eight batches under way, the producers
admit and send them in any order, and each gap leaves a batch of the counterparties' confirmations pending.

| Variant | Pending confirmations at 30 and 45 s, in thousands |
|---|---|
| Before: 1/64 of a turn for a signer that is ahead | 131; 140, of 779 executed |
| Such a signer goes last | 103; 125, of 1,109 |
| It is also refused (not kept) | 136; 163 |
| A batch older than the newest streamed one goes at once (not kept) | 119; 161 |
| An old batch may exceed the limit (not kept) | 96; 127 |
| A batch counts more the later it follows the newest streamed one | 78; 86 |
| Chosen: the surplus counts more instead, so that a signer without one never waits | 124; 124, and 112; 122 |

Admitting an overtaken batch to a full queue raised the goodput of seven pairs from 12,500 to 13,500.

A signer that confirmed 500 trades/s with an absent counterparty, during an agent's flood, had a p99 of 4.9 s for its other trades. Trades with a
counterparty that confirms nothing no longer count, and it is 1.2 s. A counterparty that confirms other trades looks like a slow one. Its victims
divide 1/64 of each block, as in [release 0.1.0](counterparty-pacing.md#a-member-that-withholds-its-confirmations).

## Relays that deceive the second relay

The eight faulty relays of a group were neighbours in the rotation. Only a later chunk reveals a loss, so eight lost chunks in a row went unnoticed.

| Variant | p99 (s), by seed |
|---|---|
| Before | 1.25 |
| A random order per stream | 1.19, 1.21, 1.30 |
| Also producers ask the origin first, and the members δ/4 apart | 1.09, 1.10, 1.16 |

## Relays that imitate a queue

A relay that forwards each chunk just after its repair lengthens the repair delay as a queue does. With eight per group and 3,000 trades/s, p99 was up
to 2.7 s before these changes. With the limit of 1 s and the small window it was 18 s and rising. Two rules restore about 2.8 s: the delay exceeds 400 ms only
once more than a third of a group's relays have been late, and links that carry under 8 Mbit/s never count as saturated. With the first alone it was 4.7 s.

## A stateless window

With the state, the tests of halved links and of the Zipf overload passed on about half of the seeds. Now every stream has the window T × the fastest rate, plus a share of one base window A.
Saturated links of capacity C then acknowledge after T + A/C, whatever the number of streams. T is 275 ms and A is 128 KiB. With 300 ms and 192 KiB, small signers had a p99 of up to 1.57 s.

| Variant | Seeds that pass with halved links | Goodput after halving |
|---|---|---|
| The window counts only undelivered chunks, as with TCP's SACK (not kept) | 0 of 3, with term changes | |
| The window starts at the quorum position | 2 of 4 | 5,700 to 6,800 |
| Also a signer's batches go in order of their sequence numbers | 4 of 4 | 6,200 to 6,800 |
| Also repairs use the bulk connection | 4 of 4 | 6,700 to 6,900 |
| The same with the [median rule](repair-delay.md#the-rule) | 8 of 8 | 6,600 to 6,800 |

- Counting undelivered chunks ignores retransmissions, but lets the whole queue gather at one relay, and a block needs that relay's chunks too.
- The wrong guess was that the window made the goodput unsteady. Executed confirmations were steadier than settled trades: batches of one slot overtook each other.
- An answer to a repair waited in the same queue as the chunk. After 400 ms the node fetched whole batches of 108 KB for one missing chunk, up to 950 times in a run. With the bulk connection that fell to none.
  Waiting longer before the payload index, or before a block's repairs, made it worse.
- Doubling the window while the links are not saturated raised the small signers' p99 to 1.6 s. With a hysteresis of 1 s it was 1.42 to 1.54 s, and it was dropped.

One run each of real processes on `ordinary`, with 40 validators and 60,000 trades/s on 32 vCPU, had a p99 of 997 ms with T = 300 ms, and 958 ms with 650.

## Order across producers

In the Zipf overload, half of the pending confirmations were surpluses and half were gaps: a signer's batches wait at seven producers, and their expiry does not order those of one slot.

| Variant | Seeds on which pending confirmations stop growing | Pending at 45 s, in thousands |
|---|---|---|
| The surplus counts more with a later expiry | 4 of 8 | 108 to 126 |
| Also more queue space for a signer that is behind (not kept) | 7 of 7, with a p99 over 1.5 s under the doubled window | 114 to 130 |
| Instead each overtaken batch counts twice, for a signer with a surplus | 6 of 8 | 106 to 131 |
| For every signer, until 4 s after its latest streamed batch | 4 of 8 | 96 to 117 |
| Chosen: until 15 s | 8 of 8 | 70 to 88 |

Those variants gave every simulated client sequence numbers, which hid a regression for the clients of release 0.1.0. Both tests therefore also run with random nonces.

| Variant for batches without sequence numbers | Seeds on which pending confirmations stop growing | Pending at 45 s, in thousands |
|---|---|---|
| Only the surplus counts | 1 of 12 | 149 to 164 |
| The surplus doubles with an expiry four slots later | 4 of 7 | 118 to 132 |
| It doubles with one slot | 0 of 7 | 108 to 117 |
| Each slot adds one batch | 3 of 7 | 80 to 104 |
| Chosen: each slot adds half a batch | 12 of 12 | 62 to 78 |

## What remains

- Links of 10 Mbit/s keep 3,200 to 3,400 trades/s on five of eight seeds. On the other three the term changes, which is not diagnosed.
- Acknowledgements that take over 275 ms without a queue limit all streams together to 128 KiB per excess time.
- Without sequence numbers, the small signers' p99 is 1,504 ms on one of 12 seeds, and halved links miss the limit on shares or steady goodput on four.
- One run each on `ordinary`, on a contended host: 65,000 trades/s with 40 validators had a p99 of 1.94 s, and 130,000 offered to 32 validators settled 54,600/s with three term changes.
  With compressed runs, 65,000 trades/s with 20 validators on 12 cores had a p99 of 1,061 ms in one run.
