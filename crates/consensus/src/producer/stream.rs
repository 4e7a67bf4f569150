//! Streams accepted batches to every node, so that they arrive before the block that names them.
//!
//! The stream runs at most a window ahead of the final blocks. Further batches form a backlog that
//! only the producers hold, so no block queues on the links behind batches that it does not need.

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use hinterland_types::{Batch, Block, Role};

use super::mempool::get_size;
use crate::context::Context;
use crate::{Instant, MAX_STREAM_MESSAGE_BYTES, Message};

/// Batches wait this long per peer for others to share their message: 4 ms with 100 peers. That
/// bounds the share of a core that sending takes, and lets a peer verify signatures in bulk.
const DELAY_PER_PEER: Duration = Duration::from_micros(40);

struct BacklogEntry {
    batch: Arc<Batch>,
    /// Whether this producer accepted the batch, and therefore streams it.
    is_own: bool,
}

#[derive(Default)]
pub(super) struct BatchStream {
    /// The batches of the next message.
    batches: Vec<Arc<Batch>>,
    byte_count: usize,
    flush_at: Instant,
    /// The queued batches that no producer has streamed, oldest first.
    backlog: VecDeque<BacklogEntry>,
    backlog_size: usize,
}

impl BatchStream {
    /// Streams the accepted `batch`, or adds it to every producer's backlog. `excess_size` is by how
    /// much the mempool exceeds the window without `batch`.
    pub fn push_batch(&mut self, context: &mut Context, batch: Arc<Batch>, excess_size: usize) {
        if excess_size == 0 && self.backlog.is_empty() {
            return self.append_to_message(context, batch);
        }
        let producers = context.chain.iter_node_ids(Role::Producer);
        let own_node = context.node;
        let recipients = producers.filter(|&producer| producer != own_node);
        context.multicast(recipients, Message::Backlog(batch.clone()));
        self.push_backlog(batch, true);
    }

    pub fn push_backlog(&mut self, batch: Arc<Batch>, is_own: bool) {
        self.backlog_size += get_size(&batch);
        self.backlog.push_back(BacklogEntry { batch, is_own });
    }

    /// Removes `batches` from the backlog, because they have been streamed or are in a block.
    pub fn remove_batches(&mut self, batches: &[Arc<Batch>]) {
        if !self.backlog.is_empty() {
            let ids: BTreeSet<_> = batches.iter().map(|batch| batch.id()).collect();
            self.retain_backlog(|batch| !ids.contains(&batch.id()));
        }
    }

    /// Removes the batches that the final `block` has executed or outlived.
    pub fn remove_final_batches(&mut self, block: &Block) {
        self.remove_batches(block.batches());
        self.retain_backlog(|batch| batch.expiry_slot() > block.header().slot);
    }

    fn retain_backlog(&mut self, must_retain: impl Fn(&Batch) -> bool) {
        self.backlog.retain(|entry| must_retain(&entry.batch));
        self.backlog_size = self.backlog.iter().map(|entry| get_size(&entry.batch)).sum();
    }

    /// Releases the backlog until it is no larger than the mempool's `excess_size` over the window.
    /// Every producer releases about the same batches, and streams its own among them.
    pub fn advance(&mut self, context: &mut Context, excess_size: usize) {
        while self.backlog_size > excess_size
            && let Some(BacklogEntry { batch, is_own }) = self.backlog.pop_front()
        {
            self.backlog_size -= get_size(&batch);
            if is_own {
                self.append_to_message(context, batch);
            }
        }
        if !self.batches.is_empty() && context.has_passed(self.flush_at) {
            self.flush_batches(context);
        }
    }

    fn append_to_message(&mut self, context: &mut Context, batch: Arc<Batch>) {
        if self.batches.is_empty() {
            self.flush_at =
                context.now.monotonic + DELAY_PER_PEER * context.connected_peers.len() as u32;
        }
        self.byte_count += batch.encoded_length();
        self.batches.push(batch);
        if self.byte_count >= MAX_STREAM_MESSAGE_BYTES {
            self.flush_batches(context);
        }
    }

    pub fn flush_batches(&mut self, context: &mut Context) {
        self.byte_count = 0;
        if !self.batches.is_empty() {
            context.broadcast(Message::Batches(std::mem::take(&mut self.batches)));
        }
    }

    /// Streams every accepted batch, whatever the window.
    pub fn flush_backlog(&mut self, context: &mut Context) {
        self.advance(context, 0);
        self.flush_batches(context);
    }
}
