//! Requests to peers, repeated with a growing fan-out until one of them answers.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use hinterland_types::{Hash, NodeId, Role};

use super::block_tree::BlockKey;
use crate::context::Context;
use crate::{Instant, Message};

const MAX_FAN_OUT: usize = 8;
/// After this many refusals, a request no longer goes to a validator first.
const MAX_VALIDATOR_REFUSALS: u32 = 4;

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
    /// Returns a request whose first attempt waits for `delay`.
    pub fn new(context: &Context, delay: Duration, transfer_time: Duration) -> Self {
        Self { next_at: context.now.monotonic + delay, transfer_time, ..Self::default() }
    }

    /// Sends `message` if an attempt is due: first to `preferred` or one random peer, then to twice
    /// as many random peers each time, because a third of them may never answer.
    ///
    /// In a network with relays a validator is asked before those, unless the answer is small. All
    /// validators may need the same data, and the leaders and producers could not send it to each.
    pub fn send_if_due(
        &mut self,
        context: &mut Context,
        preferred: Option<NodeId>,
        message: impl FnOnce() -> Message,
    ) {
        if !context.has_passed(self.next_at) {
            return;
        }
        let preferred = preferred.filter(|peer| context.connected_peers.contains(peer));
        let small_block_time = context.timing.get_fetch_delay(context.timing.stall_block_size);
        let starts_at_validator = context.chain.has_relays()
            && self.refusal_count < MAX_VALIDATOR_REFUSALS
            && (preferred.is_none() || self.transfer_time > small_block_time);
        self.recipients =
            match (self.attempt_count.checked_sub(starts_at_validator.into()), preferred) {
                (None, _) => select_random_peers(context, 1, Some(Role::Validator)),
                (Some(0), Some(peer)) => vec![peer],
                _ => select_random_peers(
                    context,
                    MAX_FAN_OUT.min(1 << self.attempt_count.min(8)),
                    None,
                ),
            };
        context.multicast(self.recipients.iter().copied(), message());
        self.pending_peers.extend(&self.recipients);
        self.attempt_count = self.attempt_count.saturating_add(1);
        let timeout = (context.timing.first_proposal_timeout + self.transfer_time)
            * self.attempt_count.min(4);
        self.next_at = context.now.monotonic + timeout;
        context.has_passed(self.next_at);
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

/// Returns up to `count` peers of `role` or of any role. They are drawn from the node's name and
/// clock, so that simulations repeat.
pub(super) fn select_random_peers(
    context: &Context,
    count: usize,
    role: Option<Role>,
) -> Vec<NodeId> {
    let has_role = |peer: &NodeId| role.is_none_or(|role| peer.role == role);
    let mut peers: Vec<NodeId> = context.connected_peers.iter().copied().filter(has_role).collect();
    let seed = Hash::of_value("peers", &(context.node, context.now.monotonic.0.as_nanos()));
    let draws = seed.0.as_chunks().0.iter().map(|&bytes| usize::from(u16::from_le_bytes(bytes)));
    let count = count.min(peers.len());
    draws.take(count).map(|draw| peers.swap_remove(draw % peers.len())).collect()
}

/// Fetches the unfinalized blocks that the node needs and lacks.
#[derive(Default)]
pub(super) struct BlockFetcher {
    requests: BTreeMap<BlockKey, Request>,
}

impl BlockFetcher {
    pub fn is_missing(&self, key: BlockKey) -> bool {
        self.requests.contains_key(&key)
    }

    /// Requests exactly the `missing` blocks, from the `leader` first. The first request waits for
    /// `delay`, because a block is usually on its way from its producer.
    pub fn advance(
        &mut self,
        context: &mut Context,
        missing: &[BlockKey],
        leader: NodeId,
        delay: Duration,
    ) {
        self.requests.retain(|key, _| missing.contains(key));
        for &(height, block_id) in missing {
            let request = self.requests.entry((height, block_id));
            let request = request.or_insert_with(|| Request::new(context, delay, delay));
            request
                .send_if_due(context, Some(leader), || Message::BlockRequest { height, block_id });
        }
    }
}
