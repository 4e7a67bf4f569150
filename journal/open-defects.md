# Open defects

A fix removes its row. [Security](../docs/concepts/security.md) has the limits of the threat model, and [scaling](../docs/reference/scaling.md) the missed speed targets.

## Broken promises

The [known issues](../docs/reference/known-issues.md) have the trigger of each, and how to avoid it. Each test runs, and is expected to fail.

| Defect | Test |
|---|---|
| A quorum of retired keys signs a block of another branch, which is a [limit of safety](../docs/concepts/promises.md#limits-of-safety) | `block_of_another_branch_does_not_verify…` |
| With fewer than three archives, one node hides a reused id while the others are down, which is [a limit too](clients/slow-and-lying-record-nodes.md) | `one_of_two_archives_cannot_hide_a_result…` |
| A failed change of the validators strands final blocks on intact disks | `change_to_a_validator_whose_keys_are_lost_is_undone_from_the_intact_disks` |
| A restore revives a replaced key | `key_that_was_replaced_after_the_backup_stays_void` |
| A forked branch that has changed the nodes continues | `fork_halts_both_branches_although_one_has_changed_the_nodes` |
| A pruned node that has loaded a snapshot of a fork lacks the state of its own branch | `restore_keeps_the_branch_of_a_pruned_node…` |
| Gaps, missed slots and waiting trades | See [limits of P5](../docs/internals/time-bounds.md) |
| Other missed slots, and a term that an isolated producer ends | `slots_are_filled_while_a_faulty_node_leads`, `leader_fills_the_slots_that_passed…`, `no_slot_of_100_ms_is_skipped…`, `no_slot_is_skipped_when_six_producers…`, `isolated_producer_ends_no_term…` |
| A delayed catch-up | `node_catches_up_within_10_s_although_seven_peers…` |
| A rerun on a slow link | `a_deadline_waits_for_the_original_results…`, `refusals_are_looked_up_if_the_open_items…` |
| A silent statement | `slow_statement_shows_progress…` |
| A delayed error of a read | `test_two_nodes_that_send_endless_responses…` |
| Open items under constant replacement | `the_list_ends_while_a_counterparty_keeps_replacing`, `test_list_ends_while_a_counterparty…` |
| Terms that were replaced while their gateway was down return after a rotation | `a_rotation_does_not_revive_terms_that_were_replaced_while…` |
| No trade is sent after a [long outage of the object stores](bugs/long-store-outage-stops-trades.md) | `new_id_is_sent_after_a_long_outage…` |
| Connection buffers | `the_connections_of_one_client_fit_in_its_memory_budget` |
| Keys, agents and tokens from before rules version 3 | Three in `retired_keys.rs` |
| A token for a removed node | `a_removed_node_gets_no_token_before…` |
| Descriptors of idle Python clients | `test_idle_clients_leave_descriptors…` |
| One member's memory | `the_bound_on_the_sum_holds…`, `the_default_quota_of_one_member_fits…` |
| A producer's flood | `relay_limits_the_rate…` |
| `quota_exceeded` in an overload of bursts | `signer_waits_near_the_limit_of_the_pool…` |
| A slow restart after large blocks | `checkpoint_is_due_after_a_million_confirmations` |

## Consensus

| Defect | Evidence |
|---|---|
| A producer that sends headers without batches delays each of its slots by 650 ms | [Reasoning](protocol/late-blocks.md#options-that-failed) |
| Faulty nodes that keep a timeout certificate from a time when the honest standby was unresponsive can skip it once more | [Reasoning](bugs/leaders-time-out-in-turn.md) |
| With the CPU as the limit, twice the peak load settles 66% of the peak, because a third of the confirmations stay pending | [20 nodes on four cores](protocol/late-blocks.md#with-the-cpu-as-the-limit), one run |
| `load-step` with 20 nodes on two cores has gaps of 3.4 to 3.6 s and leaves trades without a result. Stalls, lost heartbeats and the complaints of producers whose slots were skipped end terms | [Loopback](protocol/late-blocks.md#with-the-cpu-as-the-limit) |
| A leader that restarts with its clock set back to exactly the millisecond of its first round repeats a view. That is evidence against it, and no threat to safety | [Reasoning](reviews/simulation-findings.md#remaining-risk) |
| With six mute producers and one of 750 ms, which P6 does not cover, 16 blocks in 33 s are fallback blocks, and p99 is 28 s | Simulator: `slow_producer_gets_regular_blocks_…` with that time |

## Tests

| Defect | Evidence |
|---|---|
| `archives_skip_blocks_that_no_node_has…` failed once, on a host with over four runnable threads per core: both archives lacked three blocks for 60 s after the declaration. It then passed 76 times under load. The cause is unknown | [What was ruled out](bugs/archives-lacked-blocks-beside-a-declaration.md) |
| The simulator plans no restore that undoes a release, and its check of empty blocks is off while a leader or producer is faulty. `--slow-blocks` allows 120 s more for settling, which was added after 15 of its first 500 seeds had not converged | A review by a model |
| Python's two tests of short pages allow 30 pages, so a hedged request can make them pass. The promise check accepts `conflict` for a reused id whose terms are pending | A review by a model |
| Unverified leads: with both archives paused, a withdrawal once waited behind an unchecked replacement, and the pending terms settled. Adding archives may delay all trades until their records of ids are built. Clocks that were all set back by 6 s for 10 s once left `clock_stepped`. One node's unproven answer can change which bank entries `import-statement` proposes. A camt.054 batch in which only some transactions have their own reference may book a partial payment twice | Testers, which were models |
| With 100 validators, only 18 of the 70 scenarios have run on this data path. Ten violated P5 or P6 on a busy host and passed later with more CPU time. None was diagnosed | [Fault scenarios](../docs/reference/performance.md#fault-scenarios) |
| With 25 validators on six cores and `ordinary`, `producers-slow` and `load-step` are violated, and `validators-invalid` misses its latency target | [One run each](../docs/reference/performance.md#fault-scenarios) |
| CI skips the seven `long_full_size` tests, and checks gaps and slots on real processes only while the host does not stall. The simulator does not check P6 while a faulty node leads, and allows skipped slots after its term, with short blocks or with several late producers | [Reasons](bugs/checkers-excuse-time-promises.md), and the expected failures above |
| The simulator's scripted scenarios and the `data_path` fuzzer's producer do not compress their streams | Reading. Half of the random schedules do |
| With the client core in place of the model client, `backups_of_an_overdue_slot_omit_a_stream…` misses a slot, and `f_relays_that_forward_after_the_repair…` has a p99 of 1,501 ms. Neither is diagnosed | [Simulator](clients/client-core.md#the-simulator) |
| The simulator has no declarations of lost blocks and no disk limit, and never combines pruning with a restore | [Reading](storage/history-state-machine.md) |
| The simulator sends no clearing action, and the model of the clearing property test has the same author as the rules | Reading |
| Several simulator tests pass with their seed and miss their limit with some others: `client_core_spreads_a_load…` with `DATA_PATH_SEED=8`, `backups_of_an_overdue_slot_together…`, `burst_from_a_region_without_producers` and `saturated_streams_of_unnumbered…` | Changes that only shifted the random stream |
| The soak kills, pauses and erases nodes less often than before it had changes of the nodes, its disk check omits `identities/`, and its sampler can read another process under the id of a removed validator | A review by a model |
| Only the known issues under [broken promises](#broken-promises) have a test that is expected to fail. Those of changes of the nodes, releases, archives, restores, dead connections, overloads, clearing and the gateway have none, nor has a trickled search page | A review by a model |
| No test on real processes has the 300 validators of a [large network](../docs/internals/large-networks.md), and none runs `measure-devnet` | Reading |
| No fuzz target passes the signatures of manifests and acknowledgements, or reads the objects of checkpoints and indexes | [Fuzzing](reviews/fuzzing-new-formats.md) |

## Data path

| Defect | Evidence |
|---|---|
| 130,000 trades/s on the `ordinary` network caused a term change in one run | [Simulator and emulated network](data-path/saturation.md#what-remains) |
| With packet loss, a backup takes 1 of 1,860 slots from a live producer | [Simulator](bugs/retransmission-costs-slot-or-attempt.md) |
| A resubmission of 200,000 trades on the `ordinary` network takes 6.6 s or more, against a target of 5.9 s | [32 validators](data-path/bursts.md#on-an-idle-machine) |
| Offered 325,000 trades/s, 32 validators settle 42,000/s and change the term. At 130,000, small signers have a p99 of 2.0 s | [Emulated network](../docs/reference/performance.md#latency-and-throughput) |
| Offered 65,000 trades/s, one-core validators settle 23,000/s, and 3% of the trades get `quota_exceeded` | [Separate machines](data-path/one-core-validators.md#overload) |
| With 1,000 validators on 986 machines, 30,000 trades/s collapsed, and 3,000 had a p99 of up to 1.8 s. That run predates the relays of large networks | [Separate machines](data-path/thousand-validators.md#one-validator-per-machine) |
| With 25 of 1,000 validators on each machine of eight cores, 40,000 trades/s overload the CPU. Producers with 100 Mbit/s do not carry 40,000, for no known cause | [Separate machines](measurements/thousand-validators-on-50-machines.md) |
| At 400,000 trades/s and more, a producer that lacks CPU time causes backup blocks, each with several seconds of high latency. | [Separate machines](measurements/producer-profile.md#what-limits-it-now) |
| 60,000 trades/s collapse on one-core validators whose memory is touched for the first time | [Separate machines](data-path/slow-relays.md#a-confounder) |
| 30,000 trades/s from one region have a p99 of 1.01 to 1.03 s on the `poor` network, and of up to 3.9 s in the first 2 s after an idle period | [56 validators](data-path/one-region-load.md#what-remains) |
| At 30,000 trades/s a validator uses about 1.5 times the CPU of release 0.1.0 | [Loopback](data-path/validator-cpu.md#100-validators) |
| On a link far below 1 MB/s within a region or 250 kB/s between regions, copies of a block compete: at 60 kB/s a burst of 10,000 trades took 284 s to fetch | [Simulator](bugs/lost-answer-delays-catch-up.md) |
| The send buffers of 32 and 64 KiB may not be the best | They were compared with unlimited ones only on an overloaded host |
| With 22 validators on one core at 5,000 trades/s, the first node is active 26 to over 40 s after a pause of 12 s, against 9 to 28 s in `d178784`. The [loss of its sessions](data-path/dead-lanes.md) is the likely cause | Runs by a tester (a model) |
| After all producers restart, 2,000 members on eight cores need 10 s to return to a p99 of 1 s. One `bench` with that many needs over 16,000 descriptors | [One machine](clients/handshakes.md) |
| After 33 validators were killed at 100,000 trades/s, the chain stalled for 1.4 to 2.1 s and then settled 68,000 to 91,000 trades/s, because some survivors had about one core. A return to the streams costs such a node a burst of repairs. From idle, the first four seconds at that rate have a p99 of 2 to 5 s. A validator needs 670 MiB at that rate | [Separate machines](measurements/slow-validators-on-separate-machines.md), and [the design](data-path/slow-validators.md) |
| On links of 5 Mbit/s, an emptied validator fetches an answer up to four times. A snapshot with 180 million identities has 8.6 GB, so it cannot arrive in 25 s | [Simulator and computation](data-path/catch-up-under-load.md) |
| In an overload on one core, goodput is below the rate that the same validators sustain | [One machine](data-path/matching.md) |
| After a release activates, trades wait about 1.2 s beyond the gap | [Simulator](clients/overtaken-batches.md). Real processes waited 3 to 5 s before that change |
| Producers have no exact check against the ledger's pool. Bursts look like withheld trades, and an overload made of them keeps about 200,000 confirmations unmatched. With 2,000 members that offer 200,000 trades/s in bursts, over half of the trades got `quota_exceeded` | [One machine](data-path/pacing-lock.md) |
| At 3,000 trades/s a validator needs 64 MiB with huge pages, and about 54 without. From 67 million retained identities the index's filter takes 256 MiB, so a burst on a long chain exceeds 512 MiB | [One machine, and computation](data-path/huge-pages.md#where-the-memory-goes) |
| `six-cores` misses its p99 of 570 ms, because a block takes each node 10 ms of the shared cores. With less CPU time it collapses, with many changes of the term | [One machine](measurements/six-cores.md) |
| `members-one-core` and a recovery from an empty disk have not run with 180 million retained identities. `fill_devnet --participants 2000` is meant for such a chain | No measurement |
| Two files of 1,000,000 trades in opposite order once ended with `quota_exceeded` and `unknown`, on two cores that a compiler shared. The [lock of pacing](data-path/pacing-lock.md) was a suspect, and two runs on busy cores passed after its fix. The cause was not isolated | One of two runs of `2ce0b7b` |

## Members and storage

| Defect | Evidence |
|---|---|
| On archives and producers, the first read of a block that the member index has not reached is as slow as a scan | [Loopback](storage/member-index.md#costs) |
| A copy-on-write file system or flash storage keeps overwritten keys | [Reading](reviews/assumption-audit.md#remaining-limits) |
| A lookup of an expired trade takes 5.3 ms instead of 3.0 on an archive with ten times the history. No store with real latency, and not AWS, has been tested | [Synthetic history](storage/identity-record.md) |
| On two cores of an overloaded machine, the soak once had a gap of 5.8 s after a kill of all nodes | [One run](storage/soak.md#two-hours-with-changes-of-the-nodes-and-an-upgrade) |
| On two cores of a busy machine, `demo` with 26 validators had a p99 of 41 s. Beside another load on those cores, 15% of its trades had no result. With 100 validators on eight cores, 1% had none | One run each |
| A faulty peer can put 16 frames ahead of the honest chunks that a producer verifies and decodes | Reading by a model |
| In the soak, 8 of 22 segments without a fault had a p99 between 0.9 and 1.6 s, for no known cause | [Release 0.1.0](storage/soak.md#what-the-soak-found) |
| `audit export` took 151 s for 118 MB on the `ordinary` network, for no known cause | [Separate machines](reviews/promise-audit.md) |
| An emptied archive fetches pruned blocks from a distant one over one connection, 2 MB per round trip. That rate was measured only in the simulator | [Simulator](bugs/archive-asks-pruned-peers.md) |
| A node that waits for a change of the nodes dials its peers four times a second. Six raised each member's CPU use from 2% to 11% of a core | One run by a tester (a model) |
| The CPU time of a search is not charged to its member | Reading |
| `submit` of 1,000,000 rows misses its aims of 6 s and 256 MiB. Pending rows still take about 1 kB each | [Busy machine](clients/large-files.md) |
| In one fault schedule that skips days, answers for trades beyond their gate arrived at about 450 per second, and 2,797 missed the timeout of `bench`. The cause is not known | One run by a tester (a model) |
| An auditor's gateway needs up to 262 MiB while it copies the history, against a target of 256 | [One of three runs](gateway/speed.md#on-an-idle-machine) |
| Each validator verifies every report of a restore, which takes 49 CPU seconds in all with 100 validators and grows with the square | [Loopback](protocol/watermark.md) |
