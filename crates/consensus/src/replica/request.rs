//! Requests to peers, repeated with a growing fan-out until one of them answers.

use std::collections::BTreeSet;
use std::time::Duration;

use hinterland_types::{Hash, NodeId};

use crate::context::Context;
use crate::{Instant, Message};

const MAX_FAN_OUT: usize = 8;
/// After this many refusals, a request no longer goes to the own relay group first.
const MAX_GROUP_REFUSALS: u32 = 4;

/// The retry schedule of one request.
#[derive(Debug, Default)]
pub(super) struct Request {
    attempt_count: u32,
    refusal_count: u32,
    next_at: Instant,
    /// The time that an answer of the expected size takes, which each attempt's timeout allows for.
    transfer_time: Duration,
    /// The peers that the latest attempt asked.
    recipients: Vec<NodeId>,
    /// The peers that any attempt has asked and that have not answered since.
    pending_peers: BTreeSet<NodeId>,
}

impl Request {
    /// Returns a request whose answer takes `transfer_time`.
    pub fn new(transfer_time: Duration) -> Self {
        Self { transfer_time, ..Self::default() }
    }

    /// Sends `message` if an attempt is due: first to `preferred` or one random peer, then to twice
    /// as many random peers each time, because a third of them may never answer.
    ///
    /// Without `preferred`, a member of the node's relay group is asked before those. It is near, and
    /// the leaders and producers could not send the same data to every validator.
    pub fn send_if_due(
        &mut self,
        context: &mut Context,
        preferred: Option<NodeId>,
        message: impl FnOnce() -> Message,
    ) {
        if !context.poll_deadline(self.next_at) {
            return;
        }
        let preferred = preferred.filter(|peer| context.connected_peers.contains(peer));
        let is_member = |peer| context.topology.share_group(context.node, peer);
        let member = select_random_peers(context, 1, is_member).pop();
        let member =
            member.filter(|_| preferred.is_none() && self.refusal_count < MAX_GROUP_REFUSALS);
        self.recipients = match preferred.or(member).filter(|_| self.attempt_count == 0) {
            Some(peer) => vec![peer],
            None => select_random_peers(
                context,
                MAX_FAN_OUT.min(1 << self.attempt_count.min(8)),
                |_| true,
            ),
        };
        context.multicast(self.recipients.iter().copied(), message());
        self.pending_peers.extend(&self.recipients);
        self.attempt_count = self.attempt_count.saturating_add(1);
        let timeout =
            (context.timing.reply_timeout + self.transfer_time) * self.attempt_count.min(4);
        self.next_at = context.now.monotonic + timeout;
        context.poll_deadline(self.next_at);
    }

    /// Returns whether an answer of `peer` is expected. One attempt admits one answer per recipient.
    pub fn admit_answer(&mut self, peer: NodeId) -> bool {
        self.pending_peers.remove(&peer)
    }

    /// Notes that `peer` lacks the data. Once every recipient has said so, others are asked soon.
    pub fn handle_refusal(&mut self, context: &Context, peer: NodeId) {
        if self.recipients == [peer] {
            self.refusal_count = self.refusal_count.saturating_add(1);
            (self.attempt_count, self.next_at) =
                (0, context.now.monotonic + Duration::from_millis(10));
        }
        self.recipients.retain(|&recipient| recipient != peer);
    }
}

/// Returns up to `count` eligible peers. They are drawn from the node's name and
/// clock, so that simulations repeat.
pub(super) fn select_random_peers(
    context: &Context,
    count: usize,
    is_eligible: impl Fn(NodeId) -> bool,
) -> Vec<NodeId> {
    let mut peers: Vec<NodeId> =
        context.connected_peers.iter().copied().filter(|&peer| is_eligible(peer)).collect();
    let seed = Hash::of_value("peers", &(context.node, context.now.monotonic.0.as_nanos()));
    let draws = seed.0.as_chunks().0.iter().map(|&bytes| usize::from(u16::from_le_bytes(bytes)));
    let count = count.min(peers.len());
    draws.take(count).map(|draw| peers.swap_remove(draw % peers.len())).collect()
}
