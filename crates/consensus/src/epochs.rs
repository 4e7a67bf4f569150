//! How nodes of different epochs talk to each other.
//!
//! A node enters the next epoch when it holds the [`EpochProof`] of its own, and passes that proof
//! on. It drops the messages of every other epoch. Final blocks and snapshots belong to no epoch,
//! because their proofs verify under the epoch that they name.

use std::collections::BTreeSet;
use std::sync::Arc;

use hinterland_dissemination::{DataMessage, Item};
use hinterland_types::{Chain, Epoch, EpochProof, NodeId, NodeKeys, ProofError};

use crate::Message;
use crate::context::{Context, PeerError};

/// What a node is in its epoch. Only a `Member` signs, and answers reads.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Membership {
    Member,
    /// The epoch lists the node with keys that it does not hold or may not use, or has another release.
    Keyless,
    /// Only an earlier epoch lists the node.
    Removed,
    /// No epoch has listed the node yet.
    Joining,
}

impl Membership {
    pub fn new(chain: &Chain, node: NodeId, keys: Option<&NodeKeys>) -> Self {
        match chain.get_node(node) {
            Some(_) if chain.find_other_release().is_some() => Self::Keyless,
            Some(member) if keys.is_some_and(|keys| keys.matches(&member.keys)) => Self::Member,
            Some(_) => Self::Keyless,
            None if chain.find_removal_height(node).is_some() => Self::Removed,
            None => Self::Joining,
        }
    }
}

/// Logs each restore that a node cannot follow because it ends an earlier epoch than the node's own. The
/// node keeps running, or the keys of that epoch could stop the chain long after they were retired.
#[derive(Default)]
pub(crate) struct RestoreMonitor {
    logged_epoch: Epoch,
}

impl RestoreMonitor {
    pub fn handle_proof(
        &mut self,
        chain: &Chain,
        proof: &Arc<EpochProof>,
    ) -> Result<(), PeerError> {
        let is_new = proof.get_next_epoch() > chain.epoch().max(self.logged_epoch);
        if !is_new || proof.as_restore().is_none() || proof.get_epoch() >= chain.epoch() {
            return Ok(());
        }
        match chain.with_epoch(proof) {
            Err(ProofError::UnimportedRestore { next_epoch, start_height }) => {
                self.logged_epoch = next_epoch;
                tracing::error!(
                    %next_epoch, %start_height,
                    "a restore certificate abandons this node's epoch; if the operators confirm it, stop \
                     the node and run `hinterland restore install`"
                );
                Ok(())
            }
            // The restore ends an epoch of another branch, which this node cannot verify.
            Err(ProofError::Abandoned { .. }) => Ok(()),
            result => Ok(result.map(drop)?),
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
        Message::ForkProof(proof) => proof.get_epoch(),
        Message::FallbackBlock(signed) => signed.header.epoch,
        Message::Item(item) => item.get_epoch(),
        Message::Lock(qc) => qc.data.epoch,
        Message::SignedHeartbeat { heartbeat, .. } => heartbeat.data.epoch,
        Message::LeaderHeartbeat { .. }
        | Message::HeartbeatRequest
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
        | Message::Readiness { .. }
        | Message::EpochProof(_)
        | Message::EpochRequest(_) => return None,
    })
}

/// Handles what `message` says about epochs. Returns whether the roles should receive it.
pub(crate) fn filter_message(
    context: &mut Context,
    learners: &BTreeSet<NodeId>,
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
            // The latest proof makes the sender ask for the one after `next`, unless its epoch is abandoned.
            if next.epoch() < chain.epoch() && chain.find_epoch(*epoch).is_some() {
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
    let is_from_learner = matches!(
        message,
        Message::ProgressRequest { .. }
            | Message::SyncRequest { .. }
            | Message::SnapshotRequest(_)
            | Message::Readiness { .. }
    ) && learners.contains(&sender);
    // A block under unknown rules would fail its replay, and so become evidence against its producer.
    let is_of_other_release =
        find_message_epoch(message).is_some() && chain.find_other_release().is_some();
    Ok(epoch == chain.epoch()
        && !is_of_other_release
        && (is_data || is_from_learner || chain.get_node(sender).is_some()))
}

/// Returns whether `recipient` may get `message`. A node outside the epoch gets requests, epoch proofs,
/// and the blocks up to its removal, which it may need before it can serve the last one. A learner also
/// gets certificates and the answers to its requests.
pub(crate) fn may_receive(
    chain: &Chain,
    learners: &BTreeSet<NodeId>,
    recipient: NodeId,
    message: &Message,
) -> bool {
    let precedes_removal = |height| Some(height) <= chain.find_removal_height(recipient);
    match message {
        _ if chain.get_node(recipient).is_some() => true,
        Message::Progress(_)
        | Message::SyncProgress(..)
        | Message::FinalizedBlocks(_)
        | Message::Data(DataMessage::PayloadIndex(_) | DataMessage::Batches(..))
            if learners.contains(&recipient) =>
        {
            true
        }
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
