//! Asks the validators whose acknowledgements are overdue to bypass their collectors, which may be faulty.

use std::collections::{BTreeMap, BTreeSet};

use hinterland_types::clock::Instant;
use hinterland_types::{NodeId, Role};

use super::quorum::QuorumTracker;
use crate::context::Context;
use crate::store::ChunkStore;
use crate::{DataMessage, Lag};

#[derive(Default)]
pub(super) struct OverdueMonitor {
    next_check_at: Instant,
    /// When each validator that has been asked may be asked again.
    retry_times: BTreeMap<NodeId, Instant>,
}

impl OverdueMonitor {
    pub fn get_deadline(&self, context: &Context) -> Option<Instant> {
        context.topology.is_large().then_some(self.next_check_at)
    }

    pub fn request_if_due(
        &mut self,
        context: &mut Context,
        store: &ChunkStore,
        quorum: &QuorumTracker,
    ) {
        let now = context.now();
        if self.get_deadline(context).is_none_or(|check_at| now < check_at) {
            return;
        }
        self.next_check_at = now + context.get_network_delay();
        self.retry_times.retain(|_, retry_at| now < *retry_at);
        let max_lag = quorum.get_max_lag(context);
        let mut overdue = BTreeSet::new();
        for (&id, stream) in &store.streams {
            let needed = stream.chunks.range(stream.first_needed..);
            let old = needed.take_while(|(_, stored)| stored.arrived_at + max_lag <= now);
            let Some((&last_index, _)) = old.last() else { continue };
            let validators = context.peers().iter().filter(|peer| peer.role == Role::Validator);
            overdue.extend(
                validators.filter(|&&peer| quorum.get_matched_count(id, peer) <= last_index),
            );
        }
        overdue.retain(|&validator| {
            !self.retry_times.contains_key(&validator)
                && context.lags.get_peer_lag(validator) == Lag::None
        });
        self.retry_times.extend(overdue.iter().map(|&validator| (validator, now + 2 * max_lag)));
        context.send_message(Vec::from_iter(overdue), DataMessage::AcknowledgementRequest);
    }
}
