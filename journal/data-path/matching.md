# Pacing and selection by matched identities

This replaces the [surpluses that only ordered a producer's queue](counterparty-pacing.md). The rules are under [pacing](../../docs/internals/data-path.md#pacing).

## Problem

Offered five times its capacity, the chain settled a fifth of that capacity, and trades that both parties had confirmed got `quota_exceeded`. A profile showed three steps:

1. A signer that was ahead only went last. The largest signer was refused first and backed off, so the others were alone in most queues and went anyway.
2. Their confirmations became pending until the pool was full. Each refusal left a tombstone.
3. Every later confirmation searched the trie of tombstones up to five times, which was 56% of the replay.

## Options

| Option | Verdict |
|---|---|
| A Bloom filter before the trie of corrections | Kept. It ends step 3, also for the tombstones of ordinary corrections, and changes no root |
| A bound of 4,000 on a signer's net surplus, and of 250,000 on the streams' backlog | Not built here. An earlier trial settled 228,000 to 269,000 trades/s with it. The backlog includes the unfinalized blocks, so the bound itself allows little more than that rate. A net surplus also hides gaps, and takes a counterparty that withholds for a slow one |
| Forget an unmatched confirmation after a few seconds | Only reasoned about. Each signer then gains its whole allowance per period, and the pool still fills |
| Sample one identity in eight | Only reasoned about. Most of 2,000 members have an allowance of 32 |
| Track every unmatched identity at each producer | Chosen. It needs two hash table operations per confirmation, and only producers pay them |

Exact identities tell the age of a batch without any clock or nonce: the older it is, the more of its counterparts are already in the streams. That also orders the batches that
wait at different producers, for which sequence numbers were needed before.

## Why each rule exists

| Rule | Without it |
|---|---|
| A pair counts up to 32 per recent match | A counterparty that never confirms looks like a slow one. With the rule, a signer's p99 was the same to 10 ms whether its withholding counterparty was the most backlogged member or idle: 1.52, 1.45 and 2.14 s at 200, 350 and 500 withheld trades/s. The last rate exceeds an equal share |
| Recent matches decay per block, not per second | After a stall every pair would seem to withhold |
| Silent counterparties hold nothing back | Two signers with full batches for each other would both wait |
| The 4 s start at the signer's latest match | Counted from admission, every batch of a long overload is overdue. 51,000 to 61,000 confirmations were then pending after 20 s in the simulator, against 46,000 to 50,000 |
| No pacing below a quota of 10,000 | With a quota of 100, each round of retries waited 1.5 s, and 242 of 1,500 trades missed the test's timeout |
| A batch with waiting counterparts passes others, and gets more queue space | Unnumbered batches left one of seven streams with 1,100 to 1,260 trades/s of an equal 1,900. Passing alone still failed one of five seeds, and both together passed nine of nine |
| Backlog space is reserved for matching batches | See below |

## Small signers starved the large ones

With 2,000 members, the first version settled 6,000 trades/s on quarter-core validators while 295,000 confirmations were unmatched. Each small signer could add one batch of any size to a full
backlog, which so stayed at four times its limit. The large signers never got space, counted as silent, and therefore held nobody back. With 1,000 members and 50,000 trades/s offered, one run each gave
17,700 trades/s before the reserve and 26,400 with it. The reserve was then lowered from twice the limit to 1.5 times, because batches waited 3 s in the streams.

## Measurements

The simulator's tests are `data_path::backlogs`. Its replay costs time per settled trade, so it shows the pending confirmations and not their cost. An agent settles 8,000 trades/s there. These runs of 20 s
compare the old surpluses with the first version of pacing, at a `pending_quota` of 100,000.

| Offered | Confirmations without a result, before | After |
|---|---|---|
| 20,000/s among 40 members | 115,000, rising | 33,000 |
| 50,000/s | 326,000, rising | 50,000 |
| 30,000/s, one party to 60% | 204,000, rising | 38,000 |
| 20,000/s among 500 members | 150,000, rising | 45,000 |

On six cores of a busy 32-vCPU machine, four validators shared one core, with three producers, 40 members and `bench --rate 150000 --duration-s 14`. The filter alone settled 34,700 trades/s with
1,236 `quota_exceeded`. With pacing it was 45,100, 55,900 and 46,500, with none.

Selection by readiness was measured once, with two cores for the validators. It lowered the replay thread's time from 1.17 to 0.70 times that of the protocol and verification threads. Page faults
disturbed the first of those runs, so its goodput of 48,800 against 83,000 trades/s overstates the gain. The turns of the streams in a large block were not measured alone.

With all changes, two producers and the validators on one core, 40,000 trades/s all settled at a p99 of 1.65 s. Offered 55,000 and 200,000, the chain settled 39,900 and 40,500 per second.
At 30,000 trades/s, two validators were paused for 4 s. The backlog then drained at 47,000 trades/s, and the p99 was under 1.5 s for the trades from 8 s after the pause. These are single runs.

### Full size

These are single runs of `41dd59f9` on a new virtual machine with 32 vCPU (AMD EPYC), in this order, with random ids. The command was `hinterland-scenarios measure --network loopback --validators 4 --archives 2
--pin-validators -- --rate N`, for 18 or 20 s. The rate is all settled trades over the load and its drain timeout. No run had a `quota_exceeded`.

| Offered | Result | Cores per validator | Time that the vCPU waited for the host |
|---|---|---|---|
| 1,000,000/s | 126,000/s | 0.85 | 8 s |
| 300,000/s | 174,000/s | 0.85 | 13 s |
| 1,000,000/s | 79,000/s | 0.42 | 81 s |
| 100,000/s among 2,000 members | All settled. The p99 was 5.1 s, and 0.8 s in the last three seconds | 0.92 | 41 s |
| 60,000/s with 100 validators on `ordinary` | 32% had no result after 5 s, and 8 slots were missed. All processes used 27 cores | 0.22 | 1 s |
| 220,000/s | All settled, at a p99 of 1.14 s | 0.90 | 1 s |

So goodput in an overload was 56% to 79% of what the last run sustained, apart from the disturbed run, where the aim is 90%. The cause is not measured. The earlier runs touched new memory, which is slow on these machines, and
`bench` holds 17 million unsent trades at the highest rate. The backlog could also reach 1.5 million confirmations, more than the store holds, so the reserve has since been capped. The run on `ordinary` was 6 s behind from its
first second, with links at a quarter of their rate, so it was probably short of CPU.

## Wrong guesses

- Pending confirmations were expected to need a new structure. `cargo run --release -p hinterland-ledger --example replay /100/100000` shows 2.64 µs per trade with delayed counterparts and 2.31 without.
  Ranks by population count in a group's bitmap, and an early end of the search for its earliest delivery, gave 2.41 and 2.40 against 2.34 and 2.60. They were dropped.
- Selection by readiness seemed to double the p99 of uninvolved members in the simulator. All of that was in the first 4 s, when a block that settled almost nothing had inflated the size limit.

## What remains

- The limits are estimates at the streams. No producer checks a block against the ledger's quota, so a member that fills the pool with one-sided confirmations can still cause `quota_exceeded` for others.
- A batch is the unit. Once a small member's backlog fills whole batches, each spans much more time than a block, and about half of it is pending on one side or the other. In a long overload that approaches
  250 to 500 confirmations per member, which for 2,000 members is the whole pool.
- A burst between two members that have not traded lately looks withheld while one of them is behind. In the simulator, 5,000 such trades every 500 ms on top of a full load took the pending
  confirmations to 110,000 in 40 s, still rising. Ignoring silence in that state gave 93,000, and was dropped.
- A counterparty that confirms slowly and steadily paces all trades of a signer during a congestion, because a batch mixes counterparties.

## A withdrawal waited 28 s on an idle chain

A tester (a model) left 130,000 confirmations of one member unmatched, which turns pacing on without congestion. Another member's file then followed a counterparty that confirmed
200 trades/s, because every match renewed the wait of 4 s, and its withdrawal waited behind the file. Without congestion the 4 s now count from the batch's admission, except for a signer that is itself that far ahead.
