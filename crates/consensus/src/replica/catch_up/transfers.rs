//! The latest request to each peer, its timeout, and the limit on concurrent requests.

use std::collections::BTreeMap;
use std::time::Duration;

use hinterland_types::NodeId;

use super::region::is_near;
use super::server::READ_TIMEOUT;
use super::{SyncItem, SyncProgress};
use crate::context::Context;
use crate::{Instant, SYNC_RESPONSE_BYTES};

/// The least rates that a transfer within a region and between regions is expected to have.
const MIN_NEAR_BYTES_PER_S: u32 = 1_000_000;
const MIN_REMOTE_BYTES_PER_S: u32 = 250_000;
/// A few connections fill a link within a region, and more would only fill its queue.
const MAX_NEAR_TRANSFERS: usize = 4;
const MAX_REMOTE_TRANSFERS: usize = 8;
const MIN_TRANSFERS: usize = 2;
const BUSY_BACKOFF: Duration = Duration::from_millis(100);
/// How long other peers are preferred to one that has not answered, or has answered falsely.
const SUSPICION_TIME: Duration = Duration::from_secs(60);

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Stage {
    Requested,
    Reading,
    Sending,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Deadline {
    /// Until then the item is requested from no other peer.
    Active(Instant),
    /// The answer is late but probably on its way, so until then it counts against the limit.
    Overdue(Instant),
    /// A late answer is still taken, until the peer gets another request.
    Expired,
}

#[derive(Debug, Clone, Copy)]
pub struct Transfer {
    pub item: SyncItem,
    is_near: bool,
    /// Multiplies the time that the answer may take.
    timeout_factor: u32,
    /// How long the item had been missing at the request. It limits the effect of `timeout_factor`, because
    /// concurrent transfers, and those that had a shorter timeout, have raised that as well.
    missing_time: Duration,
    stage: Stage,
    stage_start: Instant,
    deadline: Deadline,
}

/// A transfer whose item has to be requested from another peer.
pub struct Failure {
    pub peer: NodeId,
    pub item: SyncItem,
    /// Whether the peer had begun to send.
    pub was_slow: bool,
}

#[derive(Default)]
pub struct Transfers {
    transfers: BTreeMap<NodeId, Transfer>,
    /// How far slow transfers have lowered the limit below `MAX_REMOTE_TRANSFERS`.
    limit_reduction: usize,
    busy_expiries: BTreeMap<NodeId, Instant>,
    suspicion_expiries: BTreeMap<NodeId, Instant>,
}

impl Transfers {
    /// Iterates over the transfers that count against the limit.
    pub fn iter_pending(&self) -> impl Iterator<Item = &Transfer> {
        self.transfers.values().filter(|transfer| transfer.deadline != Deadline::Expired)
    }

    fn iter_active(&self) -> impl Iterator<Item = &Transfer> {
        self.transfers.values().filter(|transfer| matches!(transfer.deadline, Deadline::Active(_)))
    }

    pub fn is_active(&self, item: SyncItem) -> bool {
        self.iter_active().any(|transfer| transfer.item.has_same_start(item))
    }

    pub fn list_remote_items(&self) -> Vec<SyncItem> {
        self.iter_active().filter(|t| !t.is_near).map(|transfer| transfer.item).collect()
    }

    /// The lagging nodes of a region, `sharing_count` in all, share the limit on remote transfers.
    pub fn has_capacity(&self, is_near: bool, sharing_count: usize) -> bool {
        let max_count = match is_near {
            true => MAX_NEAR_TRANSFERS,
            false => (MAX_REMOTE_TRANSFERS / sharing_count).max(MIN_TRANSFERS),
        };
        let count = self.iter_pending().filter(|transfer| transfer.is_near == is_near).count();
        count < max_count.min(MAX_REMOTE_TRANSFERS - self.limit_reduction)
    }

    /// Returns whether `peer` may get a request. If it is busy, the node wakes up when it no longer is.
    pub fn is_ready(&self, context: &mut Context, peer: NodeId) -> bool {
        self.transfers.get(&peer).is_none_or(|transfer| transfer.deadline == Deadline::Expired)
            && self.busy_expiries.get(&peer).is_none_or(|&expiry| context.poll_deadline(expiry))
    }

    pub fn is_suspected(&self, peer: NodeId) -> bool {
        self.suspicion_expiries.contains_key(&peer)
    }

    pub fn suspect_peer(&mut self, context: &Context, peer: NodeId) {
        self.suspicion_expiries.insert(peer, context.now.monotonic + SUSPICION_TIME);
    }

    pub fn start_transfer(
        &mut self,
        context: &mut Context,
        peer: NodeId,
        item: SyncItem,
        timeout_factor: u32,
        missing_since: Instant,
    ) {
        let stage_start = context.now.monotonic;
        let is_near = is_near(context, peer);
        let deadline = stage_start + context.timing.resend_interval;
        context.set_timer(deadline);
        context.send(peer, item.create_request());
        // After a slow transfer, every other item would otherwise time out once more.
        let timeout_factor = timeout_factor.max(1 + u32::from(self.limit_reduction > 0));
        let transfer = Transfer {
            item,
            is_near,
            timeout_factor,
            missing_time: stage_start.duration_since(missing_since),
            stage: Stage::Requested,
            stage_start,
            deadline: Deadline::Active(deadline),
        };
        self.transfers.insert(peer, transfer);
    }

    /// Each stage extends the deadline once.
    pub fn handle_progress(
        &mut self,
        context: &Context,
        peer: NodeId,
        item: SyncItem,
        progress: SyncProgress,
    ) {
        let Some(transfer) = self.transfers.get_mut(&peer).filter(|t| t.item == item) else {
            return;
        };
        let now = context.now.monotonic;
        let (stage, timeout) = match progress {
            SyncProgress::Busy if transfer.stage == Stage::Requested => {
                self.transfers.remove(&peer);
                self.busy_expiries.insert(peer, now + BUSY_BACKOFF);
                return;
            }
            SyncProgress::Busy => return,
            SyncProgress::Reading => (Stage::Reading, READ_TIMEOUT),
            SyncProgress::Sending { byte_count } => {
                let transfer_time = estimate_transfer_time(context, byte_count, transfer.is_near);
                let max_timeout = 2 * transfer_time + transfer.missing_time;
                (Stage::Sending, max_timeout.min(transfer_time * transfer.timeout_factor))
            }
        };
        if stage > transfer.stage {
            transfer.stage = stage;
            transfer.stage_start = now;
            transfer.deadline = Deadline::Active(now + timeout);
        }
    }

    /// Ends and returns the transfer of `peer`, if its item satisfies `is_match`.
    pub fn finish_transfer(
        &mut self,
        peer: NodeId,
        is_match: impl Fn(SyncItem) -> bool,
    ) -> Option<Transfer> {
        let transfer = *self.transfers.get(&peer).filter(|transfer| is_match(transfer.item))?;
        self.transfers.remove(&peer);
        self.suspicion_expiries.remove(&peer);
        if matches!(transfer.deadline, Deadline::Active(_)) {
            self.limit_reduction = self.limit_reduction.saturating_sub(1);
        }
        Some(transfer)
    }

    /// Frees the memory of the ended transfers, once no late answer is of use.
    pub fn remove_expired_transfers(&mut self) {
        if self.iter_pending().next().is_none() {
            self.transfers.clear();
        }
    }

    /// Returns the transfers that have just timed out or lost their connection. A slow transfer
    /// halves the limit, because the node's own link may be the cause.
    pub fn expire_transfers(&mut self, context: &mut Context) -> Vec<Failure> {
        let now = context.now.monotonic;
        let mut failures = Vec::new();
        self.suspicion_expiries.retain(|_, expiry| now < *expiry);
        self.busy_expiries.retain(|_, expiry| now < *expiry);
        self.transfers.retain(|peer, _| context.connected_peers.contains(peer));
        for (&peer, transfer) in &mut self.transfers {
            if let Deadline::Active(deadline) = transfer.deadline
                && context.poll_deadline(deadline)
            {
                let was_slow = transfer.stage == Stage::Sending;
                transfer.deadline = Deadline::Expired;
                if was_slow {
                    let timeout = deadline.duration_since(transfer.stage_start);
                    transfer.deadline = Deadline::Overdue(deadline + timeout);
                    let limit = (MAX_REMOTE_TRANSFERS - self.limit_reduction) / 2;
                    self.limit_reduction = MAX_REMOTE_TRANSFERS - limit.max(MIN_TRANSFERS);
                }
                self.suspicion_expiries.insert(peer, now + SUSPICION_TIME);
                failures.push(Failure { peer, item: transfer.item, was_slow });
            }
            if matches!(transfer.deadline, Deadline::Overdue(at) if context.poll_deadline(at)) {
                transfer.deadline = Deadline::Expired;
            }
        }
        failures
    }
}

/// Returns how long an answer may take. A faulty peer gains nothing by announcing a huge one.
pub fn estimate_transfer_time(context: &Context, byte_count: u64, is_near: bool) -> Duration {
    let bytes_per_s = if is_near { MIN_NEAR_BYTES_PER_S } else { MIN_REMOTE_BYTES_PER_S };
    let round_trip_count = if is_near { 1 } else { 4 };
    context.timing.resend_interval * round_trip_count
        + Duration::from_secs(byte_count.min(SYNC_RESPONSE_BYTES as u64)) / bytes_per_s
}
