//! Ends a stall without a leader. Validators and standbys agree on a block in an *attempt*, and
//! `validator::attempt_rounds` votes for it.

mod attempt;
mod forwarder;
mod resume;

use std::collections::BTreeSet;
use std::sync::Arc;

use hinterland_types::{Height, NodeId, QuorumCertificate, Role, SigningKey};

use self::attempt::VerifiedItem;
pub(crate) use self::attempt::{Attempt, AttemptPhase};
use self::forwarder::{Forwarder, is_forwarded_to, send_certificates};
use self::resume::{ResumeReceiver, ResumeSender};
use crate::context::{Context, PeerError};
use crate::replica::Replica;
use crate::{Decision, EndorsedItem, Endorsements, FallbackStep, Item, Message};

#[derive(Default)]
pub(crate) struct Fallback {
    /// With this key a standby endorses items.
    leader_key: Option<SigningKey>,
    forwarder: Forwarder,
    /// Present on a validator or a standby while its term is an attempt at the final height.
    attempt: Option<Attempt>,
    /// The items of `attempt`, as this node has sent them.
    sent_items: Vec<Arc<EndorsedItem>>,
    /// The validators that have connected and not yet sent their certificates.
    connecting_validators: BTreeSet<NodeId>,
    final_height: Height,
    resume_sender: ResumeSender,
    resume_receiver: ResumeReceiver,
}

/// Returns the standbys of a validator, or the validators of a standby.
fn list_counterparts(context: &Context) -> Vec<NodeId> {
    match context.node.role {
        Role::Validator => context.chain.iter_node_ids(Role::Producer).collect(),
        Role::Producer => context.chain.iter_node_ids(Role::Validator).collect(),
        Role::Leader | Role::Archive => Vec::new(),
    }
}

impl Fallback {
    pub fn new(leader_key: Option<SigningKey>) -> Self {
        Self { leader_key, ..Self::default() }
    }

    pub fn attempt(&self) -> Option<&Attempt> {
        self.attempt.as_ref()
    }

    pub fn is_attempt_skipped(&self) -> bool {
        self.attempt().is_some_and(|attempt| self.resume_receiver.is_skipped(attempt.term()))
    }

    pub fn handle_connection(&mut self, context: &mut Context, replica: &Replica, peer: NodeId) {
        // While finality is on time, the leader's certificates reach `peer`.
        let is_late = context.get_slot_age(replica.certificates().final_block().slot)
            >= context.timing.progress_poll_age;
        if is_forwarded_to(context, peer) && (is_late || replica.certificates().term().is_attempt())
        {
            send_certificates(context, replica, &[peer]);
        }
        if list_counterparts(context).contains(&peer) {
            for item in &self.sent_items {
                context.send(peer, Message::Item(item.clone()));
            }
            self.connecting_validators.extend(peer.as_validator().map(NodeId::from));
        }
    }

    /// Notes that `sender` has sent its certificates.
    pub fn handle_progress(&mut self, replica: &Replica, sender: NodeId) {
        if self.connecting_validators.remove(&sender) {
            self.follow_height(replica);
            self.resume_sender.handle_returned_validator(sender);
        }
    }

    pub fn handle_resume(&mut self, context: &Context, sender: NodeId) {
        if let (Some(attempt), Role::Producer) = (&self.attempt, sender.role) {
            self.resume_receiver.handle_request(context, sender, attempt.term());
        }
    }

    /// The replica keeps an item that is too late for the next attempt.
    pub fn handle_item(
        &mut self,
        context: &mut Context,
        replica: &mut Replica,
        message: &EndorsedItem,
    ) -> Result<(), PeerError> {
        let high_qc = self.attempt().map_or(replica.certificates().high_qc(), Attempt::high_qc);
        let item = match &message.item {
            Item::Qc(qc) if qc.view() <= high_qc.view() => None,
            Item::Qc(qc) => Some(VerifiedItem::Qc(replica.resolve_qc(context.chain, qc)?)),
            Item::Block(signed) => {
                replica.handle_fallback_block(context, signed)?.map(VerifiedItem::Block)
            }
        };
        let endorsers = message.endorsements.keys();
        let other_count = endorsers.filter(|&&endorser| context.node != endorser.into()).count();
        if let Some(item) = item
            && self.attempt().is_some_and(|attempt| attempt.term() == message.term)
            && self.is_acceptable(context, &item, other_count)
        {
            if !message.verify(context.chain) {
                return Err(PeerError::Unverifiable { message: "endorsement" });
            }
            self.accept_item(context, replica, &item, message.endorsements.clone());
        }
        Ok(())
    }

