//! Which leaders and standbys have not reacted to a change of term.
//!
//! Each of them forwards every timeout certificate to all nodes. So one change of term tests all of them
//! at once, including those that send heartbeats and nothing else.

use std::collections::BTreeMap;

use hinterland_types::{NodeId, Term};

use crate::Instant;
use crate::context::Context;
use crate::replica::Replica;

#[derive(Default)]
struct PeerRecord {
    connected_at: Instant,
    responded_at: Instant,
    /// The first change of term since `responded_at`.
    awaited_since: Option<Instant>,
}

#[derive(Default)]
pub(crate) struct Responsiveness {
    /// `None` until recovery has the statuses, with which this node learns of past terms.
    term: Option<Term>,
    peers: BTreeMap<NodeId, PeerRecord>,
}

impl Responsiveness {
    pub fn handle_connection(&mut self, context: &Context, peer: NodeId) {
        let connected_at = context.now.monotonic;
        self.peers.insert(peer, PeerRecord { connected_at, ..Default::default() });
    }

    /// Records that `sender` has sent certificates, a proposal or a block.
    pub fn record_response(&mut self, context: &Context, sender: NodeId) {
        let record = self.peers.entry(sender).or_default();
        record.responded_at = context.now.monotonic;
        record.awaited_since = None;
    }

    pub fn observe_term(&mut self, context: &Context, replica: &Replica) {
        let term = replica.certificates().term();
        if !replica.has_recovery_quorum() || self.term.replace(term).is_none_or(|old| old == term) {
            return;
        }
        let now = context.now.monotonic;
        for peer in context.iter_leaders().filter(|&peer| peer != context.node) {
            let record = self.peers.entry(peer).or_default();
            // A peer may have forwarded the certificate before a recent connection.
            if record.responded_at < now
                && context.is_due(record.connected_at + context.timing.recovery_time)
            {
                record.awaited_since.get_or_insert(now);
            }
        }
    }

    /// Returns whether `peer` is connected and not overdue.
    pub fn poll_responsive(&self, context: &mut Context, peer: NodeId) -> bool {
        context.is_reachable(peer) && !self.poll_overdue(context, peer)
    }

    /// Returns whether the response of `peer` is overdue, and sets the timer at which it will be.
    pub fn poll_overdue(&self, context: &mut Context, peer: NodeId) -> bool {
        let awaited_since = self.peers.get(&peer).and_then(|record| record.awaited_since);
        awaited_since.is_some_and(|at| context.poll_deadline(at + context.timing.heartbeat_timeout))
    }
}
