# A restore is a signed event

## Problem

A restore of the whole network was invisible. With four validators and all files restored, `status` passed, one trade settled at two prices, and `verify` accepted both receipts.
The protocol tried to infer what had happened: a local timestamp told a restore from a fork, the later slot decided between branches, and operators wrote words into a file.
Six known issues came from that. The newest backup survived only in one start order, a proof of a block that no backup held stalled the chain, and an emptied node could join an abandoned epoch.
The simulator never restored a network, so none of those rules had been searched.

## Decision

A restore starts a new epoch with the same nodes, and a quorum of validators signs its start block. [The protocol](../../docs/internals/protocol.md#restores) has the rules. They reuse what a change of the nodes
already has: the synthetic certificate of a start block, recovery in the new epoch, the spreading of proofs, and the check of a finality proof against the end of its epoch. A block costs nothing more.

Only the chosen options were built. The others were reasoned about, except where a mutation of the model or the simulator is named.

| Question | Chosen | Rejected, and why |
|---|---|---|
| What marks a restore | A second kind of epoch proof | A generation in every vote and header: it changes headers and receipts, and repeats what epochs do |
| Who signs for verifiers | The validators. Operators only approve the plan | The operators: their keys could then void final blocks, and a verifier would need ledger state to know them |
| The stored form | A tag that no epoch number has | An enum tag before every proof: stored files and receipt bundles would need a migration |
| The number of the new epoch | The seconds since genesis | The next number: a second restore from one backup repeats it with the same keys (`count-reported-epochs`). A random number: nobody could tell which of two restores is later |
| The start block | The highest certified view whose state one node can rebuild | The greatest height: a dead branch can be longer (`select-greatest-height`, 7 steps). The highest final block: a lock may be the only trace of a receipt (`unreported-lock`). Blocks pieced together from several nodes: no node could replay them alone, for a case that needs a damaged log |
| How a signer leaves the old epoch | Its safety record moves to the new one, and keeps its lock | A flag: a node already signs nothing below the epoch of its record. A fresh record: a second plan would lack the lock that selected the start block |
| One signature or two | The restore and a commit vote, separately | One vote that encodes the epoch in its round: a start block that changes the nodes needs the vote from one set and the restore from the next |
| A certificate that contradicts a node | The node exits if it is of the node's epoch, and otherwise logs it | Adopting it: retired keys could revert a running chain. Exiting in both cases: they could stop it |
| Statuses for a rolled-back validator | n − f − 1, as for an empty disk | n − f, which would also stop f + 1 rolled-back validators: one restored disk would need a certificate at n ≤ 3, and P5 would promise less |

## What the first design missed

All six were found by reasoning about the types and the code. The model confirms the two that name a mutation.

- **Unfinalized ancestors.** If the start block and its parent were only certified, a sibling of the parent can have become final after the backups. It is below the start height and its slot fits, so its
  receipts verified. The certificate now lists those ancestors. Without them the model fails (`skip-ancestor-ids`), but only with five views and a rollback. The first search had no rollback, and ran out of time.
- **A certified change of the nodes.** It may have been final, so it must be kept, but it has no epoch proof. The plan now yields two proofs. An abandoned epoch can then have the number of a kept one, so a certificate also names the start block of its epoch.
- **An old plan.** After a second rollback, the validators' reports would match the first, approved plan again, and its epoch would run twice. A report therefore has a nonce that no backup holds.
- **A signer that continues.** A validator that votes after its report can finalize a block that the plan lacks (`sign-outdated-plan`, 4 steps).
- **False evidence.** A stored child of the start block fails replay in the new epoch, which would accuse an honest producer. Nodes now drop such blocks.
- **An archive of an abandoned branch.** Its statement of a height would let the other nodes prune blocks that it lacks. Statements now name their epoch.

## What the simulator found

The first 600 schedules with restores had 5 failures. None was in the consensus code, and both causes are limits that operators need to know.

- Two restores within one second got the same epoch. The number is only as good as the clock, so a plan now fails if the clock is behind its start block, or a report is over a year ahead of it. The simulated operators wait until the clock has passed the current epoch.
- Spare validators that were rolled back outside the epoch never recovered, because a node that is no member stores no lock. When a change added three of them to a set of six, the new epoch never started.
  They cannot know that they have not voted in it, so they must be initialized again, and the readiness check of a change refuses them.

The next 10,000 had 5 more. Two lost a certified block after four or five restores in a row: its lock was of an epoch that the node had since abandoned, and was verified only under that node's own epochs.
The other three were errors of the checker. It verified a node's evidence under the wrong branch, and expected the block of an abandoned branch to win a tie in the slot.

After those fixes, 8,000 ordinary schedules passed, and 10,000 with `--restores` had one failure in 12,920 restores. It is a missed slot, 18 s after the restore, and is not fixed (`--restores --seed 20033245`).
A primary that takes 635 ms delivered its block just before the leader would have asked a backup. Two validators could not replay it at once, another was down, and a fallback block took the slot.

## What a tester found

A plan that was installed on one host, and never ran, hid a newer backup from the next plan, because its empty epoch outranked every block. Its commit vote did too, with the highest term there is. Neither says how
new the block is, so such a start block now yields to a block that descends from it or from a later final one.

After a fork from disk images, a restore to the later branch abandoned nothing. The other branch had lower heights and earlier slots, so its blocks passed for ancestors: the plan listed none of them, its nodes exited, and both
receipts of one trade verified. The model and the simulator had no forks within an epoch, and I had assumed that a final block below the start block is always its ancestor.

| Option | Result |
|---|---|
| Reports with block ids at sampled heights | The fork height is only bracketed, so the certificate abandons too much or too little |
| A second round, in which nodes compare ids with the plan | Exact, but every host needs another step, and an offline verifier still needs a short rule |
| Reports with the blocks around each skipped slot (chosen) | Exact in one round, because the images restart at least a slot later. A binary search finds each gap, and a healthy chain has few |

The outline holds finality proofs, and the plan verifies those that it uses. With bare ids, one Byzantine report could have made a quorum void receipts that remain.

## What has no fix

**A quorum of disk images.** After a power loss everywhere, each validator has a disk, a clock and the messages of the others. After a start from images that were taken at that power loss, it has the same three.
A deterministic rule gives the same result for the same inputs, and P5 requires that result to be "resume". So the images resume too, and fork the chain. Only a record outside the image differs between the two cases: a watermark on other storage, or a
member's trust file. A time limit on outages would separate them only by giving up P5. The rule that the branch of the later slot continues therefore stays, for this case and for chains that earlier releases have restored.

**A verifier without the certificate.** An abandoned receipt has the same bytes as if no restore had happened, and so has the genesis file. A verifier with only those two must accept it in both cases or in neither.

**A receipt forged with retired keys.** A quorum of an ended epoch can sign any block below the end of that epoch. A receipt has no path from its block to a later one, and one that was issued earlier cannot have one. So a verifier
that holds no blocks cannot tell the two apart. Nodes can, because they link blocks by their parent ids.
