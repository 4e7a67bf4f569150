//! How nodes of different epochs talk to each other.
//!
//! A node enters the next epoch when it holds the [`EpochProof`] of its own, and passes that proof
//! on. It drops the messages of every other epoch. Final blocks and snapshots belong to no epoch,
//! because their proofs verify under the epoch that they name.

use std::collections::BTreeSet;
use std::sync::Arc;

use hinterland_dissemination::{DataMessage, Item};
use hinterland_types::{BlockRef, Chain, Epoch, EpochProof, NodeId, NodeKeys, Timestamp};

use crate::context::{Context, PeerError};
use crate::{Event, Message};

/// What a node is in its epoch. Only a `Member` signs, and answers reads.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Membership {
    Member,
    /// The epoch lists the node with keys that it does not hold, or may not use.
    Keyless,
    /// Only an earlier epoch lists the node.
    Removed,
    /// No epoch has listed the node yet.
    Joining,
}

impl Membership {
    pub fn new(chain: &Chain, node: NodeId, keys: Option<&NodeKeys>) -> Self {
        match chain.get_node(node) {
            Some(member) if keys.is_some_and(|keys| keys.matches(&member.keys)) => Self::Member,
            Some(_) => Self::Keyless,
            None if chain.find_removal_height(node).is_some() => Self::Removed,
            None => Self::Joining,
        }
    }
}

/// Ignores the end of an epoch that the operator has abandoned by restoring the whole network. Any other
/// epoch proof that contradicts a final block shows a fork, and halts the node.
#[derive(Default)]
pub(crate) struct AbandonedBranch {
    restored_at: Option<Timestamp>,
    /// Whether an earlier run has finalized a block after `restored_at`, which this one may lack.
    has_resumed: bool,
    last_block: Option<BlockRef>,
    /// The peers that have sent the proof of `last_block` in their current session.
    peers: BTreeSet<NodeId>,
}

impl AbandonedBranch {
    pub fn new(restored_at: Option<Timestamp>, has_resumed: bool) -> Self {
        Self { restored_at, has_resumed, ..Self::default() }
    }

    /// Returns whether `next` starts before the restore and contradicts `final_block`, and records it if so.
    pub fn refuse_epoch(&mut self, next: &Chain, final_block: BlockRef) -> bool {
        let last_block = next.start_block();
        let is_abandoned = Some(next.get_slot_start(last_block.slot)) < self.restored_at
            && (self.has_resumed || last_block.slot < final_block.slot);
        if is_abandoned && self.last_block.replace(last_block).is_none() {
            tracing::warn!(epoch = %next.epoch(), "a node of an abandoned epoch is running");
        }
        is_abandoned
    }

    /// Returns whether `event` comes from a node of the recorded branch.
    pub fn refuse_event(&mut self, event: &Event) -> bool {
        let is_abandoned = |proof: &EpochProof| {
            self.last_block.is_some()
                && proof.get_commit_certificate().get_finalized_block() == self.last_block
        };
        match event {
            Event::EpochProofFetched(proof) => is_abandoned(proof),
            Event::MessageReceived { sender, message } => {
                if matches!(message, Message::EpochProof(proof) if is_abandoned(proof)) {
                    self.peers.insert(*sender);
                }
                self.peers.contains(sender)
            }
            Event::PeerConnected(peer) => {
                self.peers.remove(peer);
                false
            }
            _ => false,
        }
    }
}

