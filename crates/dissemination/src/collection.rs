//! Carries the acknowledgements of a group to the producers in one message, in a large network.
//!
//! The validators of a group take turns as its *collector*. A producer that misses an acknowledgement asks
//! its validator, which then bypasses the collector until the turn ends.
//! See `journal/data-path/collected-acknowledgements.md`.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use hinterland_types::clock::Instant;
use hinterland_types::{Hash, NodeId, ProducerIndex, Role};

use crate::bundle::MAX_MESSAGE_POSITION_COUNT;
use crate::context::Context;
use crate::shared_keys::Statement;
use crate::store::MAX_STREAMS_PER_PRODUCER;
use crate::{Acknowledgement, AcknowledgementBundle, DataMessage, Lag, TaggedAcknowledgement};

const TURN_MS: u64 = 8_000;
/// A collector also serves members whose clocks differ from its own by this much.
const MAX_CLOCK_SKEW_MS: u64 = 1_000;

/// Returns the collector of this validator's group at `time_ms`. Each group starts at another index, because
/// the members of a row tend to share an operator.
fn find_collector(context: &Context, time_ms: u64) -> Option<NodeId> {
    let validators = &context.topology.find_group(context.node)?.validators;
    let turn = (time_ms / TURN_MS) as usize + usize::from(validators.first()?.index);
    Some(validators[turn % validators.len()]).filter(|_| context.topology.is_large())
}

fn get_max_position_count(context: &Context) -> usize {
    MAX_STREAMS_PER_PRODUCER * context.chain.count_nodes(Role::Producer)
}

fn create_statement(sequence: u64, acknowledgement: &Acknowledgement) -> Statement {
    Statement::Acknowledgement(Hash::of_value("hinterland/ack", &(sequence, acknowledgement)))
}

/// A validator's part, as a member and as the collector.
#[derive(Default)]
pub(crate) struct Collector {
    sequence: u64,
    /// The producers that get this validator's acknowledgements directly, and until when.
    direct_producers: BTreeMap<NodeId, Instant>,
    /// The latest acknowledgement of each member that has not been passed on, and when they are.
    collected: BTreeMap<NodeId, Arc<TaggedAcknowledgement>>,
    flush_at: Option<Instant>,
}

impl Collector {
    pub fn send_key(context: &mut Context, producer: ProducerIndex) {
        if context.topology.is_large() {
            let key = context.keys.derive_key(producer);
            context.send_message(vec![producer.into()], DataMessage::SharedKey(key));
        }
    }

    /// Bypasses the collector for `producer`. Returns whether that is new.
    pub fn handle_request(&mut self, context: &mut Context, producer: ProducerIndex) -> bool {
        let now = context.now();
        // The next collector may be faulty too, which the producer must then be able to report at once.
        let duration = Duration::from_millis(TURN_MS - context.time.wall.0 % TURN_MS);
        let previous_expiry = self.direct_producers.insert(producer.into(), now + duration);
        let is_new = previous_expiry.is_none_or(|expiry| expiry <= now);
        if is_new {
            // The producer drops a key that arrives before it has entered this validator's first epoch.
            Self::send_key(context, producer);
        }
        is_new
    }

    /// Sends this validator's `acknowledgement` to every producer, through the collector if possible.
    pub fn send_acknowledgement(
        &mut self,
        context: &mut Context,
        acknowledgement: Arc<Acknowledgement>,
    ) {
        let mut producers = Vec::from_iter(context.chain.iter_node_ids(Role::Producer));
        let is_available = |&collector: &NodeId| {
            collector == context.node
                || (context.is_connected(collector)
                    && context.lags.get_peer_lag(collector) == Lag::None)
        };
        if let Some(collector) = find_collector(context, context.time.wall.0).filter(is_available) {
            self.sequence += 1;
            let statement = create_statement(self.sequence, &acknowledgement);
            let create_tag = |&producer: &NodeId| {
                producer.as_producer().zip(context.keys.compute_tag(producer, &statement))
            };
            let tagged = Arc::new(TaggedAcknowledgement {
                validator: context.node,
                sequence: self.sequence,
                acknowledgement: acknowledgement.clone(),
                tags: producers.iter().filter_map(create_tag).collect(),
            });
            if collector == context.node {
                self.collect_acknowledgement(context, collector, tagged);
            } else {
                context.send_message(vec![collector], DataMessage::TaggedAcknowledgement(tagged));
            }
            self.direct_producers.retain(|_, expiry| context.now() < *expiry);
            producers.retain(|producer| self.direct_producers.contains_key(producer));
        }
        context.send_message(producers, DataMessage::Acknowledgement(acknowledgement));
    }

    /// The checks keep faulty members from making every validator a collector, or its messages long.
    pub fn collect_acknowledgement(
        &mut self,
        context: &Context,
        sender: NodeId,
        tagged: Arc<TaggedAcknowledgement>,
    ) {
        let now_ms = context.time.wall.0;
        let times_ms = [now_ms.saturating_sub(MAX_CLOCK_SKEW_MS), now_ms + MAX_CLOCK_SKEW_MS];
        if times_ms
            .into_iter()
            .any(|time_ms| find_collector(context, time_ms) == Some(context.node))
            && sender == tagged.validator
            && context.topology.share_group(sender, context.node)
            && tagged.acknowledgement.positions.len() <= get_max_position_count(context)
            && tagged.tags.len() <= context.chain.count_nodes(Role::Producer)
        {
            self.collected.insert(sender, tagged);
            self.flush_at.get_or_insert(context.now() + context.get_collection_delay());
        }
    }

    pub fn get_deadline(&self) -> Option<Instant> {
        self.flush_at
    }

    pub fn flush_if_due(&mut self, context: &mut Context) {
        if self.flush_at.take_if(|flush_at| *flush_at <= context.now()).is_none() {
            return;
        }
        let collected = Vec::from_iter(std::mem::take(&mut self.collected).into_values());
        for part in
            collected.chunks((MAX_MESSAGE_POSITION_COUNT / get_max_position_count(context)).max(1))
        {
            let producers = context.chain.iter_node_ids(Role::Producer).collect();
            context.send_message(
                producers,
                DataMessage::AcknowledgementBundle(AcknowledgementBundle::new(part).into()),
            );
        }
    }
}

/// A producer's part.
#[derive(Default)]
pub(crate) struct TagVerifier {
    /// The latest sequence number under each validator's current key.
    sequences: BTreeMap<NodeId, u64>,
}

impl TagVerifier {
    pub fn handle_key(&mut self, context: &mut Context, validator: NodeId, key: Hash) {
        if context.keys.insert_key(validator, key) {
            self.sequences.remove(&validator);
        }
    }

    /// Returns whether `tagged` is from its validator, and later than its others. The collector cannot check
    /// a tag, so an invalid one is no fault of the sender.
    pub fn verify_acknowledgement(
        &mut self,
        context: &Context,
        tagged: &TaggedAcknowledgement,
    ) -> bool {
        let TaggedAcknowledgement { validator, sequence, ref acknowledgement, ref tags } = *tagged;
        let own_tag = tags.iter().find(|&&(producer, _)| context.node == producer.into());
        let is_valid = validator.role == Role::Validator
            && self.sequences.get(&validator).is_none_or(|&latest| latest < sequence)
            && own_tag.is_some_and(|&(_, tag)| {
                context.keys.compute_tag(validator, &create_statement(sequence, acknowledgement))
                    == Some(tag)
            });
        if is_valid {
            self.sequences.insert(validator, sequence);
        }
        is_valid
    }
}
