//! Checks the promises against what the honest nodes do.

mod activation;
mod chain;
mod liveness;
mod restores;
mod violation;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use foldhash::{HashMap, HashSet};
use hinterland_consensus::{Action, Decision, ExecutionReport, Message, Task, TimeoutReason};
use hinterland_ledger::{Ledger, MemoryIndex};
use hinterland_types::{
    Block, BlockId, Chain, Epoch, Evidence, FinalizedBlock, Hash, Height, NodeId, NodeStatus,
    ProofError, Slot, Term, TradeId, View, VoteData,
};

pub(crate) use liveness::MAX_BLOCK_TIME;
pub use liveness::{MAX_FINALITY_GAP, MAX_REPLAY_TIME};
pub use violation::Violation;

use crate::host::{Host, HostId};

/// A block that an honest node has published.
#[derive(Debug, Clone)]
pub struct FinalBlock {
    pub block: Arc<Block>,
    /// The term of the certificate that finalized the block.
    pub term: Term,
    pub finalized_at: Duration,
}

/// What the checker remembers about one node.
#[derive(Default)]
struct NodeHistory {
    /// Whether the node has ever been able to break the protocol.
    was_byzantine: bool,
    has_lost_data: bool,
    /// The greatest height that the node has reported while it could answer reads.
    reported_height: Height,
    /// The votes since the node last lost data.
    votes: BTreeMap<(Epoch, View), VoteData>,
    /// The blocks that the current process has replayed successfully.
    replayed: HashSet<BlockId>,
    /// The height up to which the current process has restored or finalized blocks.
    final_height: Height,
}

pub struct Checker {
    pub chain: Arc<Chain>,
    histories: HashMap<NodeId, NodeHistory>,
    /// The honest validators that have replayed each block and voted for it.
    honest_voters: HashMap<BlockId, BTreeSet<NodeId>>,
    certified_blocks: HashSet<BlockId>,
    /// The replayed blocks that change the nodes, each with the epoch that it ends.
    epoch_ends: HashSet<(BlockId, Epoch)>,
    /// The slots for which each node has signed its readiness for a change.
    readiness: BTreeMap<(Hash, NodeId), BTreeSet<Slot>>,
    /// Replays each final block independently of the nodes.
    reference_ledger: Ledger,
    /// The blocks that any node has finalized, with the trades that each settles.
    reference_blocks: Vec<(FinalizedBlock, Vec<TradeId>)>,
    /// The blocks that were in `reference_blocks` before any restore.
    earlier_blocks: HashMap<BlockId, FinalizedBlock>,
    /// The hosts that could rebuild the start block of the latest restore.
    restore_sources: Vec<HostId>,
    settled_trades: HashSet<TradeId>,
    /// The finality gap cannot be too long before this time.
    next_gap_check: Duration,
    /// Since when every final block has been empty while a producer held a batch.
    batch_waiting_since: Option<Duration>,
    /// When the latest task ends that a test has made slow.
    slow_until: Duration,
    /// What the slow tasks since the last final block may add to the gap, because no peer controls them.
    slow_task_delay: Duration,
    /// The prefix of `reference_blocks` that is durable on an honest node.
    pub final_blocks: Vec<FinalBlock>,
    pub evidence: BTreeMap<NodeId, Evidence>,
    pub snapshot_count: usize,
    /// The slot whose blocks a test withholds.
    pub exempt_slot: Option<Slot>,
    /// The latest slot whose primary has built its block later than P6 allows.
    late_slot: Option<Slot>,
    regular_term: (Epoch, Term),
    /// The terms in which a validator has timed out on a producer's complaint.
    complaint_terms: BTreeSet<(Epoch, Term)>,
    /// The leaders since the last publication of a block. The last is that of `regular_term`.
    recent_leaders: Vec<NodeId>,
    /// Since when every node that has led was faultless and caught up.
    faultless_leaders_since: Duration,
}

