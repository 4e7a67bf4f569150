//! The rules that turn findings into the problems that an operator reads.

use std::collections::BTreeMap;
use std::time::Duration;

use hinterland_api_types::Unavailability::Recovering;
use hinterland_api_types::{Diagnosis, Problem, ProblemKind, UnavailableNode};
use hinterland_types::{BlockRef, Chain, NodeId, NodeStatus, Release, Role, Timestamp};

use super::cluster_health::ClusterHealth;
use super::empty_blocks::EmptyBlocks;
use crate::signing_state::{SigningState, count_confirming_validators, describe_rollback};

/// The number of nodes that a message names in one list. `Problem::nodes` has all.
const MAX_NAMED_NODES: usize = 12;

/// The problems of single nodes, with the start of their messages.
const WARNINGS: [(ProblemKind, &str); 11] = [
    (
        ProblemKind::ClockStepped,
        "the system clock has stepped forward, so correct it, or confirm the step with SIGUSR1, on",
    ),
    (ProblemKind::DuplicateKey, "two processes run with the keys of"),
    (ProblemKind::StorageBlocked, "a write to the disk does not return on"),
    (ProblemKind::WatermarkOutdated, "epoch_floor_file cannot be written, so no keys are used, on"),
    (ProblemKind::MissingBlocks, "final blocks are missing from"),
    (ProblemKind::ObjectStoreUnavailable, "the object store fails or is slow on"),
    (ProblemKind::DamagedObjects, "objects with final blocks are absent or corrupt on"),
    (ProblemKind::SharedObjectStore, "the archives use one object store, so nothing is pruned on"),
    (ProblemKind::DiskNearlyFull, "less than 5% of the disk is free on"),
    (ProblemKind::CertificateExpired, "the API certificate has expired on"),
    (ProblemKind::CertificateExpiring, "the API certificate expires within 14 days on"),
];

pub(super) struct Findings<'a> {
    pub chain: &'a Chain,
    pub status: &'a NodeStatus,
    pub cluster_health: ClusterHealth,
    /// Whether `cluster_health` covers the validators.
    pub knows_validators: bool,
    pub signing_state: SigningState,
    /// A final block that another branch of the epoch lacks, if the node has a proof of that.
    pub excluded_block: Option<BlockRef>,
    /// Why this node's own object store is unavailable, if it is.
    pub object_store_failure: Option<String>,
    pub connected_peer_count: u64,
    /// The median of the validators' clocks, or else the system clock.
    pub time: Timestamp,
    pub is_before_genesis: bool,
    /// The start of the slot of this node's latest final block.
    pub block_timestamp: Timestamp,
    /// The time since this node last learned of a new final block.
    pub block_age: Duration,
    pub empty_blocks: EmptyBlocks,
}

/// 2 s by default. A healthy chain has no such gap, but a change of leader may cause one.
pub(super) fn get_stall_timeout(chain: &Chain) -> Duration {
    let parameters = chain.parameters();
    (2 * parameters.block_interval() + 20 * parameters.network_delay()).max(Duration::from_secs(2))
}

fn create_problem(
    kind: ProblemKind,
    is_critical: bool,
    nodes: Vec<NodeId>,
    message: String,
) -> Problem {
    Problem { kind, is_critical, nodes, message }
}

fn join_names(names: impl ExactSizeIterator<Item = impl ToString>) -> String {
    let omitted_count = names.len().saturating_sub(MAX_NAMED_NODES);
    let names: Vec<_> = names.take(MAX_NAMED_NODES).map(|name| name.to_string()).collect();
    match omitted_count {
        0 => names.join(", "),
        _ => format!("{} and {omitted_count} more", names.join(", ")),
    }
}

