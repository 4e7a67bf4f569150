//! What the nodes that are catching up tell their relay groups and the producers.
//!
//! A notice concerns only its sender, and expires unless it is repeated, so a false or a lost one harms
//! no other node. See `journal/data-path/catch-up-under-load.md`.

use std::collections::BTreeMap;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use hinterland_types::NodeId;
use hinterland_types::clock::Instant;

use crate::Manifest;

const NOTICE_INTERVAL: Duration = Duration::from_millis(500);
const NOTICE_LIFETIME: Duration = Duration::from_millis(1_500);

/// How far a node is behind a chain that advances without it.
#[derive(Debug, Default, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Lag {
    #[default]
    None,
    /// The node keeps the new blocks, and repairs only their chunks. It relays only if it has to, because its link and its processor are busy.
    Short,
    /// The node gets no streams, because it could not keep their blocks until it needs them.
    Long,
}

#[derive(Default)]
pub(crate) struct LagTracker {
    pub own_lag: Lag,
    /// About the greatest `confirmation_count` of the latest manifests. A faulty producer can raise it,
    /// which only makes a lagging node leave the streams sooner.
    pub announced_block_size: u32,
    /// The lag of this node's latest notice, and when that is repeated.
    sent: (Lag, Instant),
    /// The lagging peers, and when their notices expire.
    peers: BTreeMap<NodeId, (Lag, Instant)>,
}

impl LagTracker {
    pub fn get_peer_lag(&self, peer: NodeId) -> Lag {
        self.peers.get(&peer).map_or(Lag::None, |&(lag, _)| lag)
    }

    /// The size decays by a quarter per manifest, so that one small block does not reset it.
    pub fn record_manifest(&mut self, manifest: &Manifest) {
        let size = manifest.header.header.confirmation_count;
        self.announced_block_size = size.max(self.announced_block_size / 4 * 3);
    }

    pub fn handle_notice(&mut self, now: Instant, peer: NodeId, lag: Lag) {
        self.peers.insert(peer, (lag, now + NOTICE_LIFETIME));
    }

    pub fn remove_expired_notices(&mut self, now: Instant) {
        self.peers.retain(|_, &mut (lag, expiry)| lag != Lag::None && now < expiry);
    }

    /// Returns the notice to send, if one is due.
    pub fn poll_notice(&mut self, now: Instant) -> Option<Lag> {
        if self.own_lag == self.sent.0 && self.get_deadline().is_none_or(|due_at| now < due_at) {
            return None;
        }
        self.sent = (self.own_lag, now + NOTICE_INTERVAL);
        Some(self.own_lag)
    }

    pub fn get_deadline(&self) -> Option<Instant> {
        (self.own_lag != Lag::None).then_some(self.sent.1)
    }
}
