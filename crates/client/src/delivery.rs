//! Submissions in memory, and the delivery of their resolutions to the callers.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Instant;

use hinterland_types::{Intent, Trade};
use tokio::sync::{mpsc, oneshot};

use crate::{BatchTiming, Resolution, Updates};

/// The `Arc` identifies a submitter, and keeps the reference counts of clients that share a
/// channel on separate cache lines.
pub(crate) type UpdateSender = Arc<mpsc::UnboundedSender<Updates>>;

pub(crate) enum Recipient {
    Future { resolution: oneshot::Sender<Resolution>, pending: Option<oneshot::Sender<()>> },
    Bulk { sender: UpdateSender, tag: u64 },
}

pub(crate) struct QueuedTrade {
    pub trade: Trade,
    pub intent: Intent,
    pub recipient: Recipient,
}

impl QueuedTrade {
    /// Estimates the memory of the entry, its index and its encoding in a batch.
    pub fn count_bytes(&self) -> usize {
        2 * (size_of::<Self>() + self.trade.trade_id.as_str().len())
    }
}

/// Collects what one verified answer reveals.
pub(crate) struct Delivery {
    verified_at: Instant,
    groups: Vec<(UpdateSender, Updates)>,
    futures: Vec<(oneshot::Sender<Resolution>, Resolution)>,
    released_bytes: usize,
    /// They are added before any resolution.
    pub batches: Vec<BatchTiming>,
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

    pub fn add_resolution(&mut self, queued: QueuedTrade, resolution: Resolution) {
        self.released_bytes += queued.count_bytes();
        match queued.recipient {
            Recipient::Future { resolution: sender, .. } => self.futures.push((sender, resolution)),
            Recipient::Bulk { sender, tag } => {
                self.get_group(&sender).resolutions.push((tag, resolution));
            }
        }
    }

    pub fn add_pending(&mut self, recipient: &mut Recipient) {
        match recipient {
            Recipient::Future { pending, .. } => {
                pending.take().map(|sender| sender.send(()));
            }
            Recipient::Bulk { sender, tag } => self.get_group(sender).pending_tags.push(*tag),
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

    fn get_group(&mut self, sender: &UpdateSender) -> &mut Updates {
        let index = self.groups.iter().rposition(|(other, _)| Arc::ptr_eq(other, sender));
        let index = index.unwrap_or_else(|| {
            let verified_at = self.verified_at;
            let batches = self.batches.clone();
            let updates =
                Updates { verified_at, resolutions: vec![], pending_tags: vec![], batches };
            self.groups.push((sender.clone(), updates));
            self.groups.len() - 1
        });
        &mut self.groups[index].1
    }
}
