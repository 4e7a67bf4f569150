//! Selects the batches of a block from its candidates, and describes them as ranges of chunks.

use std::collections::BTreeMap;

use hinterland_types::{Block, MAX_BLOCK_BYTES, Name};

use super::pool::{Candidate, Location, get_size};
use crate::{ChunkRange, Manifest};

/// Keeps a manifest within the size of a control message.
const MAX_MANIFEST_BYTES: usize = 200_000;

pub(super) type Selection = Vec<(Location, Candidate)>;

/// Reduces `candidates` to `size_limit`, and keeps their order. Returns whether it has omitted any.
///
/// The oldest batch always goes, even beyond the limit. Up to half of the block then goes to the
/// signers with the least waiting, so that a burst delays only its sender. The rest goes to the oldest
/// batches, because the two sides of a trade arrive together and a block that splits them has to
/// store one as pending. A signer stops at `signer_limit` if another has less waiting, and would be
/// delayed by the replay of the rest.
pub(super) fn reduce_to_limits(
    candidates: &mut Selection,
    size_limit: usize,
    signer_limit: usize,
) -> bool {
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

/// Returns `None` unless the batches of `block` are a subsequence of `selection`.
pub(super) fn create_manifest(selection: &Selection, block: &Block) -> Option<Manifest> {
    let mut ranges = Vec::<ChunkRange>::new();
    let mut selection = selection.iter();
    // The number of batches in the last range before its last run, and in that run.
    let mut run_offset = 0;
    let mut last_run_length = 0;
    for batch in block.batches() {
        let ((id, batch_index), Candidate { run_indexes, run_digest, run_length, .. }) =
            selection.find(|(_, candidate)| candidate.batch == *batch)?;
        match ranges.last_mut().filter(|range| range.stream == id.stream) {
            Some(range) if range.indexes.end == run_indexes.end => {}
            Some(range) if range.indexes.end == run_indexes.start => {
                range.indexes.end = run_indexes.end;
                range.last_digest = *run_digest;
                run_offset += last_run_length;
            }
            _ => {
                ranges.push(ChunkRange {
                    stream: id.stream,
                    indexes: run_indexes.clone(),
                    last_digest: *run_digest,
                    inclusions: Vec::new(),
                });
                run_offset = 0;
            }
        }
        last_run_length = *run_length;
        ranges.last_mut()?.include_batch(run_offset + batch_index);
    }
    // Without its ranges the manifest fails, and the nodes fetch the payload index.
    if borsh::object_length(&ranges).ok()? > MAX_MANIFEST_BYTES {
        ranges.clear();
    }
    Some(Manifest { header: block.signed_header().clone(), ranges })
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;
    use std::time::Duration;

    use hinterland_types::testing::{Fixture, get_utility_name};
    use hinterland_types::{Batch, BatchContent, Nonce, ProducerIndex, Slot};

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