impl Checker {
    pub fn new(chain: Arc<Chain>, hosts: &[Host]) -> Self {
        let create_history = |host: &Host| {
            (host.id.node, NodeHistory { was_byzantine: !host.is_honest, ..Default::default() })
        };
        Self {
            reference_ledger: Ledger::new(chain.clone(), Arc::new(MemoryIndex::default())),
            recent_leaders: vec![chain.get_leader(Term(0))],
            chain,
            histories: hosts.iter().map(create_history).collect(),
            honest_voters: HashMap::default(),
            certified_blocks: HashSet::default(),
            epoch_ends: HashSet::default(),
            readiness: BTreeMap::new(),
            reference_blocks: Vec::new(),
            earlier_blocks: HashMap::default(),
            restore_sources: Vec::new(),
            settled_trades: HashSet::default(),
            next_gap_check: Duration::ZERO,
            batch_waiting_since: None,
            slow_until: Duration::ZERO,
            slow_task_delay: Duration::ZERO,
            final_blocks: Vec::new(),
            evidence: BTreeMap::new(),
            snapshot_count: 0,
            exempt_slot: None,
            late_slot: None,
            regular_term: (Epoch(0), Term(0)),
            complaint_terms: BTreeSet::new(),
            faultless_leaders_since: Duration::ZERO,
        }
    }

    fn get_history(&mut self, node: NodeId) -> &mut NodeHistory {
        self.histories.get_mut(&node).expect("every node has a history")
    }

    pub fn record_start(&mut self, node: NodeId, restored_height: Height) {
        let history = self.get_history(node);
        history.replayed.clear();
        history.final_height = restored_height;
    }

    /// The node's state is now that of the snapshot at `height`.
    pub fn record_snapshot(&mut self, node: NodeId, height: Height) {
        self.snapshot_count += 1;
        self.record_start(node, height);
    }

    pub fn record_data_loss(&mut self, node: NodeId) {
        let history = self.get_history(node);
        history.has_lost_data = true;
        history.votes.clear();
    }

    pub fn record_execution(&mut self, now: Duration, node: NodeId, report: &ExecutionReport) {
        match report {
            ExecutionReport::Replayed { block, result: Ok(()), .. } => {
                self.get_history(node).replayed.insert(block.id());
                if block.header().node_change.is_some() {
                    self.epoch_ends.insert((block.id(), block.header().epoch));
                }
            }
            ExecutionReport::Built { result: Ok(block), .. } => {
                self.record_build(now, block.header());
            }
            _ => {}
        }
    }

    pub fn check_status(
        &mut self,
        host: &Host,
        status: &NodeStatus,
        durable_height: Height,
    ) -> Result<(), Violation> {
        let node = status.name;
        let height = status.finalized_height;
        if height > durable_height {
            return Err(Violation::HeightNotDurable { node, height, durable_height });
        }
        if status.state.may_answer_reads() {
            self.check_readable_block(host, height)?;
            let previous = std::mem::replace(&mut self.get_history(node).reported_height, height);
            if height < previous {
                return Err(Violation::HeightDecreased { node, height, previous });
            }
        }
        Ok(())
    }

    pub fn check_action(&mut self, host: &Host, action: &Action) -> Result<(), Violation> {
        match action {
            Action::Send { message: Message::Vote(vote), .. } => self.check_vote(host, vote.data),
            Action::Execute(Task::Finalize(proof))
                if !self.is_abandoned_unknowingly(host, proof.header()) =>
            {
                let node = host.id.node;
                let height = proof.header().height;
                // The process may stop before its executor reports the block.
                if let Err(error) = proof.verify(&self.chain) {
                    return Err(Violation::InvalidFinalBlock {
                        node,
                        height,
                        reason: error.to_string(),
                    });
                }
                let history = self.get_history(node);
                history.final_height = history.final_height.max(height);
                Ok(())
            }
            Action::EnterEpoch(chain) => {
                let result = self.chain.with_epochs(&chain.list_epoch_proofs(chain.epoch()));
                if host.lacks_restore && matches!(result, Err(ProofError::Abandoned { .. })) {
                    return Ok(());
                }
                let node = host.id.node;
                self.chain =
                    result.map_err(|error| Violation::FalseEpochProof { node, error })?.into();
                self.reference_ledger.set_chain(self.chain.clone());
                self.record_term(chain.epoch(), Term(0));
                Ok(())
            }
            Action::CountDecision(Decision::Timeout(TimeoutReason::ProducerComplaint)) => {
                self.complaint_terms.insert(self.regular_term);
                Ok(())
            }
            // A restore that finalizes a change of the nodes reaches such a node as that change's proof.
            Action::ReportFork { chain, .. }
                if host.lacks_restore && self.is_finalized_by_restore(chain) =>
            {
                Ok(())
            }
            Action::StoreForkProof(proof) => Err(Violation::ForkReported {
                node: host.id.node,
                height: proof.find_excluded_block().map(|block| block.height).unwrap_or_default(),
            }),
            &Action::ReportFork { height, .. } => {
                Err(Violation::ForkReported { node: host.id.node, height })
            }
            Action::ReportRestore(restore) if !host.lacks_restore => Err(Violation::ForkReported {
                node: host.id.node,
                height: restore.start_block.height,
            }),
            Action::StoreEvidence(evidence) => self.check_evidence(host, evidence),
            _ => Ok(()),
        }
    }

