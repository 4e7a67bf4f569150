//! Sends the certificates that this node has formed.
//!
//! The term's leader serves every validator, and another collector those of its own region.
//! Receipts wait for the producers only, so they get a finalizing certificate first. Verifying one
//! is a large part of a validator's work. When blocks follow each other closely, the validators
//! therefore take turns, and each learns of several final blocks at once.

use hinterland_types::{NodeId, Role, View};

use crate::Instant;
use crate::context::Context;
use crate::replica::{Certificates, VerifiedQc};

#[derive(Default)]
pub(super) struct Announcer {
    /// When the validators get a finalizing certificate. The delay keeps their verification and fsync
    /// from competing with a producer's on a shared host.
    due_at: Option<Instant>,
}

impl Announcer {
    /// The leader's open proposal carries the certificate of `justify_view`.
    pub fn poll_announcements(
        &mut self,
        context: &mut Context,
        certificates: &Certificates,
        new_qcs: impl Iterator<Item = VerifiedQc>,
        justify_view: Option<View>,
    ) {
        // `fallback::forwarder` sends every certificate of an attempt.
        for qc in new_qcs.filter(|_| !certificates.term().is_attempt()) {
            if qc.get_finalized_block().is_some() {
                context.send_to_leaders(certificates.create_message());
                self.due_at
                    .get_or_insert(context.now.monotonic + context.timing.announcement_delay);
            } else if justify_view != Some(qc.view()) {
                let recipients = list_served_validators(context, certificates);
                let recipients = recipients.into_iter().chain(context.iter_leaders());
                context.multicast(recipients, certificates.create_message());
            }
        }
        if self.due_at.take_if(|due_at| context.poll_deadline(*due_at)).is_none() {
            return;
        }
        let height = certificates.final_block().height;
        let mut recipients = list_served_validators(context, certificates);
        recipients.retain(|node| {
            (height.0 + u64::from(node.index))
                .is_multiple_of(context.timing.announcement_turn_count)
        });
        recipients.extend(context.chain.iter_node_ids(Role::Archive));
        context.multicast(recipients, certificates.create_message());
    }
}

fn list_served_validators(context: &Context, certificates: &Certificates) -> Vec<NodeId> {
    let serves_all = context.chain.is_leader(context.node, certificates.term());
    let validators = context.chain.iter_node_ids(Role::Validator);
    validators.filter(|&node| serves_all || context.share_region(context.node, node)).collect()
}
