//! Tells every node how much of the chain each archive holds, which is what permits pruning.
//!
//! The archive signs its statement, and the leaders and producers relay it to the validators.

use std::collections::BTreeMap;
use std::time::Duration;

use hinterland_types::clock::RateLimiter;
use hinterland_types::{ArchivedHeights, NodeId, Role, Signature, SigningKey, Slot, Timestamp};

use crate::context::{Context, PeerError};
use crate::{Action, ArchiveStatus, Message};

/// An older statement is ignored, because the archive may have lost data since.
const MAX_STATUS_AGE: Duration = Duration::from_secs(30);
/// How far a statement's timestamp may be ahead of the latest final block.
const MAX_STATUS_LEAD: Duration = Duration::from_secs(20);
/// A node records and relays one statement of an archive per this time, after a burst of `MAX_STATUS_BURST`.
/// An honest archive makes one every 2 s, so even those that have queued for `MAX_STATUS_AGE` all pass.
const STATUS_COST: Duration = Duration::from_millis(500);
const MAX_STATUS_BURST: Duration = Duration::from_secs(8);

pub(crate) struct Archives {
    network_key: SigningKey,
    latest_timestamps: BTreeMap<NodeId, Timestamp>,
    status_limiter: RateLimiter<NodeId>,
}

impl Archives {
    pub fn new(network_key: SigningKey) -> Self {
        Self {
            network_key,
            latest_timestamps: BTreeMap::new(),
            status_limiter: RateLimiter::default(),
        }
    }

    /// `final_slot`, that of the latest final block, bounds the error of the archive's clock.
    pub fn announce_heights(
        &self,
        context: &mut Context,
        heights: ArchivedHeights,
        final_slot: Slot,
    ) {
        let slot_start = context.chain.get_slot_start(final_slot);
        let timestamp = context.now.wall.clamp(slot_start, slot_start + MAX_STATUS_LEAD);
        let status = ArchiveStatus {
            archive: context.node,
            epoch: context.chain.epoch(),
            heights,
            timestamp,
        };
        let signature = context.chain.sign(&self.network_key, &status);
        context.broadcast(Message::ArchiveStatus(status, signature));
    }

    pub fn handle_status(
        &mut self,
        context: &mut Context,
        status: ArchiveStatus,
        signature: Signature,
    ) -> Result<(), PeerError> {
        let (ArchiveStatus { archive, epoch, heights, timestamp }, now) =
            (status, context.now.wall);
        if now.duration_since(timestamp).max(timestamp.duration_since(now)) > MAX_STATUS_AGE
            || epoch < context.chain.get_restore_epoch()
            || self.latest_timestamps.get(&archive).is_some_and(|&latest| timestamp <= latest)
        {
            return Ok(());
        }
        let node = context.chain.get_node(archive).filter(|_| archive.role == Role::Archive);
        if !node.is_some_and(|n| context.chain.verify(n.keys.network_key, &status, signature)) {
            return Err(PeerError::Unverifiable { message: "archive status" });
        }
        // Only a verified statement is charged, so that no other peer can use up an archive's budget.
        let now = context.now.monotonic;
        if self.status_limiter.try_acquire(now, archive, STATUS_COST, MAX_STATUS_BURST).is_err() {
            return Ok(());
        }
        self.latest_timestamps.insert(archive, timestamp);
        context.emit(Action::RecordArchivedHeight { archive, heights });
        if matches!(context.node.role, Role::Leader | Role::Producer) {
            context.send_to_role(Role::Validator, Message::ArchiveStatus(status, signature));
        }
        Ok(())
    }
}
