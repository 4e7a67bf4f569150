//! Passes certificates between the validators and the leaders, so that one honest standby gives every
//! honest node the same term within 2δ, and the same final block within 4δ.

use std::collections::BTreeMap;

use hinterland_types::{Height, NodeId, Role, Term, View};

use crate::context::Context;
use crate::replica::{Certificates, Replica};
use crate::{Instant, Message, Progress};

#[derive(Default)]
pub(crate) struct Forwarder {
    /// The term, the regular term and, in an attempt, the certified views that have been forwarded.
    terms: (Term, Term, Vec<View>),
    final_height: Height,
    /// The final height that each peer has last sent. A false one deprives only its sender.
    reported_heights: BTreeMap<NodeId, Height>,
    /// The greatest final height that a validator has sent, and when the first one has.
    first_report: (Height, Instant),
}

impl Forwarder {
    pub fn handle_progress(&mut self, context: &Context, sender: NodeId, progress: &Progress) {
        let height = progress.get_final_height();
        self.reported_heights.insert(sender, height);
        if sender.role == Role::Validator && height > self.first_report.0 {
            self.first_report = (height, context.now.monotonic);
        }
    }

    /// Returns when the proof of `final_height` is forwarded. In a large network a standby's wait begins with
    /// the first report of a validator, or else when those are due.
    fn get_deadline(&self, context: &Context, replica: &Replica, final_height: Height) -> Instant {
        let role = context.node.role;
        let mut start = replica.progress_at();
        if let (Some(lazy_delay), Role::Producer) = (context.timing.lazy_forwarding_delay, role) {
            start = match self.first_report {
                (height, reported_at) if height >= final_height => {
                    reported_at.min(start + lazy_delay)
                }
                _ => start + lazy_delay,
            };
        }
        start + context.timing.get_forwarding_delay(role)
    }

    /// A standby waits a round trip longer than the validators. On a healthy chain all of them have
    /// reported the new height by then, and it sends nothing.
    pub fn poll_forwarding(&mut self, context: &mut Context, replica: &Replica) {
        let certificates = replica.certificates();
        let term = certificates.term();
        let qcs = certificates.iter_unfinalized_qcs().filter(|_| term.is_attempt());
        let terms = (term, certificates.regular_term(), qcs.map(|qc| qc.view()).collect());
        let final_height = certificates.final_block().height;
        let has_new_proof = final_height != self.final_height;
        let recipients = if terms != self.terms || (has_new_proof && term.is_attempt()) {
            let peers = context.connected_peers.iter().copied();
            peers.filter(|&peer| is_forwarded_to(context, peer)).collect()
        } else if has_new_proof
            && context.poll_deadline(self.get_deadline(context, replica, final_height))
        {
            let mut peers = super::list_counterparts(context);
            peers.retain(|peer| self.reported_heights.get(peer) < Some(&final_height));
            peers
        } else {
            return;
        };
        self.terms = terms;
        self.final_height = final_height;
        send_certificates(context, certificates, &recipients);
    }
}

/// While finality is on time, the leader's certificates reach a `peer` that has connected.
pub(super) fn repeat_certificates(
    context: &mut Context,
    certificates: &Certificates,
    peer: NodeId,
) {
    let age = context.get_slot_age(certificates.final_block().slot);
    if is_forwarded_to(context, peer)
        && (age >= context.timing.progress_poll_age || certificates.term().is_attempt())
    {
        send_certificates(context, certificates, &[peer]);
    }
}

fn is_forwarded_to(context: &Context, peer: NodeId) -> bool {
    context.node.role.can_lead() || (context.node.role == Role::Validator && peer.role.can_lead())
}

fn send_certificates(context: &mut Context, certificates: &Certificates, recipients: &[NodeId]) {
    let further = certificates.term().is_attempt().then(|| certificates.list_lower_certificates());
    for progress in [certificates.create_progress()].into_iter().chain(further.unwrap_or_default())
    {
        context.multicast(recipients.iter().copied(), Message::Progress(progress.into()));
    }
}
