# The height of a new client's first read

## Problem

`account`, run right after `submit` had reported `settled`, showed the old balance. Producers get a finalizing certificate at once and
serve the receipt. With blocks under 200 ms apart, validators get it in turns. A new process had verified no height, so it accepted any.

## Options

| Option | Verdict |
|---|---|
| A file with the last verified height | Not built. It fails for a second machine, and blocks reads after a network is restored |
| The greatest `finalized_height` of f + 1 validators, or of a quorum | Unsound: a block can be final while no validator knows it |
| The block after that | The directory check did this. It costs a block interval, and one certificate can finalize several blocks |
| A block whose timestamp is after the client's clock | Not built. It costs a block interval, and is unsound if the clock is behind |
| **The `certified_height` of a quorum** | Chosen. A quorum voted on the final block's certificate, so one honest validator of any quorum holds it |

The greatest height of the first quorum would let one validator block reads with a false one. So the client keeps collecting statuses,
and waits for the (n − f)th smallest. The same step replaced the directory check's wait for the next block.

Without a quorum nothing bounds the final height. Refusing would end reads during a stall, which members rely on. The client then takes
the greatest height that any reachable node proves, producers included. It can be stale only if it reaches no honest node with the block.

## Measurements

`devnet up --validators 10 --producers 3 --leaders 2 --block-interval-ms 100`, then `submit` and `account` 30 times, in three alternating
runs. The machine had 32 cores and a load average of 56. The old binary is a release build and the new one a development build.

| | Stale answers of 30 | Median time of `account` | Maximum |
|---|---|---|---|
| Before | 11, 13, 15 | 13, 14, 13 ms | 15, 42, 33 ms |
| After | 0, 0, 0 | 49, 51, 24 ms | 134, 122, 108 ms |

`account` took 0.5 s with three validators paused, and 3.0 s with four, which stalls the chain. The step costs one status request per
validator for each new client. It was not measured with 100 validators or over a wide-area network.
