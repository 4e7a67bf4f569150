//! The instants before a slot at which the client flushes its queue.

use std::sync::Arc;
use std::time::{Duration, Instant};

use hinterland_types::{Chain, EpochRegistry, Role, Slot};

use crate::clock::{Now, get_slot_time};
use crate::router::Router;

/// The time that a batch has to reach another producer after a timeout.
const RESEND_MARGIN: Duration = Duration::from_millis(12);
/// Long enough for the nodes to verify the middle batches before the block arrives.
const MIDDLE_MARGIN: Duration = Duration::from_millis(20);
/// Long enough for another producer to pass the shared batches on to the primary.
const SHARED_MARGIN: Duration = Duration::from_millis(100);
/// With a shorter block interval a missed slot costs less than the signatures of further batches.
const MIN_SPLIT_INTERVAL: Duration = Duration::from_millis(200);
/// Up to this number of validators, the primary alone streams a slot's trades in time.
const MAX_UNSHARED_VALIDATORS: usize = 300;
/// The same for the copies of a block's confirmations. The primary takes about 120 ms to send these.
const MAX_UNSHARED_COPIES: usize = 600_000;

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Step {
    /// In a large or busy network, lets all producers share the work of sending trades to every node.
    Shared,
    /// Sends most of the slot's trades, early enough to resend them if the producer is silent.
    Early,
    /// Limits the cost of a last flush that misses the slot to the trades of a short margin.
    Middle,
    /// As late as the acknowledgement time allows.
    Last,
}

const STEPS: [Step; 4] = [Step::Shared, Step::Early, Step::Middle, Step::Last];

pub(crate) struct Schedule {
    chain: Arc<Chain>,
    epochs: EpochRegistry,
    slot: Slot,
    next_step: Option<Step>,
    /// The confirmations that the next block is expected to hold.
    expected_block_size: u32,
}

impl Schedule {
    pub fn new(epochs: EpochRegistry) -> Self {
        Self {
            chain: epochs.get_chain(),
            epochs,
            slot: Slot(0),
            next_step: None,
            expected_block_size: 0,
        }
    }

    /// Lowers the expectation by at most half, because a backlog follows the empty block of a stall.
    pub fn record_block_size(&mut self, confirmation_count: u32) {
        self.expected_block_size = confirmation_count.max(self.expected_block_size / 2);
    }

    /// Returns the slot whose primary should get a batch that leaves now.
    pub fn get_target_slot(&self, now: Now) -> Slot {
        self.slot.max(now.get_next_slot(&self.chain))
    }

    /// Returns whether a batch that leaves now should go to any producer, not to the primary.
    pub fn is_sharing(&self) -> bool {
        self.next_step == Some(Step::Early) && self.exceeds_primary_capacity()
    }

    fn exceeds_primary_capacity(&self) -> bool {
        let chain = self.epochs.get_chain();
        chain.count_nodes(Role::Validator) > MAX_UNSHARED_VALIDATORS
            || self.expected_block_size as usize * chain.count_nodes(Role::Validator)
                > MAX_UNSHARED_COPIES
    }

    /// Schedules the earliest step that is still ahead, unless one is scheduled.
    pub fn select_next_step(&mut self, now: Now, router: &Router) {
        let mut slot = now.get_next_slot(&self.chain);
        while self.next_step.is_none() {
            self.slot = slot;
            let is_ahead = |&step: &Step| !self.get_delay(step, now, router).is_zero();
            self.next_step = STEPS.into_iter().find(is_ahead);
            slot = slot.next();
        }
    }

    pub fn get_deadline(&self, now: Now, router: &Router) -> Option<Instant> {
        self.next_step.map(|step| now.instant + self.get_delay(step, now, router))
    }

    /// Returns whether a step is due, and if so schedules the first one that is not.
    pub fn take_due_step(&mut self, now: Now, router: &Router) -> bool {
        let Some(next_step) = self.next_step else { return false };
        // The estimate can move backward when the system clock is set.
        if self.get_delay(next_step, now, router) > 2 * self.chain.parameters().block_interval() {
            self.next_step = None;
            return true;
        }
        let is_due =
            |&step: &Step| step >= next_step && self.get_delay(step, now, router).is_zero();
        let Some(due_step) = STEPS.into_iter().rfind(is_due) else { return false };
        self.next_step = STEPS.into_iter().find(|&step| step > due_step);
        true
    }

    fn get_delay(&self, step: Step, now: Now, router: &Router) -> Duration {
        let primary = router.get_primary(self.slot);
        let producer = router.select_producer(now.instant, self.slot, |_| false).unwrap_or(primary);
        // Another recipient has to pass the batch on to the primary.
        let last_lead = router.get_flush_lead(producer).max(router.get_flush_lead(primary));
        let timeout = router.get_acknowledgement_timeout(producer);
        let substitute = router.select_producer(now.instant, self.slot, |other| other == producer);
        let resend_lead = last_lead.max(router.get_flush_lead(substitute.unwrap_or(producer)));
        let early_lead = resend_lead + RESEND_MARGIN + timeout;
        let lead = match step {
            _ if self.chain.parameters().block_interval() < MIN_SPLIT_INTERVAL => last_lead,
            Step::Shared if self.exceeds_primary_capacity() => early_lead + SHARED_MARGIN,
            Step::Shared | Step::Early => early_lead,
            // The longer the time since the early flush, the more a late middle flush costs.
            Step::Middle => last_lead + MIDDLE_MARGIN.max(timeout / 4),
            Step::Last => last_lead,
        };
        get_slot_time(&self.chain, self.slot).saturating_sub(now.estimate + lead)
    }
}