impl Findings<'_> {
    pub fn create_diagnosis(&self, clock_offset_ms: Option<i64>) -> Diagnosis {
        let mut diagnosis = Diagnosis { clock_offset_ms, ..Diagnosis::default() };
        if let Some(problem) = self.check_fork().or_else(|| self.find_own_exclusion()) {
            diagnosis.problems.push(problem);
        } else {
            let nodes = self.cluster_health.unavailable_nodes.iter();
            diagnosis.unavailable_nodes =
                nodes.map(|(&node, &reason)| UnavailableNode { node, reason }).collect();
            diagnosis.available_validator_count =
                self.knows_validators.then(|| self.count_available(Role::Validator));
            diagnosis.problems = self.list_chain_problems();
        }
        diagnosis.problems.extend(self.check_rollback());
        diagnosis.problems.extend(self.check_disk_space());
        diagnosis.problems.extend(self.iter_warnings());
        diagnosis.problems.sort_by_key(|problem| (!problem.is_critical, problem.kind));
        diagnosis
    }

    fn check_fork(&self) -> Option<Problem> {
        let BlockRef { height, id, .. } = self.excluded_block?;
        let message = format!(
            "the chain has forked: one branch lacks the final block {id} at height {height}, so both have \
             halted; keep every data directory, stop every node and follow `hinterland restore --help`"
        );
        Some(create_problem(ProblemKind::Forked, true, vec![], message))
    }

    /// Returns the problem that keeps this node from knowing anything about the others.
    fn find_own_exclusion(&self) -> Option<Problem> {
        let name = self.status.name;
        let epoch = self.chain.epoch();
        let (kind, message) = if self.chain.get_node(name).is_none() {
            (ProblemKind::NotMember, format!("{name} is not a node of epoch {epoch}"))
        } else if let Some(release) = self.chain.find_other_release() {
            let message = format!(
                "epoch {epoch} needs release {release}, and {name} runs {}; stage that release with \
                 `hinterland upgrade stage`",
                Release::OWN
            );
            (ProblemKind::MissingRelease, message)
        } else if let Some(cause) = self.signing_state.describe_missing_keys() {
            (
                ProblemKind::MissingKeys,
                format!("{name} has no usable keys of epoch {epoch}: {cause}"),
            )
        } else if self.connected_peer_count == 0 {
            let cause = hinterland_network::describe_lookup_failures();
            let cause = cause.map(|cause| format!("; {cause}")).unwrap_or_default();
            (ProblemKind::Isolated, format!("{name} is connected to no other node{cause}"))
        } else {
            return None;
        };
        Some(create_problem(kind, true, vec![name], message))
    }

    fn check_rollback(&self) -> Option<Problem> {
        let nodes = self.list_warned_nodes(ProblemKind::RolledBack);
        let intact_count = self.chain.count_nodes(Role::Validator).saturating_sub(nodes.len());
        let needs_restore = intact_count < count_confirming_validators(self.chain);
        (!nodes.is_empty()).then(|| {
            let (names, remedy) = (join_names(nodes.iter()), describe_rollback(self.chain));
            let message = format!("rolled back or emptied: {names}; {remedy}");
            let is_critical = needs_restore || nodes.contains(&self.status.name);
            create_problem(ProblemKind::RolledBack, is_critical, nodes, message)
        })
    }

    fn check_disk_space(&self) -> Option<Problem> {
        let nodes = self.list_warned_nodes(ProblemKind::NoSpaceForTrades);
        let is_critical = self.cluster_health.lacks_space_for_trades(self.chain);
        let effect = match is_critical {
            true => ", so the producers accept only transactions",
            false => "",
        };
        (!nodes.is_empty()).then(|| {
            let message = format!(
                "no disk space for trades on {}{effect}; enlarge the disks, or let the nodes prune, which \
                 needs two archives that hold every block",
                join_names(nodes.iter())
            );
            create_problem(ProblemKind::NoSpaceForTrades, is_critical, nodes, message)
        })
    }

    fn list_warned_nodes(&self, kind: ProblemKind) -> Vec<NodeId> {
        let warnings = self.cluster_health.warnings.iter().filter(|warning| warning.0 == kind);
        warnings.map(|&(_, node)| node).collect()
    }

    fn is_stalled(&self) -> bool {
        self.block_age >= get_stall_timeout(self.chain)
    }

    fn list_unavailable(&self, role: Role) -> Vec<NodeId> {
        self.cluster_health
            .unavailable_nodes
            .keys()
            .copied()
            .filter(|node| node.role == role)
            .collect()
    }

    fn count_available(&self, role: Role) -> usize {
        self.chain.count_nodes(role) - self.list_unavailable(role).len()
    }

    /// Groups unavailable `nodes` by their reason.
    fn describe_unavailable(&self, nodes: &[NodeId]) -> String {
        let mut nodes_by_reason = BTreeMap::<_, Vec<_>>::new();
        for node in nodes {
            nodes_by_reason
                .entry(self.cluster_health.unavailable_nodes[node])
                .or_default()
                .push(node);
        }
        let groups = nodes_by_reason.iter().rev();
        let groups =
            groups.map(|(reason, nodes)| format!("{reason}: {}", join_names(nodes.iter())));
        groups.collect::<Vec<_>>().join("; ")
    }

    fn list_chain_problems(&self) -> Vec<Problem> {
        let causes =
            [self.check_quorum(), self.check_producers(), self.check_time(), self.check_skew()];
        let mut problems: Vec<_> = causes.into_iter().flatten().collect();
        let is_explained = problems.iter().any(|problem| problem.is_critical);
        let is_overdue = self.block_age >= 2 * get_stall_timeout(self.chain);
        let needs_cause = !is_explained && self.status.state.may_answer_reads();
        if is_overdue && needs_cause {
            let message = format!(
                "no block becomes final, although enough nodes answer; the leader is {}",
                self.status.leader
            );
            problems.push(create_problem(ProblemKind::ChainStalled, true, vec![], message));
        }
        problems.extend(self.check_settlement().filter(|_| needs_cause));
        let mut nodes = self.cluster_health.unavailable_nodes.clone();
        for problem in problems.iter().filter(|problem| problem.kind != ProblemKind::ClockSkew) {
            problem.nodes.iter().for_each(|node| _ = nodes.remove(node));
        }
        if !nodes.is_empty() {
            let nodes: Vec<_> = nodes.into_keys().collect();
            let message = self.describe_unavailable(&nodes);
            problems.push(create_problem(ProblemKind::NodesUnavailable, false, nodes, message));
        }
        problems
    }

    /// A producer's report counts only if this node's own final blocks are empty.
    fn check_settlement(&self) -> Option<Problem> {
        let mut nodes = self.list_warned_nodes(ProblemKind::SettlementStalled);
        nodes.retain(|node| node.role == Role::Producer);
        let message = if self.empty_blocks.has_only_fallback_blocks() {
            "no trade settles: only empty fallback blocks become final".into()
        } else if self.empty_blocks.has_only_empty_blocks() && !nodes.is_empty() {
            let names = join_names(nodes.iter());
            format!("no trade settles: only empty blocks become final, and batches wait on {names}")
        } else {
            return None;
        };
        Some(create_problem(ProblemKind::SettlementStalled, true, vec![], message))
    }

    fn check_quorum(&self) -> Option<Problem> {
        let count = self.count_available(Role::Validator);
        let quorum = self.chain.quorum_threshold();
        let nodes = self.list_unavailable(Role::Validator);
        if nodes.is_empty() || count > quorum {
            return None;
        }
        let is_lost = count < quorum && self.is_stalled();
        let (kind, summary) = match is_lost {
            true => (ProblemKind::QuorumLost, "no quorum"),
            // Only a stall confirms the reports, so the problem is not critical yet.
            false if count < quorum => (ProblemKind::NoQuorumMargin, "too few for a quorum"),
            false => (ProblemKind::NoQuorumMargin, "no margin"),
        };
        let message = format!(
            "{summary}: {count} of {} validators are available, and {quorum} are needed ({})",
            self.chain.count_nodes(Role::Validator),
            self.describe_unavailable(&nodes)
        );
        Some(create_problem(kind, is_lost, nodes, message))
    }

    fn check_producers(&self) -> Option<Problem> {
        // Every node that starts without a quorum is recovering, which is no fault of its own.
        let has_quorum = self.count_available(Role::Validator) >= self.chain.quorum_threshold();
        let nodes = self.list_unavailable(Role::Producer);
        let is_failed =
            |node| has_quorum || self.cluster_health.unavailable_nodes[node] > Recovering;
        let has_failed = self.count_available(Role::Producer) == 0 && nodes.iter().all(is_failed);
        (has_failed && self.is_stalled()).then(|| {
            let message =
                format!("no producer is available ({})", self.describe_unavailable(&nodes));
            create_problem(ProblemKind::NoProducer, true, nodes.clone(), message)
        })
    }

    fn check_time(&self) -> Option<Problem> {
        let format_time = |Timestamp(time_ms)| {
            let time = jiff::Timestamp::from_millisecond(time_ms.try_into().unwrap_or(i64::MAX));
            format!("{:.0}", time.unwrap_or(jiff::Timestamp::MAX))
        };
        let (kind, message) = if self.is_before_genesis {
            let time = format_time(self.chain.genesis().genesis_time_ms);
            (ProblemKind::GenesisInFuture, format!("the genesis time {time} is in the future"))
        } else if self.is_stalled() && self.time < self.block_timestamp {
            let time = format_time(self.block_timestamp);
            let message =
                format!("the clocks are behind the latest final block, whose time is {time}");
            (ProblemKind::ClockBehindChain, message)
        } else {
            return None;
        };
        Some(create_problem(kind, true, vec![], message))
    }

    fn check_skew(&self) -> Option<Problem> {
        let offsets_ms = &self.cluster_health.clock_offsets_ms;
        let nodes: Vec<_> = offsets_ms.keys().copied().collect();
        let is_lost_vote = |node: &&NodeId| {
            node.role == Role::Validator
                && !self.cluster_health.unavailable_nodes.contains_key(node)
        };
        let count = self.count_available(Role::Validator);
        let quorum = self.chain.quorum_threshold();
        let remaining_count = count - nodes.iter().filter(is_lost_vote).count();
        let is_cause = self.is_stalled() && count >= quorum && remaining_count < quorum;
        let clocks = offsets_ms.iter().map(|(node, &offset_ms)| {
            let direction = if offset_ms > 0 { "ahead" } else { "behind" };
            format!("{node} is {} s {direction}", offset_ms.unsigned_abs() as f64 / 1e3)
        });
        let message =
            format!("wrong clock, against the validators' median: {}", join_names(clocks));
        (!nodes.is_empty())
            .then(|| create_problem(ProblemKind::ClockSkew, is_cause, nodes, message))
    }

    fn iter_warnings(&self) -> impl Iterator<Item = Problem> {
        WARNINGS.into_iter().filter_map(|(kind, text)| {
            let nodes = self.list_warned_nodes(kind);
            let is_critical =
                kind == ProblemKind::StorageBlocked && nodes.contains(&self.status.name);
            let mut message = format!("{text} {}", join_names(nodes.iter()));
            if let (ProblemKind::ObjectStoreUnavailable, Some(cause)) =
                (kind, &self.object_store_failure)
            {
                message = format!("{message}; {}: {cause}", self.status.name);
            }
            (!nodes.is_empty()).then(|| create_problem(kind, is_critical, nodes, message))
        })
    }
}
