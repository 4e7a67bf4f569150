# One client core without I/O

## Problem

Three clients made the same decisions: the Rust library, Python and the simulator's model. Retries after `quota_exceeded` were in the `submit` command and in Python, but not in the
Rust library. Five places counted the validators' answers, each in its own way. No simulation ran the real client, so no scenario could find a fault in it.

## The boundary

The dispatcher, tracker, router and schedule already took the time as an argument, but used the global random generator and Tokio's channels. They moved to `client-core`, whose
`clippy.toml` forbids clocks and that generator.

| Question | Options | Choice |
|---|---|---|
| How does a resolution reach its caller? | Return a list of tags, which the driver maps to channels. Or make the recipient a type parameter, and pass a sink | The type parameter. The list needs a second table with an entry per trade |
| Do the reads become state machines too? | All of failover, hedging and the feed. Or only the rule that decides an answer | Only the rule. The rest depends on byte counts of open responses, and has its own tests against mock nodes. It stays unsimulated |

`QuorumRead` counts the nodes of one epoch. The trade lookup used to keep the validators that had answered before a change of the nodes, and compare their number with the new f.
That was found by reading, and was not reproduced.

## Quota retries

The command retried while it waited, and Python reports the refusal after 10 s without a retry. Both have a finite list of trades, whereas a library client runs for ever.

| Rule for reporting the refusal | Result |
|---|---|
| 10 s without a batch in flight, as in Python | Rejected. A client that keeps trading always has a batch in flight |
| 10 s without a final result | Rejected. A match that the client completes is final but releases none of its quota, so steady trading would hide the refusal until the gate closes |
| 10 s without a successful retry | Chosen. The time stands still while retries are on their way, and counts blocks, so neither a slow link nor a stall ends it |

The first version still retried in the block in which the time ran out, so the oldest trades were always in flight and never refused. `matches_that_release_no_quota_do_not_hide_the_refusal` found that.
A retry could also reverse a later withdrawal or replacement, which a file cannot contain. Such a submission now ends the retries of the earlier one.

`submit` waits for quota as long as for results. It stops the retries before it prints, because a row that it reports as `quota_exceeded` must not execute afterwards. `bench` disables the retries, so it still counts each refusal.

**Cost.** A library user learns of the refusal up to 10 s later while other trades are pending. At first a waiting trade held all results of its block. With 1,000,000 rows in opposite order, `submit` peaked at 1.9 GB instead of 0.9 GB, and the run took 49 s instead of 45 s, once each. In the same order both
peaked at 1.0 GB. Keeping only the refusal's location would avoid that, but reporting it would then need a read, which can fail. That was not built.

That comparison was partly chance: the peak depends on whether one party gets far enough ahead to fill its quota of 500,000. A second measurement therefore started the second party
after the first had sent its rows. Each figure is the greater `VmHWM` of the two commands in one run, on 3 cores with 7 nodes and a loaded machine. The new builds had no LTO.

| Build | Peak | Duration |
|---|---|---|
| `d178784` | 1,216 and 1,339 MB | 48 and 45 s |
| A waiting trade holds its block's results | 1,418 MB | 47 s |
| It holds only the Merkle tree (`DetachedProof`) | 1,361 MB | 62 s, beside other tests |
| The client also reads one list of open items at a time | 1,279 and 1,334 MB | 53 and 59 s |

The guess that the results were the whole cause was wrong. `submit`'s mismatch report and the quota retries each read all open items, where one read had served both. Neither gain by itself
exceeds the spread between runs. With a simultaneous start, `d178784` peaked at 909, 928 and 938 MB in 30 to 36 s, and the last build at 846 and 1,299 MB in 38 and 44 s. The lookup of reused ids
takes a different time in each command, which probably makes a lead of one party more frequent.

## The simulator

The plan was to delete the model. With the core in every market, 226 of the 233 default scenarios passed at once. These did not:

| Scenario | Cause | Outcome |
|---|---|---|
| `small_groups_receive_streams…` | The client. Every client sent a slot's trades to a near primary, whose stream then exceeded its connections between sites. The p99 was 1.6 to 2.6 s on five seeds | Fixed, see below |
| `backlog_settles_within_5_s_although_six_producers_drop…`, an expected failure | The model, which tries each producer for 2 s. The core resends after each block that omits its batch | It passes with the core |
| `load_moves_when_one_of_the_two_near_producers_is_killed` | It streamed 3.56 to 3.60 MB on four of five seeds, and the test expects over 3.6. The model signs more batches, and probably adds the difference | Kept with the model. The latency limit has its own test with the core |
| `backups_of_an_overdue_slot_omit_a_stream…` | It times a chunk by the model's flush period. The core flushes up to 300 ms later, and slot 7 then gets a fallback block | Kept with the model. Whether the backups should avoid that is not diagnosed |
| Two overloads of unnumbered batches | The core always numbers its batches. With random numbers, goodput was 75% of its peak, and one producer's share was 72% | Kept with the model, which stands for programs that use the API directly |
| `f_relays_that_forward_after_the_repair…` | A p99 of 1,501 ms against a limit of 1,500. Four other seeds gave 1.39 to 1.42 s | Not diagnosed |

Changing their limits or seeds would have weakened these tests, and the scenarios with 100 validators were not run with the core. So the model stays the default, and the core has scenarios beside it.

| Route for the near producers, at 8,000 trades/s | p99 on nine seeds |
|---|---|
| Any near producer for a batch of 200 trades or more, if a producer is distant | 1.6 to 2.6 s, as before |
| The same for blocks above 5,000 confirmations, if a producer is distant | The same |
| Chosen: for those blocks, at any distance | 1.10 to 1.14 s |

The wrong guess was that the client knows of other sites. In this scenario it reaches only its two near producers. The rule was not measured on real machines at several sites.

    DATA_PATH_SEED=1 cargo test --release -p hinterland-simulator client_core_spreads -- --nocapture

## Latency and CPU

Both binaries had the same release profile, and ran `hinterland bench --rate RATE --duration-s 12 --warm-up-s 2` alternately against one devnet of the new nodes: 4 validators, 3 producers and
1 leader. All processes shared 3 vCPU of a machine whose load average was about 50. The CPU time is that of the whole `bench` process.

| Trades/s | Client | p99 in ms | CPU in s |
|---|---|---|---|
| 3,000 | `d178784` | 565, 571, 572 | 3.9, 4.3, 4.0 |
| 3,000 | With the core | 562, 559, 563 | 4.1, 3.8, 3.5 |
| 7,000 | `d178784` | 578, 580, 596 | 4.0, 4.3, 4.5 |
| 7,000 | With the core | 572, 587, 602 | 3.7, 4.5, 4.6 |

The differences are within the noise. A first comparison showed 15% more CPU, because only the old binary had been built with link-time optimization.