    pub fn advance(&mut self, context: &mut Context, replica: &mut Replica) {
        // A timeout certificate has to arrive before the items of its attempt.
        self.forwarder.advance(context, replica);
        if !matches!(context.node.role, Role::Validator | Role::Producer) {
            return;
        }
        self.follow_height(replica);
        let is_entering = self.follow_term(context, replica);
        if is_entering {
            replica.remove_invalid_fallback_blocks();
        }
        if self.attempt.is_some() {
            let qc = VerifiedItem::Qc(replica.certificates().high_qc().clone());
            let blocks = replica.iter_fallback_blocks().cloned().map(VerifiedItem::Block);
            for item in Vec::from_iter([qc].into_iter().chain(blocks)) {
                if is_entering || self.is_acceptable(context, &item, 0) {
                    self.accept_item(context, replica, &item, Endorsements::new());
                }
            }
        }
        let is_invalid = |block| replica.tree().is_invalid(block);
        replica.set_chosen_block(self.attempt().and_then(|a| a.choose_block(is_invalid)));
        if context.node.role == Role::Producer {
            self.resume_sender.advance(context, replica);
        }
    }

    fn follow_height(&mut self, replica: &Replica) {
        let final_height = replica.certificates().final_block().height;
        if std::mem::replace(&mut self.final_height, final_height) != final_height {
            self.resume_sender = ResumeSender::default();
            self.resume_receiver = ResumeReceiver::default();
        }
    }

    /// Returns whether an attempt has started.
    fn follow_term(&mut self, context: &mut Context, replica: &Replica) -> bool {
        let certificates = replica.certificates();
        let term = certificates.term();
        let parent = certificates.final_block();
        if self.attempt.take_if(|old| (old.term(), old.parent()) != (term, parent)).is_some() {
            self.sent_items.clear();
        }
        if self.attempt.is_some() || !term.is_attempt() || term.get_height() < parent.height {
            return false;
        }
        let detail = format_args!("term {term}, final height {}", parent.height);
        context.record_decision(Decision::Fallback(FallbackStep::AttemptStarted), detail);
        let high_qc = certificates.high_qc().clone();
        self.attempt =
            Some(Attempt::new(context.timing, context.now.monotonic, term, parent, high_qc));
        true
    }

    fn is_acceptable(&self, context: &Context, item: &VerifiedItem, other_count: usize) -> bool {
        self.attempt().is_some_and(|attempt| {
            attempt.is_in_time(context.now.monotonic, context.node.role, other_count)
                && attempt.is_new(item)
        })
    }

    /// Adds `item` to the attempt and passes it on, with a standby's own endorsement.
    fn accept_item(
        &mut self,
        context: &mut Context,
        replica: &mut Replica,
        item: &VerifiedItem,
        endorsements: Endorsements,
    ) {
        let Some(attempt) = &mut self.attempt else { return };
        attempt.insert_item(item);
        let item = match item {
            VerifiedItem::Qc(qc) => Item::Qc(QuorumCertificate::clone(qc)),
            VerifiedItem::Block(block) => {
                replica.keep_fallback_block(block);
                Item::Block(block.signed_header().clone())
            }
        };
        let mut message = EndorsedItem { term: attempt.term(), item, endorsements };
        if let (Some(standby), Some(key)) = (context.node.as_producer(), &self.leader_key) {
            message.add_endorsement(context.chain, standby, key);
        }
        let message = Arc::new(message);
        context.multicast(list_counterparts(context), Message::Item(message.clone()));
        self.sent_items.push(message);
    }
}
