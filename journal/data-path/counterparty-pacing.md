# Keeping counterparties at the same pace in an overload

**Superseded** by [pacing by matched identities](matching.md). The mempool
and the shares below are those of release 0.1.0. In a fluid model of the streams, equal shares alone settled 29% to 56% of the capacity. The hardware is that of
[the earlier work on overload](overload.md).

## Pending confirmations under overload

Admission gave equal shares, so small participants stayed current while large ones fell behind. With 100,000 two-sided trades/s
offered, late blocks held about 20,000 confirmations and settled 4,000 trades. The others stayed pending. The runs below are single
and last 12 to 18 s. Machines differ: one sustained 100,000 trades/s on tmpfs and the next did not, with nearly the same code.

| Change | Offered | Result |
|---|---|---|
| None | 100,000, on disk | 16,000 and 17,000 settled per second |
| A participant whose pending confirmations have grown yields the mempool, and faster signatures | The same | 37,000 per second, and a trade per two confirmations |
| A replay budget of 400 ms, not 300 | 100,000, on tmpfs | Sustained at p99 2.1 s, against 48,000 per second with 300 ms. With 200,000 agent trades/s, p99 6.0 against 4.2 s |
| The index's and the checkpoint's threads at niceness 8 | 170,000 and 210,000 agent; 100,000 two-sided | p99 2.2 against 4.9 s, and 7.2 against 10.7 s; p50 9.8 against 13.1 s. Niceness 10 is used, as for scans |
| No batch at all for a participant that is far ahead (not kept) | 140,000 | 1.04 million settled against 1.23, with 20% less memory |
| `bench` at niceness −15 (not used for any figure in the manual) | 170,000 agent | p99 2.2 against 4.1 s. Without it the client starves, and some blocks are empty |

Ordering admission by the time of submission was only reasoned about. A small participant's batch spans more time than a block of a
backlog does, so about half of the trades would still be split between blocks.

## Keeping counterparties at the same pace

The rule of the second row above did not bound the pending confirmations. It had two faults. The ledger's counts lag admission by
the four blocks of the mempool. And a participant that was ahead still got one batch per block, which for 100 participants is more than a
block. Selection made it worse: once all batches were older than the cap on age, it gave equal shares again.

Equal shares and throughput conflict here. When all participants exceed their usual load and traffic follows Zipf's law, equal shares
serve the small ones in full, but most of their trades are with large ones and cannot settle. So admission now counts each
participant's [lead](../../docs/internals/data-path.md#flow-control) over its counterparties, and the backlogged participants share one queue in a block.

The first attempt at a measurement pinned a devnet to 3 or 4 cores. Compilers at a load average of 40 to 200 made it useless: one binary
gave 6,400 and 33,400 trades/s. A devnet with `max_block_size` 50,000 has a capacity of 50,000 two-sided trades/s on any machine, and
shows what an overload costs in CPU time. The runs below had 4 validators, 3 producers and a leader on tmpfs, under
`bench --duration-s 20`. The variants ran at the same time, three times, at a load average of 35 to 42. The rate is that of seconds 5 to 20,
and CPU time includes a validator's API thread and its share of fixed costs, which is why it exceeds the figures in [trade-path.md](../ledger/trade-path.md).