/// Returns the epoch of the signatures in `message`.
fn find_message_epoch(message: &Message) -> Option<Epoch> {
    Some(match message {
        Message::Block(block) => block.header().epoch,
        Message::Proposal(proposal) => proposal.signed.data.epoch,
        Message::Vote(vote) => vote.data.epoch,
        Message::Progress(progress) => progress.high_qc.data.epoch,
        Message::Timeout(timeout) => timeout.progress.high_qc.data.epoch,
        Message::TimeoutJoin(certificate) => certificate.data.epoch,
        Message::Status(status) => status.progress.high_qc.data.epoch,
        Message::RecoveryCertificate(certificate) => certificate.progress.high_qc.data.epoch,
        Message::Evidence(evidence) => evidence.get_epoch(),
        Message::FallbackBlock(signed) => signed.header.epoch,
        Message::Item(item) => item.get_epoch(),
        Message::Lock(qc) => qc.data.epoch,
        Message::LeaderHeartbeat { .. }
        | Message::Heartbeat
        | Message::BulkHeartbeat
        | Message::Resume
        | Message::Data(_)
        | Message::BuildRequest(_)
        | Message::ProposedBlock { .. }
        | Message::ProgressRequest { .. }
        | Message::Complaint
        | Message::RecoveryRequest(_)
        | Message::StatusRequest { .. }
        | Message::SyncRequest { .. }
        | Message::SyncProgress(..)
        | Message::SyncStatus(_)
        | Message::FinalizedBlocks(_)
        | Message::SnapshotRequest(_)
        | Message::Snapshot { .. }
        | Message::ArchiveStatus(..)
        | Message::EpochProof(_)
        | Message::EpochRequest(_) => return None,
    })
}

/// Handles what `message` says about epochs. Returns whether the roles should receive it.
pub(crate) fn filter_message(
    context: &mut Context,
    sender: NodeId,
    message: &Message,
) -> Result<bool, PeerError> {
    let chain = context.chain;
    match message {
        Message::EpochProof(proof) if proof.get_epoch() > chain.epoch() => {
            context.send(sender, Message::EpochRequest(chain.epoch()));
        }
        Message::EpochProof(proof) => accept_proof(context, proof)?,
        Message::EpochRequest(epoch) if *epoch < chain.epoch() => {
            let next = chain.find_next_epoch(*epoch).expect("the current epoch is later");
            send_start_proof(context, &next, sender);
            // The latest proof makes the sender ask for the one after `next`.
            if next.epoch() < chain.epoch() {
                send_start_proof(context, chain, sender);
            }
        }
        Message::ProgressRequest { finalized_height }
            if *finalized_height <= chain.start_block().height =>
        {
            send_start_proof(context, chain, sender);
        }
        _ => {}
    }
    let epoch = find_message_epoch(message).unwrap_or(chain.epoch());
    if epoch > chain.epoch() {
        context.send(sender, Message::EpochRequest(chain.epoch()));
    }
    // A former node has no role, but it may hold the only copy of some data.
    let is_data = matches!(
        message,
        Message::Data(
            DataMessage::Request(_)
                | DataMessage::Unavailable(_)
                | DataMessage::PayloadIndex(_)
                | DataMessage::Batches(..)
        ) | Message::FinalizedBlocks(_)
            | Message::Snapshot { .. }
            | Message::SyncProgress(..)
    );
    Ok(epoch == chain.epoch() && (is_data || chain.get_node(sender).is_some()))
}

/// Returns whether `recipient` may get `message`. A node outside the epoch gets requests, epoch proofs,
/// and the blocks up to its removal, which it may need before it can serve the last one.
pub(crate) fn may_receive(chain: &Chain, recipient: NodeId, message: &Message) -> bool {
    let precedes_removal = |height| Some(height) <= chain.find_removal_height(recipient);
    match message {
        _ if chain.get_node(recipient).is_some() => true,
        Message::EpochProof(_)
        | Message::EpochRequest(_)
        | Message::ProgressRequest { .. }
        | Message::SyncRequest { .. }
        | Message::SnapshotRequest(_)
        | Message::Data(DataMessage::Request(_) | DataMessage::Unavailable(_)) => true,
        Message::Data(DataMessage::PayloadIndex(index)) => {
            precedes_removal(index.header.header.height)
        }
        Message::Data(DataMessage::Batches(Item::Batches((height, _), _), _)) => {
            precedes_removal(*height)
        }
        _ => false,
    }
}

/// Makes the node enter the next epoch after this event, if `proof` ends the current one.
pub(crate) fn accept_proof(
    context: &mut Context,
    proof: &Arc<EpochProof>,
) -> Result<(), PeerError> {
    if proof.get_epoch() == context.chain.epoch() {
        context.next_chain = Some(context.chain.with_epoch(proof)?);
    }
    Ok(())
}

pub(crate) fn send_start_proof(context: &mut Context, chain: &Chain, peer: NodeId) {
    if let Some(proof) = chain.start_proof() {
        context.send(peer, Message::EpochProof(proof.clone()));
    }
}
