//! Spreads the certificates that no proposal carries as its justification.
//!
//! Receipts wait for the producers only, so they get a certificate first. Verifying one is a large
//! part of a validator's work. When blocks follow each other closely, the validators therefore take
//! turns, and each learns of several final blocks at once.

use std::time::Duration;

use hinterland_types::Role;

use crate::Instant;
use crate::context::Context;
use crate::replica::Replica;

/// The time in which every validator has one turn.
const TURN_PERIOD: Duration = Duration::from_millis(200);

#[derive(Default)]
pub(super) struct Announcer {
    /// When the validators get the certificate. The delay keeps their verification and fsync from
    /// competing with a producer's on a shared host.
    due_at: Option<Instant>,
    /// How many validators do not get it.
    omitted_count: usize,
    /// The position of the first validator that gets it.
    next_position: usize,
    /// When the latest confirmation round was certified.
    confirmed_at: Instant,
}

impl Announcer {
    /// Selects the recipients of the highest certificate, which this leader has just formed.
    pub fn select_recipients(&mut self, context: &Context, replica: &Replica) {
        let (qc, now) = (replica.certificates.high_qc(), context.now.monotonic);
        self.omitted_count = 0;
        if qc.get_finalized_block() == Some(qc.block()) {
            let elapsed = now.duration_since(std::mem::replace(&mut self.confirmed_at, now));
            let validator_count = context.chain.count_nodes(Role::Validator) as u128;
            let remaining_us = TURN_PERIOD.saturating_sub(elapsed).as_micros();
            self.omitted_count =
                (validator_count * remaining_us / TURN_PERIOD.as_micros()) as usize;
        }
    }

    /// Returns whether some validators do not get the highest certificate.
    pub fn is_partial(&self) -> bool {
        self.omitted_count > 0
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
