//! Sends each chunk to two relays per group. In a large network one copy serves a row of relays, and the
//! relays also get the manifests.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use hinterland_types::{Hash, MAX_ROW_LENGTH, NodeId, Role};
use rand::SeedableRng;
use rand::seq::SliceRandom;
use rand_chacha::ChaCha8Rng;

use super::Producer;
use super::quorum::{QuorumTracker, get_round_trip};
use crate::context::Context;
use crate::manifest_relay::MAX_RELAYED_BYTES;
use crate::shared_keys::Statement;
use crate::store::{ChunkStore, Stream};
use crate::{Chunk, DataMessage, Lag, Manifest, RelayDuty, RelayTask, StreamId, Tag};

/// In a group with fewer connected validators, a second relay would save almost no copies.
const MIN_RELAY_COUNT: usize = 4;
/// Up to this rate of the stream, each member of such a group gets a copy. Above it the validators take
/// turns as the only relay, because one connection carries only 2.5 Mbit/s over 80 ms with 0.5% loss.
const MAX_DIRECT_BYTES_PER_S: usize = 250_000;
/// The groups take turns of this many chunks to supply the first members of the rows.
const CHUNKS_PER_ROW_TURN: usize = 32;
/// Slow validators are spared only while at most one in this many relays nothing, because the others' links
/// carry their share.
const SLOW_RELAY_DIVISOR: usize = 6;

/// Returns the index of the second relay of the chunk whose first relay is at `turn % relay_count`.
///
/// The two are at least a third of the rotation apart, because two chunks in quick succession exceed the
/// congestion window of an idle connection. The distance varies, because the second relay serves the group
/// when the first is slow, so in a fixed pair each would keep the other overloaded.
fn get_second_index(turn: usize, relay_count: usize) -> usize {
    let min_distance = relay_count.div_ceil(3);
    let distance = min_distance + turn / relay_count % (relay_count + 1 - 2 * min_distance);
    (turn + distance) % relay_count
}

impl Producer {
    /// Returns false unless the network is large and `manifest` is short.
    pub fn relay_manifest(
        &mut self,
        context: &mut Context,
        store: &ChunkStore,
        manifest: &Arc<Manifest>,
        is_draft: bool,
    ) -> bool {
        let id = self.stream.id;
        let is_relayed = context.topology.is_large() && manifest.count_bytes() <= MAX_RELAYED_BYTES;
        let Some(stream) = store.streams.get(&id).filter(|_| is_relayed) else { return false };
        let Relays { groups, mut direct_recipients } =
            Relays::select(context, &self.quorum, id, stream);
        let signed = self.stream.sign_manifest(context, manifest.clone(), is_draft);
        let turn = signed.statement.sequence as usize;
        let list_relays = |get_index: fn(usize, usize) -> usize| {
            let mut relays =
                Vec::from_iter(groups.values().map(|relays| relays[get_index(turn, relays.len())]));
            // The vote of the own region arrives first in any case.
            let own_region = context.topology.find_region(context.node);
            relays.sort_by_key(|&relay| context.topology.find_region(relay) == own_region);
            relays
        };
        let relays = [list_relays(|turn, count| turn % count), list_relays(get_second_index)];
        context.send_message(relays.concat(), DataMessage::SignedManifest(signed.into()));
        direct_recipients.retain(|recipient| recipient.role == Role::Validator);
        let create_message = if is_draft { DataMessage::Draft } else { DataMessage::Manifest };
        context.send_message(direct_recipients, create_message(manifest.clone()));
        true
    }
}

/// The relays that one copy from the producer reaches.
struct Row {
    first: NodeId,
    others: Vec<(NodeId, Tag)>,
}

impl Row {
    fn iter_members(&self) -> impl Iterator<Item = NodeId> {
        [self.first].into_iter().chain(self.others.iter().map(|&(member, _)| member))
    }
}

/// The longer paths start first.
fn send_to_rows(context: &mut Context, chunk: &Arc<Chunk>, task: RelayTask, rows: Vec<Row>) {
    let mut single_relays = Vec::new();
    for Row { first, others } in rows {
        if others.is_empty() {
            single_relays.push(first);
        } else {
            context.send_message(
                vec![first],
                DataMessage::Chunk(chunk.clone(), RelayDuty::Row(task, others)),
            );
        }
    }
    context.send_message(single_relays, DataMessage::Chunk(chunk.clone(), task.into()));
}

/// The nodes to which the producer sends chunks.
#[derive(Default)]
pub(super) struct Relays {
    /// The validators of each group that take turns as its relays, by the index of the group.
    groups: BTreeMap<usize, Vec<NodeId>>,
    /// The members of the groups that have too few validators.
    direct_recipients: Vec<NodeId>,
}

impl Relays {
    pub fn send_chunk(&self, context: &mut Context, chunk: &Arc<Chunk>) {
        let turn = chunk.id().index as usize;
        let first_rows =
            self.assign_rows(context, chunk, RelayTask::Forward, &BTreeSet::new(), |count| {
                Some(turn % count)
            });
        let first_relays = BTreeSet::from_iter(first_rows.iter().flat_map(Row::iter_members));
        let second_rows =
            self.assign_rows(context, chunk, RelayTask::Announce, &first_relays, |count| {
                (count >= MIN_RELAY_COUNT).then(|| get_second_index(turn, count))
            });
        send_to_rows(context, chunk, RelayTask::Forward, first_rows);
        let message = DataMessage::Chunk(chunk.clone(), RelayDuty::None);
        context.send_message(self.direct_recipients.clone(), message);
        send_to_rows(context, chunk, RelayTask::Announce, second_rows);
    }

