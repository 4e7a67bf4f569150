//! When the leader of one term was last known to be alive.
//!
//! A faulty relay can drop heartbeats, so the validator asks the leader for direct ones in time. It can
//! also save them and deliver them after the leader has died. So a relayed heartbeat advances that time
//! only by as much as the leader's clock has advanced since the previous one.

use std::sync::Arc;
use std::time::Duration;

use hinterland_types::clock::RateLimiter;
use hinterland_types::{NodeId, Nonce};

use crate::context::{Context, PeerError, Ticker};
use crate::{HeartbeatData, Instant, Message, SignedHeartbeat};

#[derive(Default)]
pub(super) struct HeartbeatReceiver {
    pub alive_at: Instant,
    /// The `nonce` of the latest direct heartbeat, and the `sent_at_ms` that `alive_at` stands for.
    leader_clock: Option<(Nonce, u64)>,
    request: Ticker,
    /// Each relayed heartbeat costs a message per member.
    relay_limiter: RateLimiter<()>,
}

impl HeartbeatReceiver {
    pub fn new(started_at: Instant) -> Self {
        Self { alive_at: started_at, ..Self::default() }
    }

    /// Handles a `heartbeat` that has come from the leader itself.
    pub fn handle_direct(
        &mut self,
        context: &mut Context,
        heartbeat: Arc<SignedHeartbeat>,
        must_relay: bool,
    ) -> Result<(), PeerError> {
        self.alive_at = context.now.monotonic;
        self.leader_clock = Some((heartbeat.data.nonce, heartbeat.data.sent_at_ms));
        let cost = context.timing.heartbeat_interval / 2;
        if must_relay
            && let Some(group) = context.topology.find_group(context.node)
            && context.try_acquire(&mut self.relay_limiter, (), cost)
        {
            // The members would penalize this node for an invalid signature.
            verify_heartbeat(context, &heartbeat)?;
            let node = context.node;
            let members = group.validators.iter().copied().filter(|&member| member != node);
            context.multicast(members, Message::SignedHeartbeat { heartbeat, must_relay: false });
        }
        Ok(())
    }

    /// Returns whether the relayed `heartbeat` is later than all so far.
    pub fn handle_relayed(
        &mut self,
        context: &Context,
        heartbeat: &SignedHeartbeat,
    ) -> Result<bool, PeerError> {
        let HeartbeatData { nonce, sent_at_ms, .. } = heartbeat.data;
        let is_earlier = |&(held_nonce, held_ms): &_| held_nonce == nonce && held_ms < sent_at_ms;
        let Some((_, previous_ms)) = self.leader_clock.filter(is_earlier) else { return Ok(false) };
        verify_heartbeat(context, heartbeat)?;
        self.leader_clock = Some((nonce, sent_at_ms));
        let silence = context.now.monotonic.duration_since(self.alive_at);
        self.alive_at =
            self.alive_at + Duration::from_millis(sent_at_ms - previous_ms).min(silence);
        Ok(true)
    }

    /// Asks `leader` for direct heartbeats while the relayed ones are late.
    pub fn request_if_late(&mut self, context: &mut Context, leader: NodeId) {
        if let Some(delay) = context.timing.heartbeat_request_delay
            && context.poll_deadline(self.alive_at + delay)
            && self.request.poll_tick(context, context.timing.reply_timeout)
        {
            context.send(leader, Message::HeartbeatRequest);
        }
    }
}

fn verify_heartbeat(context: &Context, heartbeat: &SignedHeartbeat) -> Result<(), PeerError> {
    let error = PeerError::Unverifiable { message: "heartbeat" };
    heartbeat.verify(context.chain).then_some(()).ok_or(error)
}
