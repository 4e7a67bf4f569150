# One faulty peer set the limits of honest streams and blocks

Found by reading, by a model.

| Cause | Fix | Cost | Test |
|---|---|---|---|
| Every stream had the window of the fastest, whose rate its producer can overstate | A window follows at most three times its stream's own rate | An idle stream needs some round trips to reach the rate of the others | `fast_stream_does_not_enlarge_the_window_of_an_idle_one` |
| A producer that names its chunks early made all relays look late, and one estimate set every stream's repair delay | Each stream's delay is limited by the greatest lateness of its own chunks | A stream's first late chunk is requested after 20 ms | `producer_that_names_its_chunks_early_delays_no_repair_of_another_stream` |
| A producer believed a leader that called a new slot overdue, and limited every second block | It checks the slot's age on its own clock | A backup whose clock is over 200 ms behind the leader's builds a full block | `leader_that_calls_every_slot_overdue_limits_no_block` |

A faulty producer with a faulty relay can still lengthen the repair delay in that relay's group, and alone it lengthens the timeout of a request by up to 250 ms.

## Still open

Each has a test that is expected to fail.

- **Relays have no rate limit** (`relay_limits_the_rate_of_a_stream…`). A relay cannot tell a flood of valid batches from an honest burst, so a fixed limit either allows the flood or caps the chain.
  The streams take turns on each connection, which keeps an equal share for the honest ones. A limit on unexecuted bytes needs every validator to track which batches have executed, as producers do.
  A limit of 2 or 0.5 Mbit/s on what a relay forwards per producer was tried, and not kept. Under the flood of six producers, the longest latency was 2.7 and 2.6 s against 2.7 s, and the fullest chunk store held
  144 and 142 MB against 147: those producers also send to every node themselves.
- **A member holds its counterparty to 1/64 of the blocks in an overload** (`counterparty_that_withholds_does_not_throttle…`). It looks like a slow counterparty, for which the pacing exists.
  Counting each pair separately fails against one that confirms a few of the trades, and a signed batch cannot be split by counterparty.
  Leaving out each signer's largest surplus over one counterparty was tried on one seed, and not kept. The Zipf overload then left 213,000 confirmations pending, against [70,000 to 88,000](../data-path/saturation.md#order-across-producers).
