//! Submissions in memory, and the delivery of their resolutions to the callers.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Instant;

use hinterland_client_core::resolution::{BatchTiming, Resolution};
use hinterland_client_core::submission::{self, UpdateSink};
use hinterland_client_core::tracker;
use hinterland_types::Trade;
use tokio::sync::{mpsc, oneshot};

pub(crate) type QueuedTrade = submission::QueuedTrade<Recipient>;
pub(crate) type Duplicate = tracker::Duplicate<Recipient>;

/// What one verified answer from a node revealed about the trades of a [`crate::BulkSubmitter`].
#[derive(Debug)]
pub struct Updates {
    /// When verification of the answer finished.
    pub verified_at: Instant,
    /// Each submission's tag appears exactly once, here or in `superseded_tags`.
    pub resolutions: Vec<(u64, Resolution)>,
    /// Empty without [`crate::BulkSubmitter::with_superseding`] or `stop_trade`.
    pub superseded_tags: Vec<u64>,
    /// The tags whose confirmations have executed and await the other party's.
    pub pending_tags: Vec<u64>,
    /// The tags that got `quota_exceeded` and wait for a retry. A tag appears once per refusal.
    pub over_quota_tags: Vec<u64>,
    /// The client's batches that the block executed, whichever submitter their trades came from.
    pub batches: Vec<BatchTiming>,
}

/// The `Arc` identifies a submitter, and keeps the reference counts of clients that share a
/// channel on separate cache lines.
pub(crate) type UpdateSender = Arc<mpsc::UnboundedSender<Updates>>;

pub(crate) enum Recipient {
    Future { resolution: oneshot::Sender<Resolution>, pending: Option<oneshot::Sender<()>> },
    Bulk { sender: UpdateSender, tag: u64, may_supersede: bool },
}

impl Recipient {
    pub fn may_supersede(&self) -> bool {
        matches!(self, Self::Bulk { may_supersede: true, .. })
    }
}

/// Selects the submission that [`crate::BulkSubmitter::stop_trade`] stops.
pub(crate) struct TradeStop {
    pub trade: Trade,
    pub sender: UpdateSender,
    pub tag: u64,
}

impl TradeStop {
    pub fn has_recipient(&self, recipient: &Recipient) -> bool {
        matches!(recipient, Recipient::Bulk { sender, tag, .. }
            if *tag == self.tag && Arc::ptr_eq(sender, &self.sender))
    }
}

/// Collects what one verified answer reveals.
pub(crate) struct Delivery {
    verified_at: Instant,
    groups: Vec<(UpdateSender, Updates)>,
    futures: Vec<(oneshot::Sender<Resolution>, Resolution)>,
    released_bytes: usize,
    batches: Vec<BatchTiming>,
}

impl Delivery {
    pub fn new(verified_at: Instant) -> Self {
        Self {
            verified_at,
            groups: Vec::new(),
            futures: Vec::new(),
            released_bytes: 0,
            batches: Vec::new(),
        }
    }

    /// Frees the queue's capacity and then notifies the callers that still listen.
    pub fn send_updates(self, queued_bytes: &AtomicUsize) {
        queued_bytes.fetch_sub(self.released_bytes, Ordering::Relaxed);
        for (sender, updates) in self.groups {
            let _ = sender.send(updates);
        }
        for (sender, resolution) in self.futures {
            let _ = sender.send(resolution);
        }
    }

    pub fn add_superseded(&mut self, queued: QueuedTrade) {
        self.released_bytes += queued.count_bytes();
        if let Recipient::Bulk { sender, tag, .. } = queued.recipient {
            self.get_group(&sender).superseded_tags.push(tag);
        }
    }

    fn get_group(&mut self, sender: &UpdateSender) -> &mut Updates {
        let index = self.groups.iter().rposition(|(other, _)| Arc::ptr_eq(other, sender));
        let index = index.unwrap_or_else(|| {
            let verified_at = self.verified_at;
            let batches = self.batches.clone();
            let updates = Updates {
                verified_at,
                resolutions: vec![],
                superseded_tags: vec![],
                pending_tags: vec![],
                over_quota_tags: vec![],
                batches,
            };
            self.groups.push((sender.clone(), updates));
            self.groups.len() - 1
        });
        &mut self.groups[index].1
    }
}

impl UpdateSink<Recipient> for Delivery {
    fn add_batch(&mut self, timing: BatchTiming) {
        self.batches.push(timing);
    }

    fn add_resolution(&mut self, queued: QueuedTrade, resolution: Resolution) {
        self.released_bytes += queued.count_bytes();
        match queued.recipient {
            Recipient::Future { resolution: sender, .. } => self.futures.push((sender, resolution)),
            Recipient::Bulk { sender, tag, .. } => {
                self.get_group(&sender).resolutions.push((tag, resolution));
            }
        }
    }

    /// The submitter gets the block's `batches`, even without another update.
    fn add_answer(&mut self, recipient: &Recipient) {
        if let Recipient::Bulk { sender, .. } = recipient {
            self.get_group(sender);
        }
    }

    fn add_over_quota(&mut self, recipient: &Recipient) {
        if let Recipient::Bulk { sender, tag, .. } = recipient {
            self.get_group(sender).over_quota_tags.push(*tag);
        }
    }

    fn add_pending(&mut self, recipient: &mut Recipient) {
        match recipient {
            Recipient::Future { pending, .. } => {
                pending.take().map(|sender| sender.send(()));
            }
            Recipient::Bulk { sender, tag, .. } => self.get_group(sender).pending_tags.push(*tag),
        }
    }
}
