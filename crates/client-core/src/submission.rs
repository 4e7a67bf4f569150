//! A submitted trade, and the interface through which the core reports on it.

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
    pub recipient: R,
}

impl<R> QueuedTrade<R> {
    /// `earlier` has the same identity, and other terms or another intent. A plain confirmation undoes
    /// nothing, and a replacement does not undo the confirmation of its own terms.
    pub(crate) fn supersedes_submission(&self, earlier: &Self) -> bool {
        match self.intent.to_original() {
            Intent::Withdraw => true,
            Intent::Replace => self.trade != earlier.trade || earlier.intent == Intent::Withdraw,
            _ => false,
        }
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
