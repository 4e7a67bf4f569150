//! Selects the batches of a block from the candidates in the pool.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use foldhash::{HashMap, HashSet};
use hinterland_types::clock::Instant;
use hinterland_types::{
    Batch, Block, MAX_BLOCK_BYTES, Name, ProducerIndex, RECENT_SIZE_COUNT, Role, Slot,
};

use super::Producer;
use super::outcomes::InclusionLimit;
use super::pacing::get_pool_size;
use super::pool::{Candidate, Location, get_size};
use crate::acknowledgement::MIN_SIZE_LIMIT;
use crate::context::Context;
use crate::manifest::get_batch_key;
use crate::store::{ChunkStore, Stream};
use crate::verification::Verifier;
use crate::{SlotStatus, StreamId};

/// One signer gets this fraction of what a quorum replays in time, because all others in the block wait
/// for its build and its replay (`journal/data-path/bursts.md`).
const SIGNER_SHARE_DIVISOR: u32 = 4;
/// The confirmations that pass the backlog become pending, so they may use this fraction of the pool.
const PRIORITY_POOL_DIVISOR: usize = 20;
/// Transactions have this fraction of the size limit in addition to it, in equal shares per producer. Their
/// names prove nothing, and only the ledger can tell which are valid, so they must not displace trades.
const TRANSACTION_SHARE_DIVISOR: usize = 4;
/// A batch that has been ready for this long may use the guaranteed share of its stream. An honest backlog
/// is executed sooner, and keeps the order that matches the two sides of its trades.
const STREAM_SHARE_DELAY: Duration = Duration::from_secs(2);

/// A block of up to this size executes stream by stream, which gives the shortest manifest.
const MAX_SEQUENTIAL_SIZE: usize = 50_000;
/// In a larger block, a stream's turn takes the batches that have arrived within this time.
const TURN_MS: u128 = 50;

pub(super) type Selection = Vec<(Location, Candidate)>;
/// The indexes of the candidates that each producer's streams have carried. A batch is listed for each of
/// its copies, so a faulty producer's copy does not remove it from an honest producer's share.
type CarriedIndexes = BTreeMap<ProducerIndex, Vec<usize>>;

impl Producer {
    pub fn select_batches(
        &mut self,
        context: &mut Context,
        (store, verifier): (&mut ChunkStore, &Verifier),
        slot: Slot,
        ancestors: &[&Block],
        SlotStatus { is_overdue, is_limited }: SlotStatus,
        is_eligible: &dyn Fn(&Batch) -> bool,
    ) -> Vec<Arc<Batch>> {
        self.send_queued_batches(context, store, 1);
        let included = ancestors.iter().flat_map(|block| block.batches());
        let included: HashSet<_> = included.map(|batch| batch.id()).collect();
        let mut candidates = Selection::new();
        let mut indexes_by_key = HashMap::default();
        let mut carried_indexes = CarriedIndexes::new();
        // The own stream comes first, so that the block takes its copy of a batch.
        let mut streams: Vec<_> = store.streams.iter().collect();
        streams.sort_by_key(|&(&id, _)| id != self.stream.id);
        for (&id, stream) in streams {
            let mut end_index = self.get_end_index(context, slot, id, stream);
            if is_overdue && self.quorum.is_withheld(context, id, stream) {
                end_index = end_index.min(self.quorum.get_position(id));
            }
            let is_suspect = verifier.is_suspect(context.now(), id.producer);
            let runs = self.pool.iter_stream(id, stream.first_needed);
            for (&location, candidate) in runs.take_while(|(_, c)| c.run_indexes.end <= end_index) {
                if (candidate.is_verified || !is_suspect)
                    && is_eligible(&candidate.batch)
                    && !included.contains(&candidate.batch.id())
                    && candidate.batch.check_expiry(&context.chain, slot).is_ok()
                {
                    let key = get_batch_key(&candidate.batch);
                    let index = *indexes_by_key.entry(key).or_insert_with(|| {
                        candidates.push((location, candidate.clone()));
                        candidates.len() - 1
                    });
                    carried_indexes.entry(id.producer).or_default().push(index);
                }
            }
        }
        let base_block_size = context.chain.parameters().base_block_size;
        let capacity = self.quorum.replay_capacity().unwrap_or(base_block_size);
        let signer_limit = (capacity / SIGNER_SHARE_DIVISOR).max(base_block_size);
        let own_capacity = self.outcomes.find_own_capacity(context.now()).unwrap_or(u32::MAX);
        let mut size_limit = self.get_size_limit(context, ancestors).min(own_capacity as usize);
        if is_limited {
            let share = capacity as usize / context.chain.count_nodes(Role::Producer);
            size_limit = size_limit.min(share.max(MIN_SIZE_LIMIT as usize));
        }
        let get_ready_time = |candidate: &Candidate| {
            self.unmatched
                .readiness
                .find_ready_time(&candidate.batch)
                .unwrap_or(candidate.arrived_at)
        };
        let limits = Limits {
            size_limit,
            signer_limit: signer_limit as usize,
            priority_limit: get_pool_size(context) / PRIORITY_POOL_DIVISOR,
        };
        let is_full = reduce_to_limits(
            &mut candidates,
            carried_indexes,
            limits,
            context.now(),
            get_ready_time,
        );
        order_candidates(context, slot, &mut candidates);
        self.selection = (candidates, is_full && !is_limited);
        self.selection.0.iter().map(|(_, candidate)| candidate.batch.clone()).collect()
    }

