//! The pending change: its learners, and the readiness signatures with which a producer activates it.
//!
//! The driver checks the node's keys, files and binary, and signs. Every producer collects the
//! signatures, so a faulty one can neither delay the activation nor, without them, cause it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use hinterland_types::{
    AdminAction, Batch, Chain, DateTime, Hash, NodeId, Nonce, PendingChange, ReadinessSignature,
    Role, SignedTransaction, Slot, Transaction,
};

use crate::Message;
use crate::context::{Context, PeerError};
use crate::producer::handle_submission;
use crate::replica::Replica;

/// For how long, beyond two slots, a block may include an activation. The producer then submits another.
const ACTIVATION_LIFETIME: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(crate) struct Activation {
    /// The change of the latest published block, and its digest.
    pending: Option<(Arc<PendingChange>, Hash)>,
    learners: BTreeSet<NodeId>,
    /// The latest verified signature of each node. Only a producer has any.
    signatures: BTreeMap<NodeId, ReadinessSignature>,
    /// That of the latest submitted activation.
    expiry_slot: Slot,
}

impl Activation {
    /// Ignores a change of another epoch than that of `chain`.
    pub fn new(chain: &Chain, pending: Option<Arc<PendingChange>>) -> Self {
        let Some(pending) = pending.filter(|pending| pending.change.epoch == chain.epoch()) else {
            return Self::default();
        };
        let learners = pending.change.iter_learners(chain).map(|(peer, _)| peer).collect();
        let change_digest = pending.change.compute_digest();
        Self { pending: Some((pending, change_digest)), learners, ..Self::default() }
    }

    pub fn learners(&self) -> &BTreeSet<NodeId> {
        &self.learners
    }

    /// Sends the node's own signature. The next machine of a producer is no peer of its current one,
    /// which may be the only producer, so it also sends through the dedicated leaders.
    pub fn send_signature(
        context: &mut Context,
        change_digest: Hash,
        signature: ReadinessSignature,
    ) {
        let message = Message::Readiness { change_digest, signature };
        match context.node.role {
            Role::Producer => context.send_to_leaders(message),
            _ => context.send_to_role(Role::Producer, message),
        }
    }

    pub fn handle_signature(
        &mut self,
        context: &mut Context,
        replica: &Replica,
        sender: NodeId,
        change_digest: Hash,
        signature: ReadinessSignature,
    ) -> Result<(), PeerError> {
        let is_from_learner = self.learners.contains(&sender);
        let is_needed = match context.node.role {
            Role::Producer => true,
            Role::Leader => is_from_learner,
            Role::Validator | Role::Archive => false,
        };
        let is_new =
            self.signatures.get(&signature.node).is_none_or(|held| held.slot < signature.slot);
        // A signature for a future slot would make the activation invalid, and displace the valid ones.
        let is_past = signature.slot <= replica.certificates().high_qc().block().slot;
        let Some((pending, _)) = (self.pending.as_ref())
            .filter(|(_, digest)| *digest == change_digest && is_needed && is_new && is_past)
        else {
            return Ok(());
        };
        let result = pending.change.verify_readiness(context.chain, &[signature]);
        result.or(Err(PeerError::Unverifiable { message: "readiness signature" }))?;
        if context.node.role == Role::Leader {
            context.send_to_role(Role::Producer, Message::Readiness { change_digest, signature });
        }
        self.signatures.insert(signature.node, signature);
        Ok(())
    }

    /// Submits the activation to the node's own producer, once the signatures suffice.
    pub fn submit_activation(&mut self, context: &mut Context, replica: &Replica) {
        let (chain, now) = (context.chain, context.now.wall);
        let Some((pending, _)) = &self.pending else { return };
        if chain.get_slot_at(now) <= self.expiry_slot {
            return;
        }
        let expiry_slot = chain.get_slot_at(now + ACTIVATION_LIFETIME).next().next();
        let settings = replica.directory().settings();
        self.signatures.retain(|_, signature| signature.is_current(chain, settings, expiry_slot));
        if pending
            .change
            .check_ready_nodes(chain, &self.signatures.keys().copied().collect())
            .is_err()
        {
            return;
        }
        let signatures = self.signatures.values().copied().collect();
        let transaction = SignedTransaction::new(Transaction {
            chain_id: chain.id(),
            nonce: Nonce::ZERO,
            expires_at: DateTime(chain.get_slot_start(expiry_slot.next())),
            action: AdminAction::ActivateChange { change: pending.change.clone(), signatures },
        });
        let operator = chain.genesis().operators.first().expect("operators have signed the change");
        let batch = Batch::wrap_transaction(&transaction, operator.name, expiry_slot);
        self.expiry_slot = expiry_slot;
        match handle_submission(context, replica, Arc::new(batch)) {
            Ok(()) => tracing::info!("submitted the activation of the pending change"),
            Err(error) => {
                tracing::warn!(%error, "cannot submit the activation of the pending change")
            }
        }
    }
}