| Variant | Offered | Settled per second | A validator's µs per trade | Its memory (MiB) |
|---|---|---|---|---|
| Before | 100,000 | 43,041, 44,143, 44,015 | 5.55, 4.98, 5.41 | 314, 239, 243 |
| [Groups with bitmaps](../ledger/trade-path.md#third-round-pending-confirmations-under-a-backlog) | 100,000 | 44,176, 44,672, 43,343 | 4.07, 3.73, 3.82 | 264, 215, 200 |
| Also leads, one queue, and cheaper lookups | 100,000 | 48,422, 48,186, 48,927 | 3.18, 3.02, 3.07 | 151, 152, 138 |
| The same, below capacity | 45,000 | 45,474, 45,683, 45,453 | 3.20, 3.10, 3.19 | 104, 78, 79 |

Leads and the single queue were measured only together. In a flood of 200,000 agent trades/s on that devnet, 500 two-sided trades/s of the
other participants all settled, at p99 660 ms, against 658 ms before (one run each).

The cost is fairness to a participant that trades with a backlogged one: once 1,000 of its confirmations wait for that counterparty, its
other trades wait too. Counting all trades, not only those with a backlogged party, was only reasoned about: one absent counterparty would
then have shut a participant out during anyone's flood.

With 110 processes on tmpfs and `bench --duration-s 18`, the CPU is the limit. These are single runs in the order given, with up to
two cores of other work. The last column counts the trades in all blocks up to a few seconds after the load ended.

| Variant | Offered | A validator's µs per trade | Terms | Settled (million) |
|---|---|---|---|---|
| After | 90,000 | 4.16 | 11 | 1.16 of 1.62 |
| After | 160,000 | 4.24 | 41 | 1.21 |
| Before | 160,000 | 6.73 | 11 | 0.70 |
| After | 75,000 | 3.21 | 0 | All 1.35, at p50 1.0 s and p99 2.1 s |
| After | 160,000 | 3.55 | 14 | 1.40 |
| Before | 75,000 | 4.82 | 14 | 0.95 of 1.35 |

The overloaded runs lasted about 21 s, so they settled 55,000 to 67,000 trades/s where 75,000 are sustained, against 33,000 before. That is
still more than 10% below the peak. Terms change because the saturated nodes miss their timeouts, and the load generator shares their cores.

On a quiet machine, 85,000 trades/s were sustained at a p99 of 947 ms, and of 140,000 offered about 72,000 settled per second (1.87 million in 26 s), with no change of term. So the
terms are not the cause. The profiles, in percent of all 32 vCPU:

| Offered | Execution | Receiving batches | Protocol | Log, index and journal | API and clients | Idle |
|---|---|---|---|---|---|---|
| 80,000 | 26 | 31 | 6 | 15 | 4 | 17 |
| 140,000 | 54 | 17 | 5 | 13 | 8 | 2 |

Blocks under that overload settle about one trade per two confirmations, as they should, but those are no longer the same trades: execution costs
twice as much per trade, so many confirmations probably still wait for a later block. Its largest named items are lookups among the pending
confirmations. Closing the gap needs both confirmations of a trade in one block, which admission cannot arrange while each party has a backlog of its own.

## A member that withholds its confirmations

A member that floods as an agent is backlogged, so its counterparties' trades with it count towards their leads. If it never confirms
them, a counterparty was left with 1/32 of an equal share: 39 confirmations of a block of 50,000 among 41 participants. A client sends
its trades in order, so the other trades waited too. We first suspected that the member could do this by naming the victim in its own
confirmations. It cannot: those only lower the victim's lead. The victim must itself confirm trades with that member.

The minimum share assumed that every participant is ahead at once. Now the positive leads divide a fraction of each block among them, so
a few victims get much more, and a general overload loses about as much as before.

The devnet had 4 validators, 3 producers, a leader, 40 participants and `max_block_size` 50,000, on tmpfs, on an AMD EPYC with 32 vCPU.
The variants of a comparison ran at the same time. Other work held the load average at 50 to 225, so single figures are noisy.

**Two-sided throughput.** `bench --rate 100000 --duration-s 30 --drain-timeout-s 1` can settle about 1,500,000 trades. The table gives
the change in settled trades against the simultaneous run of the old rule. A run counts as bound by the block size if the old rule settled
over 1,400,000. In the others the CPU was the limit, and it settled 260,000 to 1,356,000.

| Fraction of a block | Bound by the block size (%) | Bound by the CPU (%) |
|---|---|---|
| 1/32, without the minimum share | −1.3, −2.8, −0.8 | −16, −6 |
| 1/64 (chosen) | +0.4, −1.5, −0.1, −0.4, −1.7 | +16, −19, +25, −4, −5, −7, +15, −5 |
| 1/128 | +0.3, −0.7, −0.5 | +15, 0, +3, −15, −1, +3, −21 |

1/32 was slower in all five runs. 1/64 costs about 0.7% and gives a victim twice as much as 1/128. The runs that were bound by the CPU
are too noisy to show a cost of a few percent.

**Victims and small participants.** The flood was `bench --rate 200000 --signing agent --shard 1/2`. For 20 s, each victim confirmed 500
trades/s with the agent, which never followed, and 20 with an honest party. That load came from a temporary program on the Rust client.
The small participants were `bench --rate 500 --shard 0/2`. The figures are p50 / p99 in seconds of the trades between honest parties.

| Load during the flood | Before | 1/64 |
|---|---|---|
| One victim | 3.1 / 10.8, 1.4 / 4.5, 4.4 / 13.7. In a fourth run, 106 of 400 had a result after 25 s | 0.6 / 1.6, 0.7 / 3.3, 0.6 / 1.3 |
| Two victims | 3.2 / 12.2 | 0.5 / 1.4 |
| Ten victims | 3.3 / 12.6 | 3.3 / 10.5 |
| Small participants | 0.6 / 1.9, 0.7 / 2.2, 0.5 / 0.9 | 0.6 / 1.6, 0.7 / 1.6, 0.5 / 1.0 |

Ten victims send three times the 1/64, and are throttled as before. These ways to remove the effect were only reasoned about:

| Option | Why not |
|---|---|
| A flood as an agent does not make a member backlogged | Two members that confirm each other's trades are backlogged too, and look like two large honest parties |
| Leave out each participant's largest lead over one counterparty | Under Zipf's law that is the lead over the largest participant, which the rule exists to limit. It also needs a count per pair |
| Admit a batch without a trade that counts | A client mixes counterparties in a batch, and sends its batches in order |
