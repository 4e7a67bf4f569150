//! Spreads the certificates that no proposal carries as its justification.
//!
//! Receipts wait for the producers only, so they get a certificate first. Verifying one is a large
//! part of a validator's work. When blocks follow each other closely, the validators therefore take
//! turns, and each learns of several final blocks at once.

use std::time::Duration;

use hinterland_types::{BlockRef, Role};

use crate::Instant;
use crate::context::Context;
use crate::replica::{Replica, VerifiedQc};

/// The time in which every validator has one turn.
const TURN_PERIOD: Duration = Duration::from_millis(200);

#[derive(Default)]
pub(super) struct Announcer {
    /// When the validators get the certificate. The delay keeps their verification and fsync from
    /// competing with a producer's on a shared host.
    due_at: Option<Instant>,
    /// How many validators do not get it.
    omitted_count: usize,
    /// If some do not, the justification of that confirmation round, until the next proposal.
    known_qc: Option<VerifiedQc>,
    /// The position of the first validator that gets it.
    next_position: usize,
    /// When the latest confirmation round was certified.
    confirmed_at: Instant,
}

impl Announcer {
    /// Selects the recipients of the highest certificate, which this leader has just formed for
    /// a proposal with `justify`.
    pub fn select_recipients(&mut self, context: &Context, replica: &Replica, justify: VerifiedQc) {
        let (qc, now) = (replica.certificates.high_qc(), context.now.monotonic);
        self.omitted_count = 0;
        if qc.get_finalized_block() == Some(qc.block()) {
            let elapsed = now.duration_since(std::mem::replace(&mut self.confirmed_at, now));
            let validator_count = context.chain.count_nodes(Role::Validator) as u128;
            let remaining_us = TURN_PERIOD.saturating_sub(elapsed).as_micros();
            self.omitted_count =
                (validator_count * remaining_us / TURN_PERIOD.as_micros()) as usize;
        }
        self.known_qc = (self.omitted_count > 0).then_some(justify);
    }

    /// Returns the justification for a proposal of `block`. That is `qc`, unless `block` is new and
    /// `qc` certifies a confirmation round that only some validators learn of. It is then that
    /// round's justification, which names the same block and which every validator has verified.
    pub fn choose_justify(&mut self, qc: VerifiedQc, block: BlockRef) -> VerifiedQc {
        let is_equivalent = |known: &VerifiedQc| {
            known.view() == qc.data.justify_view && known.block() == qc.block()
        };
        self.known_qc
            .take()
            .filter(|known| block != qc.block() && is_equivalent(known))
            .unwrap_or(qc)
    }

    pub fn end_term(&mut self) {
        self.known_qc = None;
    }

    /// `is_carried` states that a proposal has sent the highest certificate to every node.
    pub fn advance(
        &mut self,
        context: &mut Context,
        replica: &Replica,
        has_new_qc: bool,
        is_carried: bool,
    ) {
        if is_carried {
            self.due_at = None;
        } else if has_new_qc {
            context.send_to_leaders(replica.create_progress_message());
            self.due_at = Some(context.now.monotonic + context.timing.announcement_delay);
        }
        if self.due_at.take_if(|at| context.has_passed(*at)).is_some() {
            let mut validators: Vec<_> = context.chain.iter_node_ids(Role::Validator).collect();
            let validator_count = validators.len();
            validators.rotate_left(self.next_position);
            validators.truncate(validator_count - self.omitted_count);
            self.next_position = (self.next_position + validators.len()) % validator_count;
            let recipients =
                validators.into_iter().chain(context.chain.iter_node_ids(Role::Archive));
            context.multicast(recipients, replica.create_progress_message());
        }
    }
}
