# The capacity targets on one machine

The work on members, pacing, replay, encoding and catch-up was timed in small cases on a busy machine. These runs check it at full size.
[Performance](../../docs/reference/performance.md#latency-and-throughput) has every row with its command and target. Most targets are missed.

## Method

Each of two series had a new, idle virtual machine: AMD EPYC (Zen 3, without AVX-512), 32 vCPU and 128 GiB. We wrote and deleted 88 GiB on tmpfs first, because the first touch of a page is slow.
The targets were set on a faster processor, so only the comparison below isolates the code.

The first series alternated `1494c6d` and `c548b2c` three times. `1494c6d` has the data path of release `d178784`, with random ids and one verification per certificate in `bench`.
It cannot start 2,000 members over TLS. The second series ran only `b40a542`. Both precede the [longer margin of the single flush](separate-machines.md#the-margin-of-the-single-flush).

## Before and after

| Case | Figure | `1494c6d` | `c548b2c` |
|---|---|---|---|
| `base-rate` | p99 (ms) | 709, 710, 709 | 712, 711, 713 |
| | A validator's CPU (ms/s) | 50, 51, 49 | 47, 44, 47 |
| `high-rate` | p99 (ms) | 1,140, 1,056, 1,040 | 915, 904, 893 |
| | Seal to final, p50 (ms) | 305, 312, 301 | 250, 247, 242 |
| | A validator's CPU (ms/s) | 203, 204, 203 | 193, 190, 189 |
| | A validator's ingress (Mbit/s) | 21.1, 21.7, 22.0 | 15.9, 15.8, 15.8 |
| | Stored bytes per trade | 218, 220, 222 | 118, 118, 119 |
| Four one-core validators, 200,000/s for 12 s | p99 (ms) | 1,343, 2,779, 915 | 823, 806, 798 |
| | A validator's cores | 0.97, 1.00, 0.90 | 0.84, 0.81, 0.82 |
| | Stored bytes per trade | 210, 227, 210 | 196, 196, 196 |
| `one-core-overload` | Settled trades/s | 78,000, 91,000, 97,000 | 225,000, 191,000, 204,000 |
| | `quota_exceeded` | 241,488, 171,898, 169,333 | 0, 0, 0 |
| | Missed slots | 9, 6, 6 | 0, 0, 0 |

The p99 of `base-rate` is 3 ms higher, in all three pairs. The mean `receipt` stage is 7 ms instead of 5 to 6, and we did not look for the cause. No other figure in the table is worse.

## The worse runs

- **`six-cores` has a p99 of 708 to 744 ms, against a limit of 570.** The earlier 547 ms is from a devnet that used under six cores on average, but could spread over 32. The benchmark confines it to six,
  and the votes then take 125 to 133 ms. `1494c6d` had 5,345, 1,164 and 1,788 ms in three later runs on another instance of that machine, so this is no regression.
- **`short-blocks` has 360 ms against 340,** in one run. Earlier builds had 324 to 337 ms on other machines. It was not compared either.
- **A long overload still causes `quota_exceeded`.** `one-core-overload` has none, but it ends after 21 s. `one-core` offers 400,000/s and drains for 30 s more. Of its 8 million trades, 936,540 were refused and 2,041,972 had
  no result. So at most 100,000/s settled over the whole run, which is half of the goodput in the short overload. This is one run, and the cause is not measured.
- **`one-core-paused` does not recover.** The p99 per second rose from 12 s at the pause to 22 s, and 92,630 trades were refused. Its 240,000/s exceed the [about 220,000/s](../data-path/matching.md#full-size)
  that this processor sustains, so the run does not test recovery. `d178784` passed it on the faster processor, with ids that compress better.
- **`members-base-rate` fills its 12 cores,** and two of three runs made fallback attempts. Every trade still got its result.
- **`members-burst` has a p99 of 10 to 21 s.** In the five seconds before the burst, the same 31 validators carried 40,000/s at a p99 per second of 0.8 to 1.9 s. The two runs with kills inherit that overload.
- **A new network starts slowly under load.** In `members-one-core`, the first second has a p99 of 1.5 to 1.7 s, and at 200,000/s of 2.3 to 2.6 s. The warm-up excludes it. The third run of `members-one-core`
  has 716 ms and the second exactly the limit of 750, so that target has no margin.

In each group of two or three runs that filled the machine, the vCPU waited 10 to 25 s in all for the host, against at most 3 s in the other groups.

## Next bottlenecks

1. Run `short-blocks` and `one-core-paused` alternately with `1494c6d`, the last also at a rate that the processor sustains.
2. Find out why goodput halves and the pending confirmations reach the quota in an overload of 50 s. The ledger then refuses trades that both parties have confirmed.
3. With 2,000 members, a validator needs 0.45 to 0.50 cores at 40,000/s, which is 12 µs per trade. With 40 members and 200,000/s it needs 4.1 µs. The [work per signer](../clients/many-members.md#what-remains) keeps 100 validators from fitting on one machine.
4. Of those 4.1 µs, the protocol thread takes 2.1, the executor 1.0 and the verifier 0.4, as profiled on `3bef2ef`. 400,000/s allow 2.5 in all.
5. At 30,000/s on `ordinary`, the build takes 28 to 32 ms, the replay 67 to 74 and the receipt 41 to 49, against 3, 4 and 7 at 3,000/s.
6. After an isolation heals, the p99 per second reaches 4.5 s. During the isolation it is below 1.8 s, and 3.1 s for the trades of the second before it.
