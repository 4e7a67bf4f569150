//! A submitted trade, and the interface through which the core reports on it.

use std::time::Instant;

use hinterland_types::{Intent, Trade};

use crate::resolution::{BatchTiming, Resolution};

slotmap::new_key_type! {
    /// Refers to a submission. It becomes invalid when the submission is resolved.
    pub struct EntryKey;
}

/// `R` tells the driver who receives the resolution.
pub struct QueuedTrade<R> {
    pub trade: Trade,
    pub intent: Intent,
    /// The time of the call, which orders it among the submissions of other processes.
    pub called_at: Instant,
    pub recipient: R,
}

/// Returns whether a submission with `later_intent` keeps an earlier one of its identity from being
/// sent. A plain confirmation overtakes nothing, and nothing overtakes a withdrawal, which is permanent.
pub fn overtakes_submission(
    later_intent: Intent,
    earlier_intent: Intent,
    has_same_terms: bool,
) -> bool {
    match (later_intent.to_original(), earlier_intent) {
        (_, Intent::Withdraw) => false,
        (Intent::Withdraw, _) => has_same_terms,
        (Intent::Replace, _) => !has_same_terms,
        _ => false,
    }
}

impl<R> QueuedTrade<R> {
    pub(crate) fn differs_from(&self, intent: Intent, trade: &Trade) -> bool {
        self.intent.to_original() != intent.to_original() || self.trade != *trade
    }

    /// Estimates the memory of the entry, its index and its encoding in a batch.
    pub fn count_bytes(&self) -> usize {
        2 * (size_of::<Self>() + self.trade.trade_id.as_str().len())
    }
}

/// Receives what one verified answer reveals about the submissions.
pub trait UpdateSink<R> {
    /// Reports an executed batch. The batches of a block precede its other updates.
    fn add_batch(&mut self, timing: BatchTiming);

    /// Reports that the confirmation has executed and awaits the other party's.
    fn add_pending(&mut self, recipient: &mut R);

    /// Reports that the confirmation got `quota_exceeded`, and waits for a retry.
    fn add_over_quota(&mut self, recipient: &R);

    /// Reports that the ledger has answered, even if the resolution still needs a read.
    fn add_answer(&mut self, _recipient: &R) {}

    /// Ends the submission.
    fn add_resolution(&mut self, queued: QueuedTrade<R>, resolution: Resolution);
}
