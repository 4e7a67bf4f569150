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

Two commands that overlap before either has executed, as during an outage of over 30 s, still have no defined order.

## A wrong label

`submit --replace` printed `superseded` for every row whose member had other terms pending at the end. In the hold after an outage, those can be the old terms,
whose gate has closed. The library knew the difference, but checked a `mismatch` only if the block had another process's batch. It now checks each `mismatch` of a
replacement, and the command relabels only the rows that were pending.

## A plain confirmation has no order

With the final design, a `submit --replace` that waits for quota still replaces the terms that a later plain `submit` has made pending, as a tester (a model) showed. The first design did not.
It is a known issue. Both commands run at that time, each answer was true, and a delayed batch of the first has the same effect without any quota. To order a confirmation, the ledger
would have to store its `expiry_slot` on the path of every trade, and the retries of confirmations would need the intent `repeat` too.
