//! What the nodes of a region that are catching up tell each other.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use hinterland_types::{Height, NodeId};

use super::blocks::MAX_WINDOW_BLOCKS;
use super::{SyncItem, SyncStatus};
use crate::context::Context;
use crate::{Instant, Message};

const MIN_ANNOUNCEMENT_INTERVAL: Duration = Duration::from_millis(50);
const MAX_ANNOUNCEMENT_INTERVAL: Duration = Duration::from_millis(500);
const STATUS_LIFETIME: Duration = Duration::from_millis(1_500);

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Availability {
    Held,
    Unknown,
    Absent,
}

pub fn is_near(context: &Context, peer: NodeId) -> bool {
    context.share_region(peer, context.node)
}

#[derive(Default)]
pub struct Region {
    /// The status of each peer of the region that is catching up, and when it expires.
    statuses: BTreeMap<NodeId, (Arc<SyncStatus>, Instant)>,
    /// This node's latest announcement, and its time.
    announced: (Option<Arc<SyncStatus>>, Instant),
}

impl Region {
    pub fn handle_status(
        &mut self,
        context: &Context,
        peer: NodeId,
        status: Option<Arc<SyncStatus>>,
    ) {
        let is_acceptable = |status: &Arc<SyncStatus>| {
            let entry_count = status.buffered_heights.len() + status.remote_items.len();
            is_near(context, peer) && entry_count as u64 <= 2 * MAX_WINDOW_BLOCKS
        };
        match status.filter(is_acceptable) {
            Some(status) => {
                self.statuses.insert(peer, (status, context.now.monotonic + STATUS_LIFETIME))
            }
            None => self.statuses.remove(&peer),
        };
    }

    pub fn remove_expired_statuses(&mut self, context: &Context) {
        self.statuses.retain(|peer, (_, expiry)| {
            context.now.monotonic < *expiry && context.connected_peers.contains(peer)
        });
    }

    pub fn count_lagging_peers(&self) -> usize {
        self.statuses.len()
    }

    /// Any peer may lack a block up to `own_height`, which this node has published.
    pub fn get_availability(
        &self,
        peer: NodeId,
        item: SyncItem,
        own_height: Height,
    ) -> Availability {
        let Some((status, _)) = self.statuses.get(&peer) else { return Availability::Unknown };
        let SyncItem::Blocks { first_height, .. } = item else { return Availability::Unknown };
        if first_height <= status.published_height {
            if first_height > own_height { Availability::Held } else { Availability::Unknown }
        } else if status.buffered_heights.binary_search(&first_height).is_ok() {
            Availability::Held
        } else {
            Availability::Absent
        }
    }

    /// Counts the peers that are fetching `item` from another region.
    pub fn count_fetching_peers(&self, item: SyncItem) -> usize {
        let is_fetching =
            |status: &SyncStatus| status.remote_items.iter().any(|i| i.provides(item));
        self.statuses.values().filter(|(status, _)| is_fetching(status)).count()
    }

    /// Returns how many lagging peers precede `node` in an order that `rotation` selects.
    pub fn compute_rank(&self, node: NodeId, rotation: u64) -> u32 {
        let index = self.statuses.range(..node).count() as u64;
        (index.wrapping_add(rotation) % (self.statuses.len() as u64 + 1)) as u32
    }

    /// `status` is `None` unless the node is catching up. A new remote item is announced at once.
    pub fn announce_status(&mut self, context: &mut Context, status: Option<SyncStatus>) {
        let previous = self.announced.0.as_deref();
        let announced_at = self.announced.1;
        let interval = match (previous, &status) {
            (None, None) => return,
            (Some(previous), Some(status)) if previous == status => MAX_ANNOUNCEMENT_INTERVAL,
            (Some(previous), Some(status))
                if status.remote_items.iter().all(|item| previous.remote_items.contains(item)) =>
            {
                MIN_ANNOUNCEMENT_INTERVAL
            }
            _ => Duration::ZERO,
        };
        if context.poll_deadline(announced_at + interval) {
            self.announced = (status.map(Arc::new), context.now.monotonic);
            let peers = context.connected_peers.iter().copied();
            let peers: Vec<_> = peers.filter(|&peer| is_near(context, peer)).collect();
            context.multicast(peers, Message::SyncStatus(self.announced.0.clone()));
            context.set_timer(context.now.monotonic + MAX_ANNOUNCEMENT_INTERVAL);
        }
    }
}
