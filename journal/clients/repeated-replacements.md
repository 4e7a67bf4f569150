# Sending a replacement again

## Problem

The ledger orders the replacements of one pending confirmation by their `expiry_slot`. A client that signs a replacement again gives it a greater one,
so the repetition outranks every correction that was made in between.

A tester (a model) showed it on real processes, in two of two runs. A `submit --replace` had a row at 50.00 that waited for quota. A second command made
the row pending at 60.00 and exited. The first command then retried, the trade settled at 50.00, and neither command said so.

Reading the code showed a second trigger that needs no quota. If the later correction and the replacement execute in one block, in that order, the client
cannot tell whose `mismatch` it sees. It repeats the replacement once, which undid the correction.

## Options

| Option | Result |
|---|---|
| Retry with the intent `confirm` | Our first guess. A `confirm` does not pass the tombstone of a reused id, so that row would get `conflict`. It also records no `replacement_expiry`, so an older replacement that is still on its way would win |
| Keep the first `expiry_slot` | Exact, but the batch cannot execute after 30 s. A large file that exceeds the quota waits longer |
| Read the pending terms before each retry | Leaves a window of a block or two, and costs f + 1 reads per row |
| A fourth intent that never replaces pending terms (`4cf9d0b4`) | We built this first, and it was wrong. We had argued that `quota_exceeded` proves that nothing was pending, so that any terms at the retry are later. A tester (a model) showed otherwise in two of six runs: the *earlier* command waits for quota too, its retry wins, and the correction is reported as `superseded` while the old terms stay |
| **A fourth intent, `repeat`, that names the first batch's `expiry_slot`** | The repetition has exactly the place of the original, as if that batch had been delayed. We had rejected it because retries can share a batch only if they were first signed in one slot. That costs little, since they wait in their order |

`repeat` costs nine suffix bytes and one entry of the `Rules` table.

Two commands that overlapped before either had executed, as during an outage of over 30 s, still had no defined order.

## A wrong label

`submit --replace` printed `superseded` for every row whose member had other terms pending at the end. In the hold after an outage, those can be the old terms,
whose gate has closed. The library knew the difference, but checked a `mismatch` only if the block had another process's batch. It now checks each `mismatch` of a
replacement, and the command relabels only the rows that were pending.

## A plain confirmation had no order

With that design, a `submit --replace` that waited for quota still replaced the terms that a later plain `submit` had made pending, as a tester (a model) showed. A gateway that restarted before
its answer could replace any later terms, because its outbox knew no expiry. We first left both as known issues, since we thought that the ledger would have to store an `expiry_slot` on the path of every trade.
That was wrong: a pending group already holds its batch, and a compacted copy keeps the expiry.

| Option | Result |
|---|---|
| Record a confirmation's expiry only if its identity has a tombstone | Free for ordinary trades, but wrong beyond the member's share of tombstones, which is 500 with 2,000 members. A gateway's unsent replacement leaves no tombstone |
| Order a confirmation by the slot that executed it | A delayed confirmation would outrank its own correction |
| Record the order of each retried confirmation in the corrections trie | A trie write per trade in an overload, which is the cost that once made a backlog feed itself |
| Let every `replace` yield to a confirmation with a greater expiry | Breaks a program that confirms with a lifetime of 60 s and corrects with a shorter one |
| **Read the order from the pending group, and only for a repetition** | Ordinary trades store and read nothing more. Confirmations need a repeating intent too, or the retry of the old terms would outrank the retry of their correction |

The intents are now `repeat_replace` and `repeat_confirm`. The client core uses them for every batch after a submission's first, whatever the cause, which deleted the list of causes. That also
orders two commands whose batches expire in an outage. Retries wait in a queue that is sorted by intent, because matches arrive in any order and would otherwise each need a batch.

The gateway sends every submission as a repetition of a batch that was signed at its acceptance. Doing so only after a restart fails: the confirmation that a replacement waits for can be signed after the replacement was accepted, and would outrank it.

## Four holes in that design

A tester (a model) settled the wrong price in four ways within ten minutes, each in two of two runs. Every one was a case in which the first expiry did not mean what we had assumed.

| Find | Cause | Fix |
|---|---|---|
| A plain rerun of the old file made a delayed correction `superseded` | Confirming the pending terms moved them to the new batch's group. We had seen this and judged it acceptable, but rerunning a file is how members poll | The terms stay in their first group. That also deleted a special case for an older repetition |
| One gateway accepted two replacements in a slot and was killed. The first one's delayed batch overwrote the second | A tie goes to whichever executes last | The outbox stores the first expiry, and raises it above that of every batch that may have been sent. Raising it for every request would let a burst of requests run ahead of the clock |
| A gateway whose clock was 120 s ahead undid a later correction at its restart | We took the later of the system's and the chain's time, and had also dropped the rule that a submission which has been pending replaces nothing | It uses the chain's time alone, and the rule is back |
| A `submit` that started in a stall lost to an earlier replacement | Its first block preceded the stall, and only replacements waited for a second | Nothing is signed on a first block that the system clock shows to be old. A client with a fast clock waits for one block at its start |

## What remains

The order is as exact as each process's estimate of the chain's time, which lags by up to a block and the time to finality, or by 2.5 s at the start of a stall. Two first attempts that are both in flight have no order either:
neither command has an answer then, and a first `replace` wins whichever executes first. Where we had a choice, an error makes a correction `superseded`, which its sender sees, and does not overwrite terms silently.

A restore is the exception to the rule that an old file cannot undo a correction, because it abandons the tombstones too. The same tester followed the members' guide and settled a withdrawn trade.
The guide now corrects the files first. The gateway repeats a withdrawal that it has only observed, since it would otherwise confirm those terms again without any action of the member.

A key rotation is the other exception. The tester had a command replace a gateway's pending terms, and after a rotation the gateway confirmed its own terms again. We kept that: the ledger cannot tell
the member's replacement from a thief's, and after a theft the gateway's terms are the ones to restore. The guide has the member repeat its other corrections first.
