//! What a component needs while it handles one event: the time, the peers and the output.

use std::collections::{BTreeSet, VecDeque};
use std::fmt;
use std::time::Duration;

use hinterland_dissemination::{DataError, Dissemination};
use hinterland_types::clock::RateLimiter;
use hinterland_types::{
    CertificateError, Chain, NodeId, ProofError, Role, Slot, Timestamp, Topology,
};

use crate::{Action, Decision, Instant, Message, Output, Time, Timing};

const MAX_BURST: Duration = Duration::from_secs(2);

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

impl<'a> Context<'a> {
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

    /// Iterates over every peer, and then this node.
    pub fn iter_nodes(&self) -> impl Iterator<Item = NodeId> + use<'a> {
        self.connected_peers.iter().copied().chain([self.node])
    }

    pub fn send_to_role(&mut self, role: Role, message: Message) {
        self.multicast(self.chain.iter_node_ids(role), message);
    }

    /// Iterates over the dedicated leaders, and then the standbys.
    pub fn iter_leaders(&self) -> impl Iterator<Item = NodeId> + use<'a> {
        self.chain.iter_node_ids(Role::Leader).chain(self.chain.iter_node_ids(Role::Producer))
    }

    pub fn send_to_leaders(&mut self, message: Message) {
        self.multicast(self.iter_leaders(), message);
    }

    pub fn share_region(&self, first: NodeId, second: NodeId) -> bool {
        self.topology.find_region(first) == self.topology.find_region(second)
    }

    /// Logs `decision`, and has the driver count it.
    pub fn record_decision(&mut self, decision: Decision, detail: fmt::Arguments) {
        tracing::info!(reason = %decision.format_reason(), %detail, "{}", decision.get_kind());
        self.emit(Action::CountDecision(decision));
    }

    pub fn is_due(&self, deadline: Instant) -> bool {
        deadline <= self.now.monotonic
    }

    /// Has the components polled again at `deadline`, if that is in the future. Each `poll_components`
    /// starts without timers.
    pub fn set_timer(&mut self, deadline: Instant) {
        if !self.is_due(deadline) {
            self.output.wake_at = Some(self.output.wake_at.map_or(deadline, |at| at.min(deadline)));
        }
    }

    /// Sets a timer for `deadline`, and returns whether it is due.
    pub fn poll_deadline(&mut self, deadline: Instant) -> bool {
        self.set_timer(deadline);
        self.is_due(deadline)
    }

    /// Charges `cost` to `key` and returns true, unless it is `MAX_BURST` ahead of the clock. Then
    /// the node wakes up when there is budget again.
    pub fn try_acquire<K: Ord>(
        &mut self,
        limiter: &mut RateLimiter<K>,
        key: K,
        cost: Duration,
    ) -> bool {
        let result = limiter.try_acquire(self.now.monotonic, key, cost, MAX_BURST);
        result.map_err(|allowed_at| self.set_timer(allowed_at)).is_ok()
    }

    /// Returns the instant at which the wall clock reaches `timestamp`, or now if it has.
    pub fn convert_to_instant(&self, timestamp: Timestamp) -> Instant {
        self.now.monotonic + timestamp.duration_since(self.now.wall)
    }

    /// Returns the instant `lead_time` before the start of `slot`, or now if that has passed.
    pub fn get_slot_deadline(&self, slot: Slot, lead_time: Duration) -> Instant {
        self.now.monotonic
            + self.chain.get_slot_start(slot).duration_since(self.now.wall + lead_time)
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
        let is_due = context.poll_deadline(self.next_at);
        if is_due {
            self.next_at = context.now.monotonic + interval;
            context.set_timer(self.next_at);
        }
        is_due
    }
}
