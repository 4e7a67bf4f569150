# One producer filled every honest producer's blocks with unsigned transactions

Found by reading, by a tester (a model), and reproduced in the simulator.

**How it showed.** One faulty producer streamed `RevealReferences` transactions at three times `base_block_size` per slot, each under a new name. Of 24,000 trades offered to an honest producer in 8 s, 9,465 settled.

**Cause.** That action and `ActivateChange` need no signature, so they pass the data path's verification under any name. Only the ledger rejects them, after the selection has spent the block on them. The selection shared a
block by signer and by age, and the sender chooses both. A signed transaction that has executed, wrapped again with another `expiry_slot`, does the same. The flood also counted as backlog, which throttled the honest streams.

**Fix.** Transactions have a budget of their own, a quarter of the size limit, in equal shares per producer. They count toward no signer and no other stream's backlog. Trades that have been ready for 2 s have a guaranteed share
of their stream. The same run settles 22,470 trades, which is all but those in flight, with a p99 of 528 ms.

A batch counts for every producer that has streamed it. The selection keeps one copy, so a share by that copy's stream would let a faulty producer put an honest batch behind its own flood by copying it.

| Option | Verdict |
|---|---|
| Require a known name on an unsigned transaction | Not built. The names of all members are public, and executed transactions remain |
| Only equal shares per stream | Not built. Clients use one producer at ordinary rates, so one flood would halve the capacity. It also overrides the order by readiness, which pacing depends on |
| A debt per stream for the batches that the ledger has rejected | Not built. A member could put an honest stream into debt by rotating its key |
| Transactions inside the size limit | Not built. One transaction can have size 3,000, and the limit falls to 200 |

**Cost.** A full block can exceed the producer's size limit by a quarter of it, and by one transaction per producer. The ledger's limit counts only confirmations, so the block stays valid. The metric of the backlog omits transactions.

**Tests.** `unsigned_transactions_of_one_producer_delay_no_trade`, `transactions_of_one_stream_displace_no_trade…` and `stream_gets_its_share_although…`.
