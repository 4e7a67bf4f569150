//! Decides when a standby hands back to a dedicated leader.

use std::time::Duration;

use hinterland_types::{Role, Slot, Term};

use super::failure_detector::FailureDetector;
use crate::Instant;
use crate::context::Context;
use crate::replica::Certificates;

const INITIAL_DELAY: Duration = Duration::from_secs(3);
const MAX_BACKOFF_EXPONENT: u32 = 8;
/// A dedicated leader's term that ends sooner doubles the delay. A longer one resets it.
const STABLE_TERM_DURATION: Duration = Duration::from_secs(60);

#[derive(Default)]
pub(super) struct Handback {
    term: Term,
    leader_since: Instant,
    backoff_exponent: u32,
    /// The slot in which this node started.
    first_slot: Option<Slot>,
}

impl Handback {
    /// Until a block of this node's lifetime is final, the whole network may be starting. A term
    /// that ends then says nothing about its leader.
    pub fn observe_term(&mut self, context: &Context, certificates: &Certificates) {
        let term = certificates.regular_term();
        let first_slot =
            *self.first_slot.get_or_insert(context.chain.get_slot_at(context.now.wall));
        let previous_leader = context.chain.get_leader(std::mem::replace(&mut self.term, term));
        if previous_leader == context.chain.get_leader(term) {
            return;
        }
        let now = context.now.monotonic;
        if certificates.final_block().slot > first_slot && previous_leader.role == Role::Leader {
            self.backoff_exponent = match now >= self.leader_since + STABLE_TERM_DURATION {
                true => 0,
                false => (self.backoff_exponent + 1).min(MAX_BACKOFF_EXPONENT),
            };
        }
        self.leader_since = now;
    }

    /// Returns the term of a live dedicated leader in the next rotation, once the delay has passed.
    /// Each rotation tries another leader first, because the one that failed may still be alive.
    pub fn choose_term(&self, context: &Context, detector: &FailureDetector) -> Option<Term> {
        let chain = context.chain;
        let due_at = self.leader_since + INITIAL_DELAY * (1 << self.backoff_exponent);
        if context.node.role != Role::Producer || context.now.monotonic < due_at {
            return None;
        }
        let rotation = self.term.get_offset() / chain.rotation_length() + 1;
        let leader_count = chain.count_nodes(Role::Leader) as u64;
        (rotation..rotation + leader_count)
            .map(|index| rotation * chain.rotation_length() + index % leader_count)
            .map(|offset| Term::from_offset(self.term.get_height(), offset))
            .find(|&term| detector.is_alive(context, chain.get_leader(term)))
    }
}
