//! What a run measured, and whether that meets the scenario's targets.

use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::fmt;
use std::time::Duration;

use hinterland_api_types::ErrorCode;
use hinterland_devnet::AGENT_NAME;
use hinterland_types::{Name, NodeId, NodeState, Outcome, Role, Timestamp};

use super::schedule::StepLog;
use crate::check::Verdict;
use crate::history::{History, Observation, Refusal, Response, Window};
use crate::scenario::Target;

const FAULT_WINDOW: Duration = Duration::from_secs(10);
const FAIRNESS_WINDOW_MS: u64 = 10_000;
const MEMORY_ALLOWANCE_BYTES: u64 = 4 << 20;
/// The latency of a trade without a receipt.
const INFINITE_MS: u64 = u64::MAX;

pub struct Figures<'a> {
    history: &'a History,
    verdict: &'a Verdict,
    log: &'a StepLog,
    /// The scheduled time and the latency in ms of each trade, without the resubmissions.
    latencies: Vec<(Timestamp, u64)>,
}

impl<'a> Figures<'a> {
    pub fn new(history: &'a History, verdict: &'a Verdict, log: &'a StepLog) -> Self {
        let mut trade_ids = HashSet::new();
        let rows = history.rows.iter().filter(|row| trade_ids.insert(&row.trade_id));
        let latencies = rows.map(|row| {
            let start = row.scheduled_unix_ms;
            (start, row.receipt_unix_ms.map_or(INFINITE_MS, |end| end.0.saturating_sub(start.0)))
        });
        Self { history, verdict, log, latencies: latencies.collect() }
    }

    /// Describes each of `targets` that was missed. Every scenario also expects that all trades
    /// settle, and that there is no evidence against an honest node. `allowance_ms` is added to each
    /// limit on latency.
    pub fn list_misses(&self, targets: &[Target], allowance_ms: u64) -> Vec<String> {
        let describe_miss =
            |&target| Some(format!("{target:?}: {}", self.find_miss(target, allowance_ms)?));
        let mut misses: Vec<String> = targets.iter().filter_map(describe_miss).collect();
        let results = self.history.rows.iter().filter_map(|row| row.result);
        let is_expected = |result: &Outcome| match result {
            Outcome::CreditRejected => targets.contains(&Target::CreditIsRejected),
            result => *result == Outcome::Settled,
        };
        let other_count = results.filter(|result| !is_expected(result)).count();
        if other_count > 0 {
            misses.push(format!("{other_count} trades have a result other than settled"));
        }
        let History { audit, conditions, .. } = self.history;
        let honest_offenders = audit.offenders.difference(&conditions.byzantine_nodes);
        misses.extend(
            honest_offenders.map(|node| format!("there is evidence against honest {node}")),
        );
        misses
    }

