# Where P5 and P6 still fail

Found by reading, by a model, and reproduced in the simulator. [Promises](../../docs/internals/time-bounds.md) has the figures and the tests, which are expected to fail.
None of these cases affects safety. Unless an attempt is named, the entry is an argument and no fix was built.

**Cost.** None of its own: these cases are open, and the linked entries have the costs of the partial fixes.

## No protocol of this design can meet the bound

- **A slow network or too little processor time.** A block needs three message delays and a replay by a quorum, however long those take. What can be avoided is a wait afterwards:
  `every_trade_settles_once_a_shortage_of_processor_time_ends` requires a block within 5 s, and every result.
  With 20 real nodes and the client on two cores of a busy host, `load-step` left 70% of its trades without a result at its deadline, while the chain was still settling the backlog. With
  `bench --rate 30000 --duration-s 18 --drain-timeout-s 400` on the same cores, all 540,000 settled, the last after 69 s, and the longest gap was 4.2 s. Each was one run.
  Sibling blocks still repeat the [merge of the pending index](../protocol/late-blocks.md#with-the-cpu-as-the-limit).
- **One batch of a member that takes a quorum over 2.1 s.** A validator that waited for it would also wait for a faulty producer's block, beyond 5 s. [It expires, and the other trades settle](../protocol/measured-timeouts.md).
- **A large `network_delay_ms`.** It declares that an honest leader may be silent for that long. Shorter timeouts would replace every leader on the network for which the value is meant.
- **Clocks that are set back.** Timestamps decide gate closures, so they must rise and must not be in the future. Empty blocks ahead of the clocks would meet the 5 s, and make trades wait even longer.
- **One slow standby at long delays.** Each block needs its parent's certificate, which takes that standby 450 ms and a round trip. Beyond 500 ms it must skip slots. Its first block takes 450 ms and two such
  certificates, which exceeds the stall timeout. [It now keeps its term](leaders-time-out-in-turn.md#each-of-their-terms-still-took-a-round-trip) afterwards, and at 50 ms skips 3 of every 29 slots.

## A fix needs another agreement protocol

- **More than seven producers.** Agreement that tolerates all but one of P standbys takes P steps.
- **A slow collector under attack, after a partition.** Two certificates of 450 ms each come on top of the sum. [A longer attempt](attempt-expires-during-replay.md) brought the gap under 5 s only on a timely network.
- **False `Resume` messages.** An honest standby needs a skip for each validator that returns. A lower limit would shorten this attack, which needs a network outside the fault model, and let a faulty validator
  break the 5 s inside it.
- **Leaders that omit the honest producer.** Validators cannot verify a complaint, so each faulty standby gets 7 s, in which every producer has had two slots. With less, a faulty producer could end honest terms.

## Could be improved

- **A backlog with six Byzantine producers.** The random seed that showed it belongs to an old commit. In a scripted version, 47 of 48 seeds settled 16,000 trades within 30 s, and the other had 900 left.
  We suspected that clients try the faulty producers in turn. Sending only to the honest one refuted that: four seeds took 28 to 32 s, against 22 to 39 s. In both, about a third of the blocks are empty, several slots
  are skipped after each pair of those, and the others shrink to one batch. We then suspected the Byzantine standbys, but the trace has no change of term.
  An equivocating primary split off one or two of five needed votes, and the leader [waited for more](fallback-replaces-backup.md#with-byzantine-producers) until the fallback block was due. With that commit's fixes, six seeds take
  13 to 20 s with 1 to 4 fallback blocks, instead of 15 to 37 s with 5 to 19. `backlog_settles_with_six_byzantine_producers…` limits their number.
  The rest is no stall. A validator replays both blocks of an equivocating primary, and fetches a withheld block before it replays it, so a block of 360 ms takes about 600 ms. Its estimate of its capacity also
  overshoots once, after a block of first confirmations, which settle nothing. Replaying rival blocks in parallel would let producers multiply a validator's work.
- **The same under Byzantine standbys.** Seed 14046959 has six Byzantine producers, one of 344 ms, and 30,000 trades, which have all settled 42 s after the last disruption. Replay is not the limit: the blocks of the last 15 s
  are almost empty. Complaints start the terms of Byzantine standbys, and two stalls of 3.5 s follow. Batches expire meanwhile, and clients then offer each new one to the faulty producers in turn, for 2 s each.
  Sending every batch to all producers would multiply the load. The seed depends on the exact trace, so the expected failure is scripted: `backlog_settles_within_5_s_although_six_producers_drop…` takes 14 s.

## Fixed since

Seven producers of 450 ms were listed above as a case that no protocol of this design can meet, because each block needs its parent. It needs only the parent's draft.
The fault `slow` does not delay drafts. If they are late or lost, that case and six producers of 630 ms fail as before, which the two tests that end in `without_drafts` show.
That case, and a mute primary under a leader that is catching up, are [fixed](../protocol/slow-rotation.md).
