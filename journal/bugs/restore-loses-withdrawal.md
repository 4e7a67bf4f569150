# The gateway's withdrawal kept the terms of a refused replacement

A tester (a model) found it. A restore removed the zone of a replacement. The reopened withdrawal had those terms and got `invalid`, and the first terms settled. A mistyped `PUT` that was still open did the same with `outside_window`.

**Cause.** A withdrawal looked the pending terms up only after `mismatch`, and only while an earlier submission was open.

**Fix.** It also looks them up after `invalid` and `outside_window`. Whether it may do so follows from the trade's history in the outbox, so a restart does not change it, and the file needs no new column.
`DELETE` prefers open terms that are valid and have no past delivery, because the refusal of a past delivery waits for a search of the blocks. If it has no others, it looks the pending terms up first.

**Wrong guesses.** We let that first lookup count as the one after the refusal. The model showed that an earlier confirmation can execute in between.
We also missed the reopened withdrawal of terms that only another process had sent, until we wrote the check of a recovery.

**Cost.** A withdrawal that is refused in that way takes one more lookup and one more block.

**Test.** `a_withdrawal_finds_the_pending_terms_behind_an_unsent_replacement`, and the sequential model with the mutations `gateway-withdrawal-stops-at-mistyped-terms`, `gateway-withdrawal-trusts-early-lookup` and `gateway-reopened-withdrawal-names-its-terms`.
