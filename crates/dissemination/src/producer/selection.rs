//! Selects the batches of a block from the candidates in the pool.

use std::collections::BTreeMap;
use std::sync::Arc;

use foldhash::{HashMap, HashSet};
use hinterland_types::clock::Instant;
use hinterland_types::{Batch, Block, MAX_BLOCK_BYTES, Name, RECENT_SIZE_COUNT, Role, Slot};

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

/// A block of up to this size executes stream by stream, which gives the shortest manifest.
const MAX_SEQUENTIAL_SIZE: usize = 50_000;
/// In a larger block, a stream's turn takes the batches that have arrived within this time.
const TURN_MS: u128 = 50;

pub(super) type Selection = Vec<(Location, Candidate)>;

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
        let mut selected_keys = HashSet::default();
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
                    && selected_keys.insert(get_batch_key(&candidate.batch))
                {
                    candidates.push((location, candidate.clone()));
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
        let is_full = reduce_to_limits(&mut candidates, limits, context.now(), get_ready_time);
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
/// The batch with the earliest ready time always goes, even beyond the limit. The signers with the least
/// waiting follow, so that a burst delays only its sender. Beyond an equal share, their batches must be
/// ready. The rest goes in order of the ready times, which are about the same for both sides of a trade.
fn reduce_to_limits(
    candidates: &mut Selection,
    Limits { size_limit, signer_limit, priority_limit }: Limits,
    now: Instant,
    get_ready_time: impl Fn(&Candidate) -> Instant,
) -> bool {
    let mut signer_sizes = HashMap::<Name, usize>::default();
    let mut total_bytes = 0;
    for (_, Candidate { batch, .. }) in candidates.iter() {
        *signer_sizes.entry(batch.signer()).or_default() += get_size(batch);
        total_bytes += batch.encoded_length();
    }
    let iter_sizes = || signer_sizes.values().copied();
    let signer_limit = match iter_sizes().filter(|&size| size < signer_limit).sum() {
        0 => usize::MAX,
        small_signers_size => signer_limit.max(small_signers_size),
    };
    if iter_sizes().sum::<usize>() <= size_limit
        && iter_sizes().all(|size| size <= signer_limit)
        && total_bytes <= MAX_BLOCK_BYTES
    {
        return false;
    }
    let mut by_age =
        Vec::from_iter(candidates.iter().enumerate().map(|(index, (_, candidate))| {
            (get_ready_time(candidate), index, signer_sizes[&candidate.batch.signer()])
        }));
    by_age.sort_unstable();
    let priority_limit = priority_limit.min(size_limit / 2);
    let equal_share = size_limit / 2 / signer_sizes.len();
    let mut by_signer = by_age.clone();
    by_signer.retain(|&(ready_at, _, signer_size)| signer_size <= equal_share || ready_at <= now);
    by_signer.sort_by_key(|&(_, _, signer_size)| signer_size);

    let mut is_selected = vec![false; candidates.len()];
    let mut size = 0;
    let mut byte_count = 0;
    let mut selected_sizes = HashMap::<Name, usize>::default();
    for (order, limit) in
        [(&by_age[..1], usize::MAX), (&by_signer, priority_limit), (&by_age, size_limit)]
    {
        for &(_, index, _) in order {
            let batch = &candidates[index].1.batch;
            let selected_size = selected_sizes.entry(batch.signer()).or_default();
            let is_excess = *selected_size >= signer_limit && batch.transaction().is_none();
            if is_selected[index] || is_excess {
                continue;
            }
            if size + get_size(batch) > limit
                || byte_count + batch.encoded_length() > MAX_BLOCK_BYTES
            {
                break;
            }
            is_selected[index] = true;
            *selected_size += get_size(batch);
            size += get_size(batch);
            byte_count += batch.encoded_length();
        }
    }
    let mut flags = is_selected.iter();
    candidates.retain(|_| flags.next() == Some(&true));
    is_selected.contains(&false)
}

#[cfg(test)]
mod tests;
