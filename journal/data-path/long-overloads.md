# Why a long overload filled the pool

This continues [pacing by matched identities](matching.md). The rules are under [pacing](../../docs/internals/data-path.md#pacing).

## Problem

An overload of 21 s had no `quota_exceeded`. In one of 50 s, 936,540 of 8 million trades were refused, and goodput halved.

A producer now logs its backlog with each final block (`RUST_LOG=info,backlog=debug`). Four validators and seven producers on four cores, offered 90,000 trades/s, showed that the unmatched confirmations
never levelled off. They rose from 52,000 to 144,000 in 34 s, together with the mean batch, which grew from 190 to 990 trades as ever more clients had a backlog. The short overload ended before that.
The simulator with the product's client core showed the same drift, so most trials below ran there. Its replay costs a fixed time per settled trade. Each figure is a single run.

The halving follows from the first refusals: `bench` does not repeat a refused confirmation, so its counterpart stays pending, and the pool never drains again.

## Causes, and what each change gains

| Cause | Change | Pending confirmations before and after |
|---|---|---|
| All seven producers saw the same remainder of a signer's allowance, and each released a batch for it | Only the signer's next batch by sequence number may use it up | 40 members, 90,000/s on a capacity of 30,000: 125,000 and rising, then 64,000 and flat. 500 members, 24,000/s on 8,000: 72,000 and rising, then 38,000 |
| A small member's backlog was cut into batches of 1,000, of which half stays pending | After status 429, a batch holds one block's worth of its member, or an equal share | 2,000 members, 50,000/s on 20,000 for 40 s: 123,000 and rising, then 95,000 and flat |
| The allowance was the same whether or not blocks were full | A third of it while the streams hold two blocks | See the next table |
| Half of a full block went to the smallest signers, ahead of their counterparts in the backlog | At most 25,000 confirmations pass | Not measured alone. It matters only in blocks of over 50,000 |
| A party to half of the trades got at most a quarter of a block | It gets as much as the small signers together | Not measured alone |
| The thresholds counted confirmations, and half of the random ids use two units | The last threshold counts units, and falls as the pool fills | Not measured alone |

The first change also let an eligible batch pass the waiting ones of its signer. These runs offered 40,000 trades/s for 24 s to a capacity of 20,000:

| Congestion from | Allowance | One region: settled, pending | Four regions: settled, pending |
|---|---|---|---|
| One block, and for 1 s more | Whole | 456,000, 65,000 | 455,000, 57,000 |
| Two blocks | Whole | 461,000, 67,000 | 460,000, 50,000 |
| Two blocks | 0.3 | 453,000, 33,000 | 446,000, 25,000 |
| 2.5 blocks | 0.3 | 453,000, 31,000 | 445,000, 20,000 |

The simulator charges nothing for a pending confirmation, and a real validator does. In a profile of one validator, a trade cost 4.9 µs at a steady 60,000/s and 5.3 µs in an overload that settled 69,000/s, with
most trades split over two blocks. The log stores such a trade twice, which added 0.3 µs. The pending set added 0.2 µs, and new pages 0.16. So we took the third row, although it settles 2% less in the simulator. Its immediate end of a congestion was [a mistake](#full-size).

## The size limit

| Problem | Change | Result |
|---|---|---|
| The first block of an overload holds mostly first sides, which are cheap. The estimate overshot, and the next block took seconds | A block raises the estimate only by its settled trades, or doubles it | In the simulator, the first 4 s settled 26,000 trades instead of 1,000, and bystanders had a p99 of 1.1 s instead of 3.6 |
| After two overruns the estimate rose by an eighth per block, although full blocks took half of the budget | It rises by up to half | Not measured alone |
| A pause of 4 s during a replay lowered the limit from 193,000 to 20,000 for the first block of the backlog | A single such replay at most halves it | Not measured alone |
| With four cores per validator and 16 for all other processes, blocks of 650,000 to 760,000 took their producers 485 ms on average, and 8 slots were missed in 12 s | A producer also limits a block by its own last replay | Not measured alone |

## A withdrawal behind its member's own file

With 130,000 withheld confirmations of its own, a member still waited 28 s for a withdrawal on an idle chain. Without congestion, pacing had started from all unmatched confirmations, although a withheld one
says nothing about anyone's pace. It now starts from the surpluses. A withdrawal also passes waiting batches, enters a full queue, and passes the unsigned backlog in the client. The tester's script then measured 0.6 s.

## Full size

These are single runs on a virtual machine with 32 vCPU (AMD EPYC), without link-time optimization and with a few more counters in the log. Unless a row names a benchmark, the command was
`hinterland-scenarios measure --network loopback --validators 4 --archives 2 --pin-validators -- --rate N`. Other changes to the CPU time per trade lie between the builds.

The first build (`e93e294f`, with units) had the whole allowance, and paced from one block of backlog and for 1 s more.

| Load | Settled trades/s | Unmatched confirmations | `quota_exceeded` |
|---|---|---|---|
| 600,000/s for 36 s | 215,000, while the vCPU waited 45 s for the host | 150,000, falling to 80,000 | 0 |
| 250,000/s among 2,000 members for 26 s | 128,000 | 125,000 to 178,000 | 0 |
| 240,000/s, and the quorum pauses for 4 s | 250,000 to 270,000 afterwards, so the p99 stayed at 7 s | 100,000 to 184,000 | 0 |
| A step to 100,000/s among 2,000 members | All. The p99 of the first seconds was 1.9, 1.6, 1.0 and 0.8 s | Under 18,000 | 0 |

The second build (`d27c6434`) ended a congestion as soon as the streams held under two blocks. In the simulator the size limit is steady, so the backlog never fell that low. Real limits varied between 200,000
and 400,000. Batches wait 3 to 4 s in the queues of such an overload, and without congestion they wait at most 3 s, so we infer that each dip released nearly all of them.

| Load | Settled trades/s | Unmatched confirmations | `quota_exceeded` |
|---|---|---|---|
| `one-core-overload` | 247,000, and about 275,000 after the first 2 s | 150,000 to 350,000 | 0 |
| `one-core-paused` | About 255,000 after the pause. The p99 was 4.0 s | 105,000 to 244,000 | 0 |
| `backlog-withheld` | 158,000. The one-sided confirmations were pending within 3.9 s | Up to 764,000 | 1,774,776 |
| 300,000/s among 2,000 members, `--pattern bursts`, 28 s | 64,000 | The table's limit | 1,532,675 |
| The same with `--pattern hub`, 24 s | 73,000, with 11 missed slots | Up to 908,000 | 383,002 |
| `members-burst` | All, at a p99 of 14.8 s. The processes used 31 of 32 cores | Up to 299,000 | 0 |

These runs also show the halving: after the first refusals, the same number of confirmations per block settled 50,000 trades/s instead of 250,000.

A congestion now lasts 2 s after the streams last held one block. Once the surpluses exceed a third of the pool, a batch also follows its counterparties without congestion, and waits longer for a silent one.
We compared that with a build of the second kind alternately on four cores of a busy machine, with `measure --network loopback --validators 1 --producers 3 --leaders 1 --participants 300 --parameter pending_quota=150000
-- --rate 200000 --duration-s 30 --drain-timeout-s 1 --pattern PATTERN`. The two builds also differ in half an hour of other changes.

| Pattern | Figure | Before | After |
|---|---|---|---|
| `hub` | Most unmatched confirmations | 667,000, 864,000, 821,000 | 74,000, 92,000, 96,000 |
| | `quota_exceeded` | 196, 57,297, 383 | 0, 0, 0 |
| | Settled trades/s | 27,000, 23,000, 20,000 | 48,000, 37,000, 54,000 |
| `bursts` | Most unmatched confirmations | 780,000 | The table's limit of 1,000,000 |
| | `quota_exceeded` | 0 | 161,578 |
| | Settled trades/s | 32,000 | 69,000 |

So an overload that consists of bursts still fills the pool. Its surpluses stayed under 100,000, because nearly all of its confirmations look withheld.

## Options that we only reasoned about

| Option | Why not |
|---|---|
| Clients put a trade's submission time into the nonce, and producers serve the oldest first. That would delete the table of identities | Two files that are submitted 3 s apart would go one after the other, and fill the pool. A member whose counterparty withholds would also wait for the whole backlog |
| The builder skips a batch that would get `quota_exceeded` | The batch is then in the streams already, which would fill with such batches. The check would also add a lookup per confirmation to the build |
| A window of unsettled trades in the client | It must cover the latency of over 1 s, which at 400,000 trades/s is more than the pool |
| Producers take turns by time for a signer's allowance | A bystander would wait up to six turns, and the order of the batches would be random |

## What failed

- Without the preference for batches whose counterparts wait, and with a third of the allowance on saturated links too, one of seven streams of unnumbered batches fell to 1,470 of an equal 1,950 trades/s on one seed.
  Both are back as they were.
- With a burst of 5,000 trades between two more of 400 members every 500 ms, on top of a full load, the pending confirmations rose to 146,000 in 60 s, although the limits were set for a pool of 100,000.
  Waiting for silent counterparties once half of the pool was in use held them at 80,000 for 12 s. Then everyone waited for someone, the congestion ended, and they jumped to 188,000. Applying that
  rule without congestion too changed nothing. Both were dropped.
- A collapse with four-core validators looked like a stuck mode of pacing, because no thread was saturated. The 16 cores of all other processes were, at 15.2.

## What remains

- Batches without sequence numbers still race for the allowance. In the simulator's Zipf overload they reached 64,000 pending confirmations after 45 s, still rising, against a flat 40,000.
- Producers count only the last 120 blocks. Older pending confirmations can fill the pool without their knowledge.
- A burst between two members that have not traded lately looks withheld until half of the pool is in use. Even then each member without unmatched confirmations may send one batch, which
  is full if its client has not been refused yet. Bursts of hundreds of different members during an overload therefore still fill the pool, also because a member between two bursts counts as silent.
  A producer could tell a counterparty with a backlog from one that withholds if clients reported the age of their oldest unsent trade.
