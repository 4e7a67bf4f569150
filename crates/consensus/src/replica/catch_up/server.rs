//! The budget within which a node answers requests for blocks and snapshots.

use std::collections::BTreeMap;
use std::time::Duration;

use hinterland_types::{BlockRef, NodeId, Role};

use super::{SyncItem, SyncProgress};
use crate::context::Context;
use crate::{Instant, Message};

/// What a 100 Mbit/s link has left beside the streams at 30,000 trades/s.
const MIN_BYTES_PER_S: u64 = 8_000_000;
/// More than two concurrent reads supply, so the link or the processor is the limit.
pub const RESTORE_BYTES_PER_S: u64 = 2_000_000_000;
const MAX_CONCURRENT_READS: usize = 2;
/// A read that the driver has not reported by then counts as dropped.
pub const READ_TIMEOUT: Duration = Duration::from_secs(2);
/// How far the answers may be ahead of the budget when a recent peer is admitted.
const MAX_BURST: Duration = Duration::from_millis(100);
/// The same for any other peer. It exceeds `MAX_BURST` by one answer of the greatest usual size, so
/// peers that request continuously cannot exclude the others.
const MAX_BURST_FOR_NEW_PEER: Duration = Duration::from_millis(650);
/// How long a peer counts as recent after an answer.
const RECENT_PEER_TIME: Duration = Duration::from_secs(5);

/// Returns whether the node is an archive whose chain has not resumed after a restore. It may then be the
/// only source of the state, and it has neither votes nor streams to protect.
pub fn is_restore_source(context: &Context, final_block: BlockRef) -> bool {
    let restore = context.chain.iter_restores().next_back();
    context.node.role == Role::Archive && restore.is_some_and(|r| r.start_block == final_block)
}

#[derive(Default)]
pub struct Server {
    /// The requests that the driver is reading, with their deadlines.
    reads: BTreeMap<NodeId, (SyncItem, Instant)>,
    /// When the answers so far are paid for.
    idle_at: Instant,
    answer_times: BTreeMap<NodeId, Instant>,
}

impl Server {
    /// Returns whether the node answers the request, and tells `peer`.
    pub fn admit_request(&mut self, context: &mut Context, peer: NodeId, item: SyncItem) -> bool {
        let now = context.now.monotonic;
        self.reads.retain(|_, (_, deadline)| now < *deadline);
        self.answer_times.retain(|_, time| now < *time + RECENT_PEER_TIME);
        let is_recent = self.answer_times.contains_key(&peer);
        let max_burst = if is_recent { MAX_BURST } else { MAX_BURST_FOR_NEW_PEER };
        let is_admitted = self.idle_at <= now + max_burst
            && self.reads.len() < MAX_CONCURRENT_READS
            && !self.reads.contains_key(&peer);
        if is_admitted {
            self.reads.insert(peer, (item, now + READ_TIMEOUT));
        }
        let progress = if is_admitted { SyncProgress::Reading } else { SyncProgress::Busy };
        context.send(peer, Message::SyncProgress(item, progress));
        is_admitted
    }

    /// Charges an answer. The budget is at least `bytes_per_s`, which is usually the chain's own growth.
    pub fn record_answer(
        &mut self,
        context: &mut Context,
        peer: NodeId,
        byte_count: u64,
        bytes_per_s: u64,
    ) {
        let now = context.now.monotonic;
        let cost_us = byte_count * 1_000_000 / bytes_per_s.max(MIN_BYTES_PER_S);
        self.idle_at = self.idle_at.max(now) + Duration::from_micros(cost_us);
        self.answer_times.insert(peer, now);
        if let Some((item, _)) = self.reads.remove(&peer) {
            context.send(peer, Message::SyncProgress(item, SyncProgress::Sending { byte_count }));
        }
    }
}
