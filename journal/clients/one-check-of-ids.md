# One check of reused ids

## Problem

`submit` looked up its whole file before it sent a row, the gateway had a loop of its own, and the libraries and the operators' bookings had [no](../bugs/libraries-settled-an-old-row.md) [check](../bugs/booking-reused-an-old-id.md).
A lookup succeeded or failed as a whole, so [one undecidable id stopped all others](../bugs/reused-id-stalled-the-gateway.md).

## Decision

`Screener` has three stages. The first asks two nodes and fetches no proof, so it releases the ids without a result in their order. The second proves the others, and the third retries once a second.
The client's driver and the gateway each run one, and `submit` uses the driver's. A booking runs the same lookup once.

| Question | Chosen | Rejected |
|---|---|---|
| Where a trade waits in a library | In the tracker, so a correction can stop it | In a queue before the tracker, which would repeat the rules of order |
| When the lookup starts | 1 ms after the call, during the wait for the flush, and at most every 10 ms | At the flush, which would miss the slot by a round trip |
| The opt-out | `allow_id_reuse`, per client, file or gateway request | A flag per library call, which no use needs yet |
| A revoked agent, which may not look up | `Resolution::Unauthorised`, unsent. `result()` therefore returns an `Option` | Sending it for the ledger's refusal: it would settle unchecked after a new authorisation |
| A correction of terms that the client knows to be pending | No lookup | A lookup, behind which a withdrawal would wait while the archives are down |

**A wrong guess.** The first version released each request's verdicts at once. Requests start at 100 ids, so a call with 200 trades became two batches, which a block reordered. Verdicts now wait until a batch's worth, or the whole queue, is decided.

## Cost

Intel Xeon, with four validators, two producers, two archives and the client on three cores, at a load average of 40 to 95 on the machine. Runs alternate, and each cell lists all three. Ids are new UUIDs, or those of `bench`.

| Interface | Without the check | With it |
|---|---|---|
| Rust: `bench --rate 3000 --duration-s 6`, 40 clients, p50 | 299, 306, 304 ms | 322, 325, 342 ms |
| p99 | 549, 540, 546 ms | 568, 574, 588 ms |
| CPU time of all clients | 0.9, 0.8, 0.8 s | 3.9, 3.7, 4.4 s |
| CPU time of one archive | 0.3, 0.3, 0.3 s | 2.6, 2.6, 2.9 s |
| `submit` of 100,000 rows | 2.2, 2.3, 1.9 s | 2.1, 2.0, 1.9 s |
| Python: `submit` of 50,000 trades | 1.0, 1.4, 1.0 s | 1.4, 1.4, 1.5 s |
| Gateway: mean of 150 single trades, 16 at a time | 459 ms | 486 ms |
| A booking | Not timed as a whole | A read of the directory, and a lookup whose median is 0.7 ms |

Single trades cost the most, because the work is per request: about 0.4 cores per archive at 3,000 trades/s. The interval of 10 ms bounds that at 100 requests a second per client.
A distant archive adds one to two round trips. Neither that, nor hundreds of clients, nor a record with many partitions was measured.

The libraries now also need a node with the record. While none answers they send nothing, as `submit` and the gateway already did.
