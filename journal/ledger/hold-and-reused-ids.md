# A hold only delays a reused id

## Problem

The [hold](expiry-hold.md) after an outage retains results for 10 s beyond their time. The next trade under such an id got `conflict`, whose tombstone
then refused it for good. A pending confirmation that the hold kept had the same effect through `mismatch` and its late expiry. Clients that retry through an outage all arrive in those 10 s.

## Options

| Option | Verdict |
|---|---|
| `conflict` without a tombstone if only the hold retains the result | The first plan, and impossible. A node that applies a write set reads no index, so it cannot tell that `conflict` from any other, and would compute another root |
| No active tombstones during a hold | Real conflicts lose their protection just when old files are sent again |
| Settle the next trade during the hold | If it stays pending and an extension reopens the old gate, an agent can settle the old trade a second time |
| A new outcome | A released client could not read its feed past that block |
| `suspended` | Chosen. The outcome itself tells the follower, and clients already treat it as a refusal that may pass. Its name is imprecise, so the command's hint names this cause |

`suspended` leaves a provisional tombstone, which is safer than none. It refuses nothing, and becomes active only if other terms settle under the id first, or the same terms get `conflict`.
The first version missed that second case, because a provisional tombstone had never stood beside a retained result. A tester (a model) found it: an extension reopened the old gate, the row got `conflict`, and it settled an hour later.

A pending confirmation is in the state, so that case keeps `mismatch`. It leaves no tombstone if the identity would be free had the confirmation expired on time.
Terms that would have got `conflict` without the hold are superseded as before.

## Limit

If terms that left no tombstone are then corrected to an earlier delivery, the ledger accepts the old terms once the id is free again. So it does if an extension revives
the old result after terms got `suspended`. Without `--allow-id-reuse`, `submit` refuses such a row, because it looks up the earlier results of each id.
