//! Passes certificates between the validators and the leaders, so that one honest standby gives every
//! honest node the same term and final block within 2δ.

use hinterland_types::{Height, NodeId, Role, Term, View};

use crate::Message;
use crate::context::Context;
use crate::replica::Replica;

#[derive(Default)]
pub(super) struct Forwarder {
    /// The term, the regular term and, in an attempt, the highest view that have been forwarded.
    terms: (Term, Term, Option<View>),
    final_height: Height,
}

impl Forwarder {
    pub fn advance(&mut self, context: &mut Context, replica: &Replica) {
        let certificates = replica.certificates();
        let term = certificates.term();
        let high_view = term.is_attempt().then(|| certificates.high_qc().view());
        let terms = (term, certificates.regular_term(), high_view);
        let final_height = certificates.final_block().height;
        let has_new_proof = final_height != self.final_height;
        let recipients = if terms != self.terms || (has_new_proof && term.is_attempt()) {
            let peers = context.connected_peers.iter().copied();
            peers.filter(|&peer| is_forwarded_to(context, peer)).collect()
        } else if has_new_proof
            && context.poll_deadline(replica.progress_at() + context.timing.forwarding_delay)
        {
            super::list_counterparts(context)
        } else {
            return;
        };
        *self = Self { terms, final_height };
        send_certificates(context, replica, &recipients);
    }
}

pub(super) fn is_forwarded_to(context: &Context, peer: NodeId) -> bool {
    match context.node.role {
        Role::Leader | Role::Producer => true,
        Role::Validator => matches!(peer.role, Role::Leader | Role::Producer),
        Role::Archive => false,
    }
}

pub(super) fn send_certificates(context: &mut Context, replica: &Replica, recipients: &[NodeId]) {
    context.multicast(recipients.iter().copied(), replica.create_progress_message());
    if replica.certificates().term().is_attempt() {
        let proof = replica.certificates().create_regular_term_proof();
        context.multicast(recipients.iter().copied(), Message::Progress(proof.into()));
    }
}