    pub fn is_quorum_overrun(&self) -> bool {
        self.quorum.replay_capacity().is_some_and(|capacity| capacity <= MIN_SIZE_LIMIT)
    }

    /// Returns the least of what a quorum replays in time, what this producer's late blocks allow, and
    /// what the ledger accepts after the unfinalized `ancestors`.
    pub(super) fn get_size_limit(&self, context: &Context, ancestors: &[&Block]) -> usize {
        let parameters = context.chain.parameters();
        let sizes = ancestors.iter().map(|block| block.header().confirmation_count);
        let sizes = sizes.chain(self.recent_sizes.iter().copied()).take(RECENT_SIZE_COUNT);
        let replay_capacity = self.quorum.replay_capacity().unwrap_or(parameters.base_block_size);
        let limit = parameters.get_block_size_limit(sizes).min(replay_capacity.max(MIN_SIZE_LIMIT));
        (limit as usize).min(self.outcomes.size_limit().unwrap_or(usize::MAX))
    }

    /// Returns the index from which a block may include no run of the stream `id`.
    fn get_end_index(&self, context: &Context, slot: Slot, id: StreamId, stream: &Stream) -> u64 {
        let own_limit = (id == self.stream.id).then_some(InclusionLimit::Window);
        let mut remaining_bytes =
            match own_limit.unwrap_or(self.outcomes.get_inclusion_limit(context.now())) {
                InclusionLimit::None => return 0,
                InclusionLimit::QuorumPosition => 0,
                InclusionLimit::Window if self.quorum.is_late(context, slot) => 0,
                InclusionLimit::Window => self.quorum.get_inclusion_bytes(context, id, stream),
            };
        let first_excess =
            stream.chunks.range(self.quorum.get_position(id)..).find(|(_, stored)| {
                let is_excess = remaining_bytes == 0;
                remaining_bytes = remaining_bytes.saturating_sub(stored.chunk.payload.len());
                is_excess
            });
        first_excess.map_or(u64::MAX, |(&index, _)| index).min(self.get_sent_count(id))
    }
}

