//! Ends a stall without a leader. Validators and standbys agree on a block in an *attempt*, and
//! `validator::attempt_rounds` votes for it.

mod attempt;
mod blocks;
mod forwarder;
mod responsiveness;
mod resume;

use std::sync::Arc;

use hinterland_types::{BlockRef, NodeId, QuorumCertificate, Role, SigningKey};

use self::attempt::VerifiedItem;
pub(crate) use self::attempt::{Attempt, AttemptPhase};
pub(crate) use self::blocks::FallbackBlocks;
use self::forwarder::Forwarder;
pub(crate) use self::responsiveness::Responsiveness;
use self::resume::Resume;
use crate::context::{Context, PeerError};
use crate::replica::{BlockTree, Certificates, Demand, Replica};
use crate::{Decision, EndorsedItem, Endorsements, FallbackStep, Item, Message};

pub(crate) struct Fallback {
    /// With this key a standby endorses items.
    leader_key: Option<SigningKey>,
    pub forwarder: Forwarder,
    pub blocks: FallbackBlocks,
    pub resume: Resume,
    pub responsiveness: Responsiveness,
    /// Present on a validator or a standby while its term is an attempt at the final height.
    attempt: Option<Attempt>,
    /// The items of `attempt`, as this node has sent them.
    sent_items: Vec<Arc<EndorsedItem>>,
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
    pub fn new(leader_key: Option<SigningKey>, final_block: BlockRef) -> Self {
        Self {
            leader_key,
            forwarder: Forwarder::default(),
            blocks: FallbackBlocks::new(final_block),
            resume: Resume::default(),
            responsiveness: Responsiveness::default(),
            attempt: None,
            sent_items: Vec::new(),
        }
    }

    pub fn attempt(&self) -> Option<&Attempt> {
        self.attempt.as_ref()
    }

    /// Returns the block to vote for in the attempt. Round 1 needs no agreement, so before the close
    /// any held fallback block will do.
    pub fn find_choice(&self, context: &Context, tree: &BlockTree) -> Option<BlockRef> {
        let attempt = self.attempt()?;
        let is_open = attempt.get_phase(context.now.monotonic).0 == AttemptPhase::Open;
        let held = self.blocks.iter().filter(|_| is_open).map(|block| block.to_ref());
        attempt.choose_block(held, |block| tree.is_invalid(block))
    }

    pub fn handle_connection(&mut self, context: &mut Context, replica: &Replica, peer: NodeId) {
        forwarder::repeat_certificates(context, replica.certificates(), peer);
        self.blocks.repeat_own_block(context, peer);
        self.responsiveness.handle_connection(context, peer);
        if list_counterparts(context).contains(&peer) {
            self.sent_items.iter().for_each(|item| context.send(peer, Message::Item(item.clone())));
            self.resume.handle_connection(peer);
        }
    }

    /// `certificates` keeps a certificate that is too late for the next attempt.
    pub fn handle_item(
        &mut self,
        context: &mut Context,
        certificates: &mut Certificates,
        message: &EndorsedItem,
    ) -> Result<(), PeerError> {
        let high_view = self.attempt().map_or(certificates.high_qc(), Attempt::high_qc).view();
        let item = match &message.item {
            Item::Qc(qc) if qc.view() > high_view => {
                Some(VerifiedItem::Qc(certificates.resolve_qc(context.chain, qc)?))
            }
            // Otherwise a block from before a producer's repair could disqualify it in every attempt.
            Item::Block(signed) if message.endorsements.contains_key(&signed.header.producer) => {
                self.blocks.verify_block(context, signed)?.map(VerifiedItem::Block)
            }
            Item::Qc(_) | Item::Block(_) => None,
        };
        let endorsers = message.endorsements.keys();
        let other_count = endorsers.filter(|&&endorser| context.node != endorser.into()).count();
        if let (Some(item), Some(attempt)) = (item, &self.attempt)
            && attempt.term() == message.term
            && attempt.admits_item(context, &item, other_count)
        {
            if !message.verify(context.chain) {
                return Err(PeerError::Unverifiable { message: "endorsement" });
            }
            self.accept_item(context, item, message.endorsements.clone());
        }
        Ok(())
    }

    pub fn poll_attempt(&mut self, context: &mut Context, replica: &Replica, demand: &mut Demand) {
        // A timeout certificate has to arrive before the items of its attempt.
        self.forwarder.poll_forwarding(context, replica);
        self.responsiveness.observe_term(context, replica);
        let certificates = replica.certificates();
        if self.blocks.parent() != certificates.final_block() {
            self.blocks = FallbackBlocks::new(certificates.final_block());
            self.resume.start_height();
            self.attempt = None;
        }
        self.follow_term(context, certificates);
        if self.leader_key.is_some() {
            self.blocks.build_own_block(context, replica, demand);
        }
        let own_block = self.blocks.find_own_block(context).cloned();
        self.resume.poll_request(context, certificates.term(), own_block.is_some());
        // A validator leaves the attempt's own certificates to the standbys. If it has started late, it
        // could otherwise lock one that all others refuse, and lose its vote in round 3.
        let high_qc = Some(certificates.high_qc())
            .filter(|qc| self.leader_key.is_some() || qc.view().term != certificates.term());
        let high_qc = high_qc.cloned().map(VerifiedItem::Qc);
        for item in high_qc.into_iter().chain(own_block.map(VerifiedItem::Block)) {
            if self.attempt().is_some_and(|attempt| attempt.admits_item(context, &item, 0)) {
                self.accept_item(context, item, Endorsements::new());
            }
        }
        let accepted = self.attempt.iter().flat_map(Attempt::iter_blocks);
        demand.blocks.extend(self.find_choice(context, replica.tree()));
        demand.fallback_blocks.extend(self.blocks.iter().chain(accepted).cloned());
        // An invalid block that left the tree would become the choice again.
        let blocks = demand.fallback_blocks.iter().map(|block| block.to_ref());
        demand.blocks.extend(blocks.filter(|&block| replica.tree().is_invalid(block)));
    }

    fn follow_term(&mut self, context: &mut Context, certificates: &Certificates) {
        let term = certificates.term();
        if self.attempt().is_some_and(|attempt| attempt.term() == term) {
            return;
        }
        self.attempt = None;
        self.sent_items.clear();
        let parent = certificates.final_block();
        if term.is_attempt()
            && term.get_height() >= parent.height
            && matches!(context.node.role, Role::Validator | Role::Producer)
        {
            let detail = format_args!("term {term}, final height {}", parent.height);
            context.record_decision(Decision::Fallback(FallbackStep::AttemptStarted), detail);
            let qc = certificates.high_qc();
            let now = context.now.monotonic;
            self.attempt = Some(Attempt::new(context.timing, now, term, parent, qc.clone()));
            self.accept_item(context, VerifiedItem::Qc(qc.clone()), Endorsements::new());
        }
    }

    /// Adds `item` to the attempt and passes it on, with a standby's own endorsement.
    fn accept_item(
        &mut self,
        context: &mut Context,
        item: VerifiedItem,
        endorsements: Endorsements,
    ) {
        let Some(attempt) = &mut self.attempt else { return };
        attempt.insert_item(&item);
        let item = match item {
            VerifiedItem::Qc(qc) => Item::Qc(QuorumCertificate::clone(&qc)),
            VerifiedItem::Block(block) => Item::Block(block.signed_header().clone()),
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
