//! Which producers and dedicated leaders are alive, by their heartbeats.

use std::collections::BTreeMap;

use hinterland_types::NodeId;

use crate::Instant;
use crate::context::Context;

#[derive(Default)]
pub(crate) struct FailureDetector {
    heartbeat_times: BTreeMap<NodeId, Instant>,
}

impl FailureDetector {
    pub fn handle_heartbeat(&mut self, context: &Context, sender: NodeId) {
        self.heartbeat_times.insert(sender, context.now.monotonic);
    }

    /// Returns when `node` counts as dead, unless it sends another heartbeat.
    pub fn get_expiry(&self, context: &Context, node: NodeId) -> Instant {
        let heartbeat_at = self.heartbeat_times.get(&node);
        heartbeat_at.map(|&at| at + context.timing.heartbeat_timeout).unwrap_or_default()
    }

    pub fn is_alive(&self, context: &Context, node: NodeId) -> bool {
        context.is_reachable(node) && !context.is_due(self.get_expiry(context, node))
    }
}
