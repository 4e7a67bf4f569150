//! What the scenarios share.

use std::cell::RefCell;
use std::ops::Range;
use std::rc::Rc;
pub use std::time::Duration;

use hinterland_consensus::Proposal;
pub use hinterland_consensus::{Fault, Message};
pub use hinterland_dissemination::{DataMessage, TrafficClass};
pub use hinterland_simulator::*;
pub use hinterland_types::*;

pub type TestResult = Result<(), Violation>;

pub const SECOND: Duration = Duration::from_secs(1);
/// 3,000 trades/s.
pub const FULL_LOAD: Load = Load { interval: Duration::from_millis(20), trade_count: 60 };
pub const SLOW_BLOCKS: Fault = Fault::Slow(Duration::from_millis(450));
pub const NO_LOAD: Load = Load { interval: SECOND, trade_count: 0 };

pub const fn leader(index: u16) -> NodeId {
    NodeId::new(Role::Leader, index)
}

pub const fn producer(index: u16) -> NodeId {
    NodeId::new(Role::Producer, index)
}

pub const fn validator(index: u16) -> NodeId {
    NodeId::new(Role::Validator, index)
}

/// Returns the devnet's 7 producers and 3 leaders with `validator_count` validators.
pub fn create_config(validator_count: u16) -> ClusterConfig {
    ClusterConfig { validator_count, ..ClusterConfig::for_devnet() }
}

/// Returns a cluster that has run for 3 s.
pub fn start_cluster(config: ClusterConfig) -> Result<Cluster, Violation> {
    let mut cluster = Cluster::new(config);
    cluster.run_for_ms(3_000)?;
    Ok(cluster)
}

pub fn list_nodes(
    leaders: Range<u16>,
    producers: Range<u16>,
    validators: Range<u16>,
) -> Vec<NodeId> {
    leaders.map(leader).chain(producers.map(producer)).chain(validators.map(validator)).collect()
}

pub fn get_status(cluster: &Cluster, node: NodeId) -> NodeStatus {
    cluster.get_status(node).expect("the node is running")
}

/// Returns how many final blocks `node` lacks.
pub fn get_lag(cluster: &Cluster, node: NodeId) -> u64 {
    cluster.get_final_height().0 - get_status(cluster, node).finalized_height.0
}

/// The first slot by which every node has connected and recovered.
const FIRST_STEADY_SLOT: u64 = 4;

/// Returns the slots whose final block is not their primary's, with the rank of its producer if
/// they have one.
pub fn list_irregular_slots(cluster: &Cluster) -> Vec<(Slot, Option<u16>)> {
    let headers: Vec<_> = cluster.final_blocks().iter().map(|b| b.block.header()).collect();
    let last_slot = Slot(cluster.now().as_millis() as u64 / 500 - 3);
    let find_rank = |slot| {
        let header = headers.iter().find(|header| header.slot == slot && !header.is_fallback());
        (slot, header.map(|header| cluster.chain().get_producer_rank(slot, header.producer)))
    };
    let ranks = (FIRST_STEADY_SLOT..=last_slot.0).map(Slot).map(find_rank);
    ranks.filter(|&(_, rank)| rank != Some(0)).collect()
}

/// Asserts that every slot has a block, which is its primary's unless that is in `replaceable`.
#[track_caller]
pub fn assert_slots_filled(cluster: &Cluster, replaceable: &[NodeId]) {
    let mut slots = list_irregular_slots(cluster);
    slots.retain(|&(slot, rank)| {
        rank.is_none() || !replaceable.contains(&cluster.chain().get_producer(slot, 0).into())
    });
    assert_eq!(slots, [], "(slot, rank) of the missed slots and the unexpected backup blocks");
}

/// Returns whether `message` carries batches or a block, in any form.
pub fn carries_data(message: &Message) -> bool {
    message.get_class() != TrafficClass::Control || message.find_block_header().is_some()
}

/// The proposals and the votes that the nodes have sent.
#[derive(Default)]
pub struct MessageLog {
    pub proposals: Vec<Proposal>,
    pub votes: Vec<(NodeId, VoteData)>,
}

/// Starts to record messages, which replaces any interceptor.
pub fn record_messages(cluster: &mut Cluster) -> Rc<RefCell<MessageLog>> {
    let log = Rc::new(RefCell::new(MessageLog::default()));
    let shared_log = log.clone();
    cluster.set_interceptor(move |envelope| {
        let mut log = shared_log.borrow_mut();
        match envelope.message {
            Message::Proposal(proposal) => log.proposals.push((**proposal).clone()),
            Message::Vote(vote) => log.votes.push((envelope.sender, vote.data)),
            _ => {}
        }
        Some(Duration::ZERO)
    });
    log
}

/// Returns `proposal` with `data` as its content, signed by the leader of its term.
pub fn sign_proposal(cluster: &Cluster, proposal: &Proposal, data: VoteData) -> Message {
    let keys = &cluster.fixture().node_keys[&cluster.chain().get_leader(data.view.term)];
    let signed = SignedProposal::sign(cluster.chain(), keys.leader_key.as_ref().unwrap(), data);
    Message::Proposal(Proposal { signed, ..proposal.clone() }.into())
}

pub fn create_progress(high_qc: QuorumCertificate) -> Message {
    let finalizing_qc = None;
    let timeout_certificate = None;
    let progress = hinterland_consensus::Progress { high_qc, finalizing_qc, timeout_certificate };
    Message::Progress(progress.into())
}