    fn find_miss(&self, target: Target, allowance_ms: u64) -> Option<String> {
        let check_limit = |value: u64, limit| (value > limit).then(|| format!("measured {value}"));
        let check_condition = |holds: bool, failure: &str| (!holds).then(|| failure.to_owned());
        let load = self.log.load;
        match target {
            Target::P99(limit) => {
                check_limit(self.compute_percentile(load, 99), limit + allowance_ms)
            }
            Target::P99BeforeFault(limit) => {
                let fault_time = self.log.fault_times.first().unwrap_or(&load.end_unix_ms);
                let window = Window::new(load.start_unix_ms, Timestamp(fault_time.0 - 1_000));
                check_limit(self.compute_percentile(window, 99), limit + allowance_ms)
            }
            Target::P99AfterFault(limit) => {
                check_limit(self.compute_p99_after_fault(), limit + allowance_ms)
            }
            Target::MaxLatency(limit) => {
                check_limit(self.compute_percentile(load, 100), limit + allowance_ms)
            }
            Target::NoMissedSlot => check_limit(self.count_missed_slots(), 0),
            Target::NoBackupBlock => check_limit(self.count_backup_blocks(), 0),
            Target::LeaderIsReplaced => {
                let leaders = self.list_leaders();
                let first_leader = NodeId::new(Role::Leader, 0);
                let is_replaced =
                    leaders.first() == Some(&first_leader) && leaders.last() != Some(&first_leader);
                check_condition(is_replaced, &format!("the leaders were {leaders:?}"))
            }
            Target::LeaderIsReplacedOrP99(limit) => {
                self.find_miss(Target::LeaderIsReplaced, allowance_ms)?;
                self.find_miss(Target::P99(limit), allowance_ms)
            }
            Target::MaxLag(limit) => check_limit(self.compute_max_lag(), limit),
            Target::SmallerBlocks => {
                let middle = Timestamp(load.start_unix_ms.0.midpoint(load.end_unix_ms.0));
                let window = Window::new(middle, load.end_unix_ms);
                let headers = self.verdict.final_chain.list_headers(&self.history.chain, window);
                let trade_count: u64 = headers.iter().map(|h| u64::from(h.trade_count)).sum();
                let slot_count = (load.end_unix_ms.0 - load.start_unix_ms.0)
                    / self.history.chain.parameters().block_interval_ms;
                // The limit is 5% below a slot's load, which the load's variation does not reach.
                let limit = self.latencies.len() as u64 / slot_count * 95 / 100;
                check_limit(trade_count / headers.len().max(1) as u64, limit)
            }
            Target::FairService => self.find_unfairness(),
            Target::NoRefusal => check_limit(self.count_refusals(|_, _| true), 0),
            Target::StallIsVisible => check_condition(
                self.count_refusals(|_, code| code == ErrorCode::Stalled) > 0
                    && self.has_read_from_stalled_node(),
                "no write was refused as stalled, or no stalled node answered a read",
            ),
            Target::FlatMemory => {
                let is_growing = |&(_, first, last): &(NodeId, u64, u64)| {
                    last > first + first / 10 + MEMORY_ALLOWANCE_BYTES
                };
                let (node, first, last) = self.iter_memory_changes().find(is_growing)?;
                Some(format!("{node} grew from {first} to {last} bytes"))
            }
            Target::CreditIsRejected => check_condition(
                self.history.rows.iter().any(|row| row.result == Some(Outcome::CreditRejected)),
                "no trade was rejected",
            ),
            Target::NodesPrune => {
                let chains = &self.history.audit.chains;
                let node_count = chains.values().filter(|ids| ids.contains(&None)).count();
                let is_pruned = |observation: &&Observation| {
                    matches!(
                        observation.response,
                        Response::Lookup {
                            answer: Err(Refusal { code: ErrorCode::Pruned, .. }),
                            ..
                        }
                    )
                };
                let lookup_count = self.history.observations.iter().filter(is_pruned).count();
                check_condition(
                    2 * node_count > chains.len() && lookup_count > 0,
                    &format!("{node_count} nodes pruned, and {lookup_count} lookups showed it"),
                )
            }
            Target::EvidenceIsServed => {
                let History { audit, conditions, .. } = self.history;
                check_condition(
                    !audit.offenders.is_disjoint(&conditions.byzantine_nodes),
                    "there is none",
                )
            }
        }
    }

    fn compute_percentile(&self, window: Window, percent: usize) -> u64 {
        let samples = self.latencies.iter().filter(|(start, _)| window.contains(*start));
        let mut latencies: Vec<u64> = samples.map(|(_, latency)| *latency).collect();
        latencies.sort_unstable();
        let rank = (latencies.len() * percent).div_ceil(100);
        rank.checked_sub(1).map_or(0, |index| latencies[index])
    }

    /// A fault with which a node is launched counts from the start of the load.
    fn compute_p99_after_fault(&self) -> u64 {
        let compute_p99 =
            |&time| self.compute_percentile(Window::new(time, time + FAULT_WINDOW), 99);
        let p99 = self.log.fault_times.iter().map(compute_p99).max();
        p99.unwrap_or_else(|| compute_p99(&self.log.load.start_unix_ms))
    }

    fn count_missed_slots(&self) -> u64 {
        self.verdict.final_chain.list_missed_slots(&self.history.chain, self.log.load).len() as u64
    }

    fn count_backup_blocks(&self) -> u64 {
        self.verdict.final_chain.list_backup_slots(&self.history.chain, self.log.load).len() as u64
    }

