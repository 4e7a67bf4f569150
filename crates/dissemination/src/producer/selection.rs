//! Selects the batches of a block from the candidates in the pool.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use hinterland_types::{Batch, Block, MAX_BLOCK_BYTES, Name, RECENT_SIZE_COUNT, Role, Slot};

use super::Producer;
use super::outcomes::InclusionLimit;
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

pub(super) type Selection = Vec<(Location, Candidate)>;

impl Producer {
    pub fn select_batches(
        &mut self,
        context: &mut Context,
        store: &mut ChunkStore,
        verifier: &Verifier,
        slot: Slot,
        ancestors: &[&Block],
        SlotStatus { is_overdue, is_limited }: SlotStatus,
    ) -> Vec<Arc<Batch>> {
        self.send_queued_batches(context, store, 1);
        let included = ancestors.iter().flat_map(|block| block.batches());
        let included: BTreeSet<_> = included.map(|batch| batch.id()).collect();
        let mut candidates = Selection::new();
        let mut selected_keys = BTreeSet::new();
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
        let mut size_limit = self.get_size_limit(context, ancestors);
        if is_limited {
            let share = capacity as usize / context.chain.count_nodes(Role::Producer);
            size_limit = size_limit.min(share.max(MIN_SIZE_LIMIT as usize));
        }
        let is_full = reduce_to_limits(&mut candidates, size_limit, signer_limit as usize);
        // The first stream rotates by slot, so that no producer's clients always execute first.
        candidates.sort_by_cached_key(|((id, _), _)| {
            context.chain.get_producer_rank(slot, id.stream.producer)
        });
        self.selection = (candidates, is_full && !is_limited);
        self.selection.0.iter().map(|(_, candidate)| candidate.batch.clone()).collect()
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

/// Reduces `candidates` to `size_limit`, and keeps their order. Returns whether it has omitted any.
///
/// The oldest batch always goes, even beyond the limit. Up to half of the block then goes to the
/// signers with the least waiting, so that a burst delays only its sender. The rest goes to the oldest
/// batches, because the two sides of a trade arrive together and a block that splits them has to
/// store one as pending. A signer stops at `signer_limit` if another has less waiting, and would be
/// delayed by the replay of the rest.
fn reduce_to_limits(candidates: &mut Selection, size_limit: usize, signer_limit: usize) -> bool {
    let mut signer_sizes = BTreeMap::<Name, usize>::new();
    for (_, Candidate { batch, .. }) in candidates.iter() {
        *signer_sizes.entry(batch.signer()).or_default() += get_size(batch);
    }
    let mut by_age: Vec<_> =
        candidates.iter().map(|(_, candidate)| candidate).enumerate().collect();
    by_age.sort_by_key(|(_, candidate)| candidate.arrived_at);
    let mut by_signer = by_age.clone();
    by_signer.sort_by_cached_key(|(_, candidate)| signer_sizes[&candidate.batch.signer()]);

    let mut is_selected = vec![false; candidates.len()];
    let mut size = 0;
    let mut byte_count = 0;
    let has_small_signer = signer_sizes.values().any(|&size| size < signer_limit);
    let mut selected_sizes = BTreeMap::<Name, usize>::new();
    let oldest = &by_age[..by_age.len().min(1)];
    for (order, limit) in
        [(oldest, usize::MAX), (&by_signer, size_limit / 2), (&by_age, size_limit)]
    {
        for &(index, Candidate { batch, .. }) in order {
            let selected_size = selected_sizes.entry(batch.signer()).or_default();
            let is_excess = *selected_size >= signer_limit && batch.transaction().is_none();
            if is_selected[index] || (is_excess && has_small_signer) {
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
mod tests {
    use std::time::Duration;

    use hinterland_types::testing::{Fixture, get_utility_name};
    use hinterland_types::{BatchContent, Nonce, ProducerIndex};

    use super::super::{Instant, OwnStream};
    use super::*;
    use crate::ChunkId;

    /// Returns the indexes of the batches that remain, of one trade each. Later ones are older, and
    /// the limits count batches.
    fn list_remaining(signers: &[u16], block_limit: usize, signer_limit: usize) -> Vec<u64> {
        let fixture = Fixture::default();
        let key = &fixture.member_keys[&get_utility_name(0)];
        let stream = OwnStream::new(ProducerIndex(0), key.clone(), false).id;
        let create_candidate = |(&utility, index): (&u16, u64)| {
            let signer = get_utility_name(utility);
            let trades = vec![fixture.create_trade("t", 0, 1)];
            let content = BatchContent { signer, nonce: Nonce::ZERO, expiry_slot: Slot(1), trades };
            let candidate = Candidate {
                batch: Arc::new(Batch::sign(&fixture.chain, key, content)),
                arrived_at: Instant::default() + Duration::from_millis(100 - index),
                is_verified: true,
                run_indexes: index..index + 1,
                run_digest: 0,
                run_length: 1,
            };
            ((ChunkId { stream, index }, 0), candidate)
        };
        let mut candidates: Selection = signers.iter().zip(0..).map(create_candidate).collect();
        let size = get_size(&candidates[0].1.batch);
        let has_omitted =
            reduce_to_limits(&mut candidates, block_limit * size, signer_limit * size);
        assert_eq!(has_omitted, candidates.len() < signers.len());
        candidates.iter().map(|((id, _), _)| id.index).collect()
    }

    #[test]
    fn burst_keeps_its_oldest_batches_and_is_limited_only_while_a_small_signer_waits() {
        assert_eq!(list_remaining(&[1, 0, 0, 0, 0], 100, 2), [0, 3, 4]);
        assert_eq!(list_remaining(&[0, 0, 0], 100, 2), [0, 1, 2]);
        assert_eq!(list_remaining(&[0, 0, 0, 1, 1, 1], 100, 2), [0, 1, 2, 3, 4, 5]);
    }

    #[test]
    fn full_block_gives_half_to_the_smallest_signers_and_the_rest_to_the_oldest_batches() {
        assert_eq!(list_remaining(&[2, 1, 1, 1, 0, 0, 0, 0, 0, 0], 6, 100), [0, 3, 6, 7, 8, 9]);
    }

    #[test]
    fn oldest_batch_goes_even_beyond_the_size_limit() {
        assert_eq!(list_remaining(&[1, 0, 0], 0, 100), [2]);
    }
}
