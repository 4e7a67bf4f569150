# A correction that was delayed before its signature undid a later one

A tester (a model) found it. `submit --replace` at 50.00 started while its connection was down. Eight seconds later another machine corrected the trade to 60.00. The connection returned, and the trade settled at 50.00.

**Cause.** The ledger orders a member's batches by their first expiry, and the client took that from the first signature, not from the call.

**Fix.** Each submission has the time of its call, which for `submit` is the reading of the file. If the first signature is over 2 s later, the batch is a repetition that names the slot of that time.
Every replacement is now a `repeat_replace`. A first `replace` outranks every confirmation, so one that was signed and then delayed still overwrote a later `submit`. See [the order of calls](../clients/order-of-calls.md).

**Cost.** 9 bytes in such a batch, and 16 bytes and one reading of the clock per submission. A backlog needs at least one batch for each 2 s of calls. A program that signs its own confirmation with a lifetime over 30 s can no longer
replace it through a library until the difference has passed.

**Test.** `calls_on_one_identity_follow_the_sequential_model`, with the mutations `order-of-first-signature` and `first-replacement-outranks-confirmations`.
