# The checkers excused P5 and P6

Found by reading, by a model. Each exemption was wider than its reason.

| Before | Now |
|---|---|
| After a change of the nodes, the simulator checked P5 only while every honest host ran, and never P6 | Both are checked. Until its first block, an epoch also needs a quorum of the previous one, and P6 starts 3 s after the change |
| One complaint excused a fallback block at every later change of term | Never. That exemption hid [a bug](new-leader-restarts-producer-timeout.md) |
| P6 needed a dedicated leader, every other leader, all producers but one, and 500 ms blocks | It needs the nodes that lead and one producer |
| P6 needed every validator, and P5 did not count a producer of 450 ms | A quorum suffices, and that producer counts |
| Four tests turned P6 off | Two exempt the one slot whose blocks they withhold, and two need nothing |
| CI's scenarios on real processes accepted any violation of P5 | They fail on finality or accepted writes without a quorum, and include `quorum-killed`. They include `producer-killed`, and fail on a gap or a missed slot unless a probe has seen the host itself stall for 500 or 50 ms |
| Six scenarios checked P6 | So do `producer-mute`, `overload-killed`, `rolling-restart`, and two each of `worst-case` and `partition-minority` |

The stricter checker passed 1,500 random schedules on the unchanged protocol, and reported the known gap of a slow collector under attack. `partition-minority-inbound` missed one slot when P6 was
tried on it: its leader sends heartbeats and receives nothing, so only a stall replaces it. It does not check P6.

That checker also added exemptions, which a review by a model found. They are gone:

| Excused | Now |
|---|---|
| Any slot around the term of a faulty standby, even where the earlier checker had checked it | If that is the only faulty node and follows a dedicated leader, it excuses only a fallback block, and only after a complaint in that leader's term |
| The slots of the 3 s after a leader's restart | Only until it holds the latest final block |
| A gap at the start of an epoch, while every honest host ran but the previous epoch had no honest producer | Checked |

The simulator still does not check P6 while a faulty node leads, which can always omit a block, nor for the slots that passed meanwhile. It allows skipped slots where the chain must fall behind: with short blocks, whose failure timeouts
are those of 500 ms, and with several late producers. One late packet restarts its 5 s. `time_bounds.rs` has a test of each exemption from P6, which is expected to fail.

The checker can also report such a slot by mistake. In seed 16103326 a power loss everywhere erased the latest timeout certificate, and the faulty leader of the previous term led for 8 s more, while the checker
assumed the honest standby. In seed 22023865 of `791ac139` such a power loss was followed by a lower term, whose leader withheld its proposals, and the checker ignored that term for being lower.
Once no process runs, the checker now returns to the term of the last final block, and it also learns terms from quorum certificates. The rule for a faulty leader is the same. We did not
let every lower term count, because a lagging node's old certificate would then excuse slots under an honest leader.

The variant `no-size-reduction` of `scripts/check_liveness_variants.py` survived, because its test did not look at the size of the blocks. `blocks_shrink_to_what_a_slow_quorum_replays_in_400_ms` does.

| Deleted test | Successor |
|---|---|
| `block_that_fails_replay_is_released` | Restored as `block_that_fails_replay_is_released_once_its_height_is_final` |
| `batch_that_never_expires_retains_nothing…` | Restored as `batch_that_is_never_executed_retains_nothing…` |
| `download_of_a_snapshot_releases_old_batches` | Restored |
| `a_slow_request_succeeds_after_repeated_timeouts` | `opens_the_feed_when_every_node_answers_after_600_ms` |
| `block_that_is_far_larger_than_its_header_states…` | None: it tested the leader's size limit, which no longer exists |

**Cost.** None for the product, because only checkers and tests changed. CI runs more scenarios on real processes.

**Tests.** `checker_reports_a_gap_in_a_later_epoch…`, `checker_reports_a_missed_slot_in_a_later_epoch…`, `checker_reports_a_missed_slot_under_a_standby…`, `complaint_excuses_no_fallback_block_in_a_later_term_change`, `term_of_the_only_faulty_standby_excuses_no_slot…` and `late_report_and_late_refusal_in_a_stall_depend_on_speed`.