/// Sorts `candidates`, which are in the order of their streams, into the order of execution.
///
/// The first stream rotates by slot, so that no producer's clients always execute first. A confirmation
/// uses quota until its counterpart executes, so in a large block the streams take turns.
fn order_candidates(context: &Context, slot: Slot, candidates: &mut Selection) {
    let size: usize = candidates.iter().map(|(_, candidate)| get_size(&candidate.batch)).sum();
    let mut turns = BTreeMap::<Location, u128>::new();
    if size > MAX_SEQUENTIAL_SIZE {
        for stream in candidates.chunk_by(|(left, _), (right, _)| left.0.stream == right.0.stream) {
            // A repaired chunk arrives after later ones, and a manifest must keep their order.
            let mut turn = u128::MAX;
            for (location, candidate) in stream.iter().rev() {
                turn = turn.min(candidate.arrived_at.0.as_millis() / TURN_MS);
                turns.insert(*location, turn);
            }
        }
    }
    candidates.sort_by_cached_key(|(location @ (id, _), _)| {
        (turns.get(location).copied(), context.chain.get_producer_rank(slot, id.stream.producer))
    });
}

#[derive(Clone, Copy)]
struct Limits {
    size_limit: usize,
    /// A signer stops here if others have less waiting, also in sum, and would be delayed by the replay
    /// of the rest.
    signer_limit: usize,
    /// The smallest signers get half of the block, and at most this.
    priority_limit: usize,
}

/// Reduces `candidates` to the limits, and keeps their order. Returns whether it has omitted any.
///
/// The batch of trades with the earliest ready time always goes, even beyond the limit. The signers with the
/// least waiting follow, so that a burst delays only its sender. Beyond an equal share, their batches must be
/// ready. Then each stream gets its guaranteed share. The other trades go in order of the ready times, which
/// are about the same for both sides of a trade. Transactions beyond their own shares take what remains.
fn reduce_to_limits(
    candidates: &mut Selection,
    mut carried_indexes: CarriedIndexes,
    Limits { size_limit, signer_limit, priority_limit }: Limits,
    now: Instant,
    get_ready_time: impl Fn(&Candidate) -> Instant,
) -> bool {
    let batches = Vec::from_iter(candidates.iter().map(|(_, candidate)| &*candidate.batch));
    let mut signer_sizes = HashMap::<Name, usize>::default();
    for batch in batches.iter().filter(|batch| batch.transaction().is_none()) {
        *signer_sizes.entry(batch.signer()).or_default() += get_size(batch);
    }
    let iter_sizes = || signer_sizes.values().copied();
    let signer_limit = match iter_sizes().filter(|&size| size < signer_limit).sum() {
        0 => usize::MAX,
        small_signers_size => signer_limit.max(small_signers_size),
    };
    if batches.iter().map(|batch| get_size(batch)).sum::<usize>() <= size_limit
        && iter_sizes().all(|size| size <= signer_limit)
        && batches.iter().map(|batch| batch.encoded_length()).sum::<usize>() <= MAX_BLOCK_BYTES
    {
        return false;
    }
    let ready_times = Vec::from_iter(candidates.iter().map(|(_, entry)| get_ready_time(entry)));
    let sort_by_age = |indexes: &mut Vec<usize>| {
        indexes.sort_unstable_by_key(|&index| (ready_times[index], index));
        indexes.dedup();
    };
    let is_transaction = |&index: &usize| batches[index].transaction().is_some();
    let mut by_age = Vec::from_iter(0..batches.len());
    sort_by_age(&mut by_age);
    carried_indexes.values_mut().for_each(sort_by_age);
    let (transactions, by_age): (Vec<_>, Vec<_>) = by_age.into_iter().partition(is_transaction);
    let (stream_transactions, mut stream_trades): (Vec<Vec<_>>, Vec<Vec<_>>) =
        carried_indexes.into_values().map(|all| all.into_iter().partition(is_transaction)).unzip();
    let equal_share = size_limit / 2 / signer_sizes.len().max(1);
    let get_signer_size = |&index: &usize| signer_sizes[&batches[index].signer()];
    let mut by_signer = by_age.clone();
    by_signer.retain(|index| get_signer_size(index) <= equal_share || ready_times[*index] <= now);
    by_signer.sort_by_cached_key(get_signer_size);

    let mut payload = Payload::new(&batches, signer_limit);
    let transaction_stream_count = stream_transactions.iter().filter(|all| !all.is_empty()).count();
    let transaction_share =
        size_limit / TRANSACTION_SHARE_DIVISOR / transaction_stream_count.max(1);
    for indexes in &stream_transactions {
        payload.add_share(indexes, transaction_share, usize::MAX);
    }
    let transaction_size = std::mem::take(&mut payload.size);
    payload.add_batches(by_age.iter().take(1), usize::MAX);
    payload.add_batches(&by_signer, priority_limit.min(size_limit / 2));
    // The last batch of a share may exceed it, so the streams with the least waiting go first.
    stream_trades.retain(|indexes| !indexes.is_empty());
    stream_trades.sort_by_cached_key(|indexes| {
        indexes.iter().map(|&index| get_size(batches[index])).sum::<usize>()
    });
    for indexes in &stream_trades {
        let count = indexes.partition_point(|&i| ready_times[i] + STREAM_SHARE_DELAY <= now);
        payload.add_share(&indexes[..count], size_limit / 2 / stream_trades.len(), size_limit);
    }
    payload.add_batches(&by_age, size_limit);
    payload.add_batches(&transactions, size_limit.saturating_sub(transaction_size));

    let is_selected = payload.is_selected;
    let mut flags = is_selected.iter();
    candidates.retain(|_| flags.next() == Some(&true));
    is_selected.contains(&false)
}

