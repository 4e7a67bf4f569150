# The consensus protocol

## Problem

A block is sealed every 500 ms, so the p99 wait for a slot is 495 ms. Everything after sealing must fit into tens of
milliseconds at 100 validators, stay linear at 1,000, and survive leaders and producers that are all faulty but one.

## Options

Only the chosen protocol was built. The others were ruled out by counting rounds and signatures.

| Option | From sealing to finality | Verdict |
|---|---|---|
| One certificate per slot, as in chained HotStuff with a view per block | Two or three slots | p99 of 1.5 s or more |
| Three-phase HotStuff with immediate rounds | Three rounds | A round costs about 16 ms on one machine and 80 ms across regions |
| Two phases with a timeout certificate that lists every signer's highest QC (Jolteon) | Two rounds | That certificate does not aggregate into one signature, and every validator verifies it |
| **Two phases with a lock, and a wait of 2δ after a term change (HotStuff-2)** | Two rounds | Chosen. The wait happens only if a validator really has a higher lock |
| All-to-all votes, as in PBFT | Two message delays fewer | n² messages: a million per round at 1,000 validators |

Of the papers, only the [abstract of HotStuff-2](https://eprint.iacr.org/2023/397) and its authors'
[summary](https://decentralizedthoughts.github.io/2023-04-01-hotstuff-2/) were at hand, in excerpts. The rules were therefore
checked on the model in `spec/` and not against a published proof.

## Departures from the first design

These were decided by reasoning, before any measurement.

| First design | Built | Why |
|---|---|---|
| A primary seals by itself on the previous slot's block, and rebuilds if the leader picks another parent | It builds only on the leader's request, sent a slot ahead | No sibling races and no rebuild logic. The request travels while validators vote. The price: if every producer takes 450 ms, a slot has only 50 ms for the replay and one round trip |
| A recovering validator dials 66 others for signed statuses | Leaders aggregate the statuses | A whole-cluster restart at 1,000 validators would open 500,000 connections and verify 666,000 signatures |
| A restarted leader gives up its term | Its first round is the time since genesis | No durable state, and no fsync before a term's first proposal. [Simulation](../reviews/simulation-findings.md) then found the case of a clock that goes back |
| Validators forward producers' data and time its omission | A producer complains, with backoff | No second path for data |
| Only a final block of a recent slot resets the timers | Any new final block does | f + 1 honest validators voted for the latest block, so old proofs cannot keep them from timing out |
| The next standby is always the first | The first standby changes with each rotation ([later](../reviews/protocol-review.md), every standby does) | A faulty standby could hand back to a faulty leader for ever |

[Three delays](three-delays.md) and [attempts](attempts.md) later replaced the rounds and the timers, and kept the safety rules. [The first baseline](../measurements/baseline-first.md) has the first measurements.
