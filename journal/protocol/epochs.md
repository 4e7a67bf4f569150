# Changing the set of nodes

## Problem

Operators must add, remove and rekey nodes under load with no restart. Two failures are known from other systems: forks that
activate different sets and both finalize, and a joining key without a proof of possession. The code also assumed one set
everywhere: `Chain` held the genesis nodes, a node's name was its offset in a list, and the peers were fixed at start.

## The rule, checked on the model

The block that applies a change is the last of its epoch, and the next set starts only from that block's finality proof.
`hinterland-spec --epochs --byzantine 1 --rounds 3 --max-height 3` finds no violation in 2,933,937 states. Both tempting
shortcuts fork with no more than f faulty validators:

| Shortcut | `--mutation` | Shortest counterexample |
|---|---|---|
| The old set keeps extending the chain while the change becomes final | `skip-epoch-end-check` | 5 certificates |
| The new set starts once the block is certified | `activate-on-certificate` | 4 certificates |

## Decisions

Only the chosen options were built. The rejected ones were reasoned about, not measured.

| Question | Chosen | Rejected, and why |
|---|---|---|
| What the header commits to | The digest of the change. With the previous set it determines the next | The whole set: with 1,000 validators it exceeds the limits of a batch and of a control message, and every receipt would carry a copy per epoch |
| How verifiers learn epochs | A `Chain` is immutable for one epoch, and its clones share an append-only list of verified epochs | Passing a new `Chain` to the ledger, the store, the API and the client: each must verify old blocks too. Epoch proofs inside every finality proof: each stored block would repeat them |
| What restarts | Certificates, recovery, the validator and the leader. The block tree, running tasks and the mempool continue | A new state machine: it would lose accepted batches, and receive reports of tasks that it did not start |
| Names | A node keeps its index, bitmaps have gaps, and schedules use offsets | Renumbering: logs, configurations and evidence would change meaning |
| A node that knows no current key | An unauthenticated request for an epoch proof on the peer port | Accepting old and new keys for a while: a node that sleeps past that window is locked out, and a stolen key stays useful |
| When old keys are erased | After the proof is durable | At once: a power loss of all hosts could leave the old epoch with no keys and no proof |

## Wrong guesses

- A finality proof was first allowed to cross an epoch, since a later certificate proves its ancestors. But a node that caught
  up would then store the last block of an epoch without that epoch's certificate, and its export could not be audited. Now
  every header of a proof has the epoch of its certificate.
- Producers first refused batches during the recovery of a new epoch. They now accept them if they have finalized its start.
- The first run on real processes reported 29 of 31 blocks as built by a backup. The load generator and the API ranked producers
  by the genesis schedule.

## Measurements

One run each, on a shared AMD EPYC with 32 vCPU under a load average above 70, with the optimized development build and a devnet
of 10 validators, 3 producers and 2 leaders. The second run adds, then rekeys, then removes one node of each role with
`devnet change`, including the current leader.

| `hinterland bench --rate 3000` | Settled | p50 | p99 | Missed slots | Longest gap |
|---|---|---|---|---|---|
| 10 s, no change | 30,000 of 30,000 | 310 ms | 568 ms | 0 | 520 ms |
| 12 s, three changes | 36,000 of 36,000 | 313 ms | 562 ms | 0 | 547 ms |

A validator that stayed was active again 89, 96 and 109 ms after it entered each epoch, which fits between two slots. A change
on a larger cluster, and the cost of the epoch lookups at peak throughput, have not been measured.

## A transaction right after a change

`validator-replaced` ended with an error in one run with 100 validators. A payment followed the change of nodes within a slot, so its client read the
directory of the last block of epoch 0 and got a result from epoch 1. Reads fetched epoch proofs in that case, and the submission did not: the payment
executed, and its submitter was told for 10 s that the result was unknown. Both now share one loop. The first regression test passed on the old
code, probably because validators that were still entering the epoch refused the read, which also makes a client fetch the proofs.