/// The part of `batches` that has been selected so far.
struct Payload<'a> {
    batches: &'a [&'a Batch],
    signer_limit: usize,
    is_selected: Vec<bool>,
    size: usize,
    byte_count: usize,
    /// The size of each signer's selected trades.
    signer_sizes: HashMap<Name, usize>,
}

impl<'a> Payload<'a> {
    fn new(batches: &'a [&'a Batch], signer_limit: usize) -> Self {
        let is_selected = vec![false; batches.len()];
        let signer_sizes = HashMap::default();
        Self { batches, signer_limit, is_selected, size: 0, byte_count: 0, signer_sizes }
    }

    /// Selects the batch at `index`, unless its signer has reached `signer_limit`. Returns false if the
    /// payload would exceed `size_limit` or `MAX_BLOCK_BYTES`.
    fn add_batch(&mut self, index: usize, size_limit: usize) -> bool {
        let batch = self.batches[index];
        let is_trade_batch = batch.transaction().is_none();
        let signer_size = self.signer_sizes.entry(batch.signer()).or_default();
        if self.is_selected[index] || (is_trade_batch && *signer_size >= self.signer_limit) {
            return true;
        }
        let size = get_size(batch);
        if self.size + size > size_limit
            || self.byte_count + batch.encoded_length() > MAX_BLOCK_BYTES
        {
            return false;
        }
        self.is_selected[index] = true;
        *signer_size += if is_trade_batch { size } else { 0 };
        self.size += size;
        self.byte_count += batch.encoded_length();
        true
    }

    /// Selects the batches at `indexes`, up to the first that exceeds `size_limit`.
    fn add_batches<'i>(&mut self, indexes: impl IntoIterator<Item = &'i usize>, size_limit: usize) {
        indexes.into_iter().all(|&index| self.add_batch(index, size_limit));
    }

    /// Likewise, but stops once the selected batches at `indexes` have reached the size `share`.
    fn add_share(&mut self, indexes: &[usize], share: usize, size_limit: usize) {
        let selected = indexes.iter().filter(|&&index| self.is_selected[index]);
        let carried_size: usize = selected.map(|&index| get_size(self.batches[index])).sum();
        let end_size = self.size + share.max(1).saturating_sub(carried_size);
        indexes.iter().all(|&index| self.size < end_size && self.add_batch(index, size_limit));
    }
}

#[cfg(test)]
mod tests;
