# The operators booked a trade under an old id

A tester (a model) ran the guide's `cancel-trade --replacement-id` with an id that the parties had settled two days earlier, and the same terms settled twice. Once the duplicate was cancelled, the standing trade read as `cancelled`.
With other terms in the booking, a rerun of the parties' file got `conflict`, and later `outside_window`.

**Cause.** The ledger sees only retained results and earlier bookings, and no interface asked the permanent record about a booking. The client assumed that a later result of an identity has a later delivery.
It therefore took a booking for a proof that the submitted terms had no result, and its block search stopped at the first match of id and delivery.

**Fix.** `submit_transaction` makes the lookup that trades get, for results of any delivery, and sends nothing if it finds one. `allow_id_reuse` skips it.
Chains already hold such bookings, so a result with other terms proves an absence only if the submitted terms were still retained at its block. Otherwise the search continues below it.
A resubmission and `trade --day` prefer the parties' standing settlement to a cancelled booking of the same terms.

| Option for the check | Verdict |
|---|---|
| In the ledger | Needs every id on every validator, 25 GB a day at 3,000 trades/s |
| In `POST /v1/transactions` | A producer keeps no record on a chain with two archives. An archive's refusal would have no proof |
| In `propose` or `sign` | They work without a network, and days can pass before the submission |
| **In `transaction submit`** | One implementation with the trades. It needs an operator's or an auditor's key, which that command did not |

**Cost.** One [lookup](../clients/one-check-of-ids.md), and `--as` and `--key` for a transaction that books trades. A transaction that is posted without a library is not checked, and neither is such a batch.

**Not changed.** `trade` without `--day` shows the latest trade of an identity, which may be the cancelled duplicate. A search below every cancelled late booking would read a week of a member's results.

**A related error.** The lookup gave a retained booking the delivery until which the ledger retains it. The node now reads the true one from the block.

**Tests.** `booking_under_a_used_id_needs_the_option_and_hides_no_result`, `lookup_gives_the_delivery_of_a_retained_booking`.