    /// Gives each group a relay that is not in `excluded`, with few rows. `select_index` maps the number of a
    /// group's relays to the index of the one whose turn it is, or to `None` if the group has no such task.
    fn assign_rows(
        &self,
        context: &Context,
        chunk: &Chunk,
        task: RelayTask,
        excluded: &BTreeSet<NodeId>,
        select_index: impl Fn(usize) -> Option<usize>,
    ) -> Vec<Row> {
        let groups = self.groups.iter();
        let mut unserved =
            BTreeMap::from_iter(groups.filter_map(|(&index, relays)| {
                Some((index, (relays, select_index(relays.len())?)))
            }));
        let mut order = Vec::from_iter(unserved.keys().copied());
        if context.topology.is_large() {
            let rotation = chunk.id().index as usize / CHUNKS_PER_ROW_TURN;
            order.sort_by_key(|group_index| (group_index + rotation) % MAX_ROW_LENGTH);
        }
        let statement = Statement::Delegation(chunk.id(), task);
        let create_row = |group_index| {
            let (relays, index) = unserved.remove(&group_index)?;
            let mut candidates = relays[index..].iter().chain(&relays[..index]);
            let &first = candidates.find(|relay| !excluded.contains(relay))?;
            let delegate = |(group_index, member)| {
                let (relays, _) = unserved.get(&group_index)?;
                (relays.contains(&member) && !excluded.contains(&member)).then_some(())?;
                let tag = context.keys.compute_tag(member, &statement)?;
                unserved.remove(&group_index);
                Some((member, tag))
            };
            Some(Row {
                first,
                others: context.topology.iter_row(first).filter_map(delegate).collect(),
            })
        };
        order.into_iter().filter_map(create_row).collect()
    }

    /// Selects the validators of each group that keep up with the stream about as well as its fastest
    /// quarter. One relay with a queue would delay the whole group, whose positions wait for each chunk.
    ///
    /// Each stream has its own random order. Only a later chunk reveals a loss, so faulty relays must not
    /// be able to follow each other.
    pub fn select(
        context: &Context,
        quorum: &QuorumTracker,
        id: StreamId,
        stream: &Stream,
    ) -> Self {
        let mut random = ChaCha8Rng::from_seed(Hash::of_value("hinterland/relay-order", &id).0);
        // Saturated links delay every validator, and need every relay.
        let max_lag = get_round_trip(context) * if quorum.is_saturated(context) { 4 } else { 1 };
        let get_time = |validator| quorum.get_acknowledged_time(id, stream, validator);
        let is_fast = quorum.get_bytes_per_s(id) > MAX_DIRECT_BYTES_PER_S;
        let min_relay_count = if is_fast { 2 } else { MIN_RELAY_COUNT };
        // Within one region a connection is no limit, so relays only move the cost of the copies. A few
        // of them would each pay more for all streams than this producer does for its own.
        let max_spared_count = match is_fast
            && context.topology.has_single_region()
            && !quorum.is_saturated(context)
        {
            true => (quorum.iter_rates().sum::<usize>() / quorum.get_bytes_per_s(id))
                .min(context.chain.count_nodes(Role::Producer)),
            false => 0,
        };
        let mut selected = Self::default();
        for (group_index, group) in context.topology.groups().iter().enumerate() {
            let mut relays = group.validators.clone();
            relays.shuffle(&mut random);
            relays.retain(|&validator| context.receives_streams(validator));
            let min_count = relays.len() - relays.len() / SLOW_RELAY_DIVISOR;
            // The others then relay at most twice as much.
            let is_current =
                |validator: &NodeId| context.lags.get_peer_lag(*validator) == Lag::None;
            if relays.iter().copied().filter(is_current).count()
                >= MIN_RELAY_COUNT.max(relays.len() / 2)
            {
                relays.retain(is_current);
            }
            if !quorum.is_saturated(context) {
                quorum.remove_slow_relays(&mut relays, min_count);
            }
            let mut times: Vec<_> = relays.iter().copied().map(get_time).collect();
            let is_small = times.len() < MIN_RELAY_COUNT;
            let fastest_count = if is_small { 1 } else { MIN_RELAY_COUNT.max(times.len() / 4) };
            if let Some(index) = times.len().checked_sub(fastest_count) {
                let min_time = *times.select_nth_unstable(index).1 - max_lag;
                relays.retain(|&relay| get_time(relay) >= min_time);
            }
            if relays.len() < min_relay_count || group.validators.len() <= max_spared_count {
                selected.direct_recipients.extend(
                    group.iter_members().filter(|&member| context.receives_streams(member)),
                );
            } else {
                selected.groups.insert(group_index, relays);
            }
        }
        selected
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn five_consecutive_chunks_use_ten_relays_and_each_relay_has_many_second_relays() {
        let list_relays = |turn| [turn % 25, get_second_index(turn, 25)];
        let count_relays = |turn| BTreeSet::from_iter((turn..turn + 5).flat_map(list_relays)).len();
        // The distance returns to its minimum after 200 chunks.
        assert_eq!((0..=195).map(count_relays).min(), Some(10));
        let second_relays = (0..8).map(|rotation| get_second_index(25 * rotation, 25));
        assert_eq!(Vec::from_iter(second_relays), Vec::from_iter(9..=16));
    }
}