    fn check_vote(&mut self, host: &Host, vote: VoteData) -> Result<(), Violation> {
        let node = host.id.node;
        let VoteData { epoch, view, justify_view, block, .. } = vote;
        if host.disk.epoch_proofs.last().map_or(Epoch(0), |proof| proof.get_next_epoch()) != epoch {
            return Err(Violation::VoteOutsideEpoch { node, epoch });
        }
        self.check_release(host, epoch)?;
        if epoch < self.chain.get_restore_epoch() {
            return Err(Violation::VoteAfterRestore { node, epoch });
        }
        if let Some(stored) = host.disk.blocks.get(&block)
            && self.epoch_ends.contains(&(stored.header().parent_id, epoch))
        {
            return Err(Violation::VoteAfterEpochEnd { node, epoch });
        }
        let history = self.get_history(node);
        match history.votes.insert((epoch, view), vote) {
            // The checks held when the vote first left. A snapshot may have replaced its block since.
            Some(previous) if previous == vote => return Ok(()),
            Some(_) => return Err(Violation::ConflictingVotes { node, view }),
            None => {}
        }
        let previous_vote =
            history.votes.range((epoch, View::default())..(epoch, view)).next_back();
        let lock = previous_vote.map(|(_, vote)| vote.justify_view).unwrap_or_default();
        if justify_view < lock {
            return Err(Violation::LockViolated { node, view, justify_view, lock });
        }
        // A commit round may name a final block, which an earlier quorum has stored.
        let is_final = block.height <= history.final_height;
        let is_replayed = history.replayed.contains(&block.id);
        if !is_replayed && !is_final {
            return Err(Violation::VoteWithoutReplay { node, view });
        }
        let is_recorded = host.disk.safety_record.as_ref().is_some_and(|record| {
            record.last_vote.is_some_and(|last_vote| last_vote == vote || last_vote.view > view)
                && record.locked_qc.view() >= justify_view
        });
        if !is_recorded || !(is_final || host.disk.blocks.contains_key(&block)) {
            return Err(Violation::VoteNotDurable { node, view });
        }
        if is_replayed {
            self.honest_voters.entry(block.id).or_default().insert(node);
        }
        Ok(())
    }

    fn check_evidence(&mut self, host: &Host, evidence: &Evidence) -> Result<(), Violation> {
        // A node that lacks a restore may be in an epoch that `self.chain` has abandoned.
        let process = host.process.as_ref().filter(|_| host.lacks_restore);
        let (node, chain) = (host.id.node, process.map_or(&self.chain, |process| &process.chain));
        let offender = evidence.get_offender(chain);
        // A validator that has lost its safety record may repeat a view, within the fault budget.
        let may_offend = self.histories.get(&offender).is_some_and(|history| {
            history.was_byzantine || (history.has_lost_data && offender.as_validator().is_some())
        });
        if !may_offend || !evidence.verify(chain) {
            return Err(Violation::FalseEvidence { node, offender });
        }
        self.evidence.entry(offender).or_insert_with(|| evidence.clone());
        Ok(())
    }
}
