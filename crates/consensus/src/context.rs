//! What a component needs while it handles one event: the time, the peers and the output.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use hinterland_dissemination::{DataError, Dissemination};
use hinterland_types::clock::RateLimiter;
use hinterland_types::{
    CertificateError, Chain, NodeId, ProofError, Role, Slot, Timestamp, Topology,
};

use crate::{Action, Instant, Message, Output, Time, Timing};

/// A message that no honest peer sends.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub(crate) enum PeerError {
    #[error(transparent)]
    Certificate(#[from] CertificateError),
    #[error(transparent)]
    Proof(#[from] ProofError),
    #[error(transparent)]
    Data(#[from] DataError),
    #[error("the {message} does not verify")]
    Unverifiable { message: &'static str },
    #[error("the finality proof has {header_count} headers; the limit is {limit}")]
    ProofTooLong { header_count: usize, limit: usize },
}

pub(crate) struct Context<'a> {
    pub chain: &'a Chain,
    pub timing: &'a Timing,
    pub node: NodeId,
    pub now: Time,
    pub connected_peers: &'a BTreeSet<NodeId>,
    pub topology: &'a Topology,
    pub data: &'a mut Dissemination,
    pub output: Output,
    /// Messages between a producer and the standby leader in its process.
    pub loopback: VecDeque<Message>,
    /// Set once the event has proven that the epoch of `chain` has ended.
    pub next_chain: Option<Chain>,
}

impl Context<'_> {
    pub fn emit(&mut self, action: Action) {
        self.output.actions.push(action);
    }

    pub fn is_reachable(&self, node: NodeId) -> bool {
        node == self.node || self.connected_peers.contains(&node)
    }

    pub fn send(&mut self, recipient: NodeId, message: Message) {
        self.multicast([recipient], message);
    }

    pub fn multicast(&mut self, recipients: impl IntoIterator<Item = NodeId>, message: Message) {
        let mut peers = Vec::new();
        for recipient in recipients {
            if recipient == self.node {
                self.loopback.push_back(message.clone());
            } else if self.connected_peers.contains(&recipient) {
                peers.push(recipient);
            }
        }
        if !peers.is_empty() {
            self.emit(Action::Send { recipients: peers, message });
        }
    }

    /// Sends `message` to every peer. Leaders and producers come first.
    pub fn broadcast(&mut self, message: Message) {
        self.multicast(self.connected_peers.iter().copied(), message);
    }

    pub fn send_to_role(&mut self, role: Role, message: Message) {
        self.multicast(self.chain.iter_node_ids(role), message);
    }

    /// Sends `message` to the dedicated and the standby leaders.
    pub fn send_to_leaders(&mut self, message: Message) {
        let standbys = self.chain.iter_node_ids(Role::Producer);
        self.multicast(self.chain.iter_node_ids(Role::Leader).chain(standbys), message);
    }

    /// Returns whether `deadline` has passed. If not, the node wakes up when it does.
    pub fn has_passed(&mut self, deadline: Instant) -> bool {
        if deadline > self.now.monotonic {
            self.output.wake_at = Some(self.output.wake_at.map_or(deadline, |at| at.min(deadline)));
        }
        deadline <= self.now.monotonic
    }

    /// Charges `cost` to `key` and returns true, unless it is `max_block_age` ahead of the clock. Then
    /// the node wakes up when there is budget again.
    pub fn try_acquire<K: Ord>(
        &mut self,
        limiter: &mut RateLimiter<K>,
        key: K,
        cost: Duration,
    ) -> bool {
        let result = limiter.try_acquire(self.now.monotonic, key, cost, self.timing.max_block_age);
        result.map_err(|allowed_at| self.has_passed(allowed_at)).is_ok()
    }

    /// Returns the instant at which the wall clock reaches `timestamp`, or now if it has.
    pub fn convert_to_instant(&self, timestamp: Timestamp) -> Instant {
        self.now.monotonic + timestamp.duration_since(self.now.wall)
    }

    /// Returns whether `slot` starts within `lead_time`. If not, the node wakes up when it does.
    pub fn starts_within(&mut self, slot: Slot, lead_time: Duration) -> bool {
        let remaining = self.chain.get_slot_start(slot).duration_since(self.now.wall + lead_time);
        self.has_passed(self.now.monotonic + remaining)
    }

    /// Returns the time since the start of `slot`, or zero if it has not started.
    pub fn get_slot_age(&self, slot: Slot) -> Duration {
        self.now.wall.duration_since(self.chain.get_slot_start(slot))
    }
}

/// A timer that fires at once, and then at most once per interval.
#[derive(Debug, Default)]
pub(crate) struct Ticker {
    next_at: Instant,
}

impl Ticker {
    /// Returns a ticker that first fires at `first_at`.
    pub fn starting_at(first_at: Instant) -> Self {
        Self { next_at: first_at }
    }

    pub fn poll_tick(&mut self, context: &mut Context, interval: Duration) -> bool {
        let is_due = context.has_passed(self.next_at);
        if is_due {
            self.next_at = context.now.monotonic + interval;
            context.has_passed(self.next_at);
        }
        is_due
    }
}