    /// Counts the probe batches that were refused during the load, by signer and code.
    fn count_refusals(&self, predicate: impl Fn(Name, ErrorCode) -> bool) -> u64 {
        let refusals = self.history.iter_honest_writes().filter(|(write, signer, refusal)| {
            self.log.load.contains(write.response_unix_ms)
                && refusal.is_some_and(|refusal| predicate(*signer, refusal.code))
        });
        refusals.count() as u64
    }

    /// Lists the leader of each term that an active validator reported during the load.
    fn list_leaders(&self) -> Vec<NodeId> {
        let statuses = self.history.iter_honest_statuses().filter(|(observation, status)| {
            self.log.load.contains(observation.response_unix_ms)
                && (status.role, status.state) == (Role::Validator, NodeState::Active)
        });
        let leaders: BTreeMap<_, _> = statuses.map(|(_, s)| (s.term, s.leader)).collect();
        leaders.into_values().collect()
    }

    fn compute_max_lag(&self) -> u64 {
        let statuses = self.history.iter_honest_statuses();
        let lags = statuses.filter(|(o, _)| self.log.load.contains(o.response_unix_ms)).map(
            |(o, status)| {
                self.verdict
                    .progress
                    .get_height_at(o.request_unix_ms)
                    .0
                    .saturating_sub(status.finalized_height.0)
            },
        );
        lags.max().unwrap_or_default()
    }

    fn find_unfairness(&self) -> Option<String> {
        let refusal_count = self.count_refusals(|signer, _| signer.as_str() == AGENT_NAME);
        if refusal_count > 0 {
            return Some(format!("{refusal_count} batches of the idle {AGENT_NAME} were refused"));
        }
        let Window { start_unix_ms: start, end_unix_ms: end } = self.log.load;
        let mut served_windows: BTreeMap<Name, BTreeSet<u64>> = BTreeMap::new();
        for (trade, row) in self.history.submitted_trades.iter().flatten().zip(&self.history.rows) {
            let window_index =
                row.receipt_unix_ms.map(|time| (time.0 - start.0) / FAIRNESS_WINDOW_MS);
            for party in [trade.buyer, trade.seller] {
                served_windows.entry(party).or_default().extend(window_index);
            }
        }
        let mut indexes = 0..(end.0 - start.0) / FAIRNESS_WINDOW_MS;
        indexes.find_map(|index| {
            let (party, _) = served_windows.iter().find(|(_, served)| !served.contains(&index))?;
            Some(format!("{party} got no receipt in window {index}"))
        })
    }

    fn has_read_from_stalled_node(&self) -> bool {
        use Response::{Account, Status};
        let mut stalled_nodes = BTreeSet::new();
        self.history.iter_honest_observations().any(|observation| match &observation.response {
            Status(status) if status.state == NodeState::Stalled => {
                stalled_nodes.insert(observation.node);
                false
            }
            response => stalled_nodes.remove(&observation.node) && matches!(response, Account(_)),
        })
    }

    /// Returns each node's resident bytes in the first and the last sample.
    fn iter_memory_changes(&self) -> impl Iterator<Item = (NodeId, u64, u64)> {
        let samples = &self.log.memory_samples;
        let first_sample = samples.first().into_iter().flatten();
        first_sample.filter_map(|(node, first)| Some((*node, *first, *samples.last()?.get(node)?)))
    }
}

impl fmt::Display for Figures<'_> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let format_latency =
            |ms: u64| if ms == INFINITE_MS { "inf".to_owned() } else { ms.to_string() };
        write!(
            formatter,
            "trades={} p99_ms={} p99_after_fault_ms={} max_ms={} longest_gap_ms={} missed_slots={} \
             backup_blocks={} refusals={} terms={} max_lag={}",
            self.latencies.len(),
            format_latency(self.compute_percentile(self.log.load, 99)),
            format_latency(self.compute_p99_after_fault()),
            format_latency(self.compute_percentile(self.log.load, 100)),
            self.verdict.progress.find_longest_gap(self.history).1.as_millis(),
            self.count_missed_slots(),
            self.count_backup_blocks(),
            self.count_refusals(|_, _| true),
            self.list_leaders().len(),
            self.compute_max_lag(),
        )?;
        let growth = self.iter_memory_changes().map(|(_, first, last)| last.saturating_sub(first));
        growth.max().map_or(Ok(()), |bytes| write!(formatter, " memory_growth_kib={}", bytes >> 10))
    }
}
