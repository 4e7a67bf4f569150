# A repaired producer's old fallback block

Two accepted blocks disqualify a producer in an attempt. In five of the first 2,000 schedules every producer had signed a bad fallback block, and one was then repaired.
Its old block disqualified it in every later attempt. Forgetting invalid blocks between attempts fixed those, but not a faulty node that keeps sending the old block.

| Option | Outcome |
|---|---|
| Do not count blocks that are known to be invalid | Rejected: with a limit of two per producer, validators hold different pairs, and choose differently |
| Replay a block before accepting it | Rejected: a step has 10 ms of slack, and 40 faulty senders can each queue a replay |
| Choose a producer with two blocks if there is no other | Rejected: it does not agree under attack |
| Accept a block only if its producer's standby has endorsed it for this attempt | Chosen |

An endorsement names the term, so an old one is useless. The honest standby endorses its block on entering, and it reaches every validator within the first step.

Validators then enter without any accepted block, and would each vote in round 1 for the first to arrive. Round 1 needs no agreement, so there they vote for the first valid
block that a producer has sent them directly, as before. Nine mute leaders still cost 1.82 s. The code that kept, replaced and forgot blocks between attempts is gone.

The fault modes `invalid` and `equivocate` altered only the direct message, so their standbys now offered the valid block. They alter the item too.
