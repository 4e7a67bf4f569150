//! Selects the batches of a block from its candidates, and describes them as ranges of chunks.

use std::collections::{BTreeMap, BTreeSet};

use hinterland_types::{Block, MAX_BLOCK_BYTES, Name};

use super::pool::{Candidate, Location, get_size};
use crate::{ChunkRange, Manifest};

/// Keeps a manifest within the size of a control message.
const MAX_MANIFEST_BYTES: usize = 200_000;

pub(super) type Selection = Vec<(Location, Candidate)>;

/// Omits each signer's newest batches beyond `signer_limit`, if another signer has less waiting and
/// would be delayed by their replay. Returns whether it has omitted any.
pub(super) fn limit_signers(candidates: &mut Selection, signer_limit: usize) -> bool {
    let mut by_age = Vec::from_iter(candidates.iter());
    by_age.sort_by_key(|(_, candidate)| candidate.arrived_at);
    let (mut signer_sizes, mut excess) = (BTreeMap::<Name, usize>::new(), BTreeSet::new());
    for (location, Candidate { batch, .. }) in by_age {
        let size = signer_sizes.entry(batch.signer()).or_default();
        if *size >= signer_limit && batch.transaction().is_none() {
            excess.insert(*location);
        }
        *size += get_size(batch);
    }
    if signer_sizes.values().all(|&size| size >= signer_limit) {
        return false;
    }
    candidates.retain(|(location, _)| !excess.contains(location));
    !excess.is_empty()
}

/// Reduces `candidates` to `size_limit`, and keeps their order. Returns whether it has omitted any.
///
/// The oldest batch always goes, even beyond the limit. Up to half of the block then goes to the
/// signers with the least waiting, so that a burst delays only its sender. The rest goes to the oldest
/// batches, because the two sides of a trade arrive together and a block that splits them has to
/// store one as pending.
pub(super) fn reduce_to_limit(candidates: &mut Selection, size_limit: usize) -> bool {
    let mut signer_sizes = BTreeMap::<Name, usize>::new();
    for (_, Candidate { batch, .. }) in candidates.iter() {
        *signer_sizes.entry(batch.signer()).or_default() += get_size(batch);
    }
    let mut by_age: Vec<_> =
        candidates.iter().map(|(_, candidate)| candidate).enumerate().collect();
    by_age.sort_by_key(|(_, candidate)| candidate.arrived_at);
    let mut by_signer = by_age.clone();
    by_signer.sort_by_cached_key(|(_, candidate)| signer_sizes[&candidate.batch.signer()]);

    let (mut is_selected, mut size, mut byte_count) = (vec![false; candidates.len()], 0, 0);
    let oldest = &by_age[..by_age.len().min(1)];
    for (order, limit) in
        [(oldest, usize::MAX), (&by_signer, size_limit / 2), (&by_age, size_limit)]
    {
        for &(index, Candidate { batch, .. }) in order {
            if is_selected[index] {
                continue;
            }
            if size + get_size(batch) > limit
                || byte_count + batch.encoded_length() > MAX_BLOCK_BYTES
            {
                break;
            }
            is_selected[index] = true;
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
    let (mut ranges, mut selection) = (Vec::<ChunkRange>::new(), selection.iter());
    // The number of batches in the last range before its last run, and in that run.
    let (mut run_offset, mut last_run_length) = (0, 0);
    for batch in block.batches() {
        let ((id, batch_index), Candidate { run_indexes, run_length, .. }) =
            selection.find(|(_, candidate)| candidate.batch == *batch)?;
        match ranges.last_mut().filter(|range| range.stream == id.stream) {
            Some(range) if range.indexes.end == run_indexes.end => {}
            Some(range) if range.indexes.end == run_indexes.start => {
                range.indexes.end = run_indexes.end;
                run_offset += last_run_length;
            }
            _ => {
                ranges.push(ChunkRange {
                    stream: id.stream,
                    indexes: run_indexes.clone(),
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

    /// Returns the indexes of the batches that remain, of one trade each. Later ones are older.
    fn list_remaining(signers: &[u16], batch_limit: usize) -> Vec<u64> {
        let fixture = Fixture::default();
        let key = &fixture.member_keys[&get_utility_name(0)];
        let stream = OwnStream::new(ProducerIndex(0), key.clone()).id;
        let create_candidate = |(&utility, index): (&u16, u64)| {
            let (signer, trades) =
                (get_utility_name(utility), vec![fixture.create_trade("t", 0, 1)]);
            let content = BatchContent { signer, nonce: Nonce::ZERO, expiry_slot: Slot(1), trades };
            let candidate = Candidate {
                batch: Arc::new(Batch::sign(&fixture.chain, key, content)),
                arrived_at: Instant::default() + Duration::from_millis(100 - index),
                is_verified: true,
                run_indexes: index..index + 1,
                run_length: 1,
            };
            ((ChunkId { stream, index }, 0), candidate)
        };
        let mut candidates: Selection = signers.iter().zip(0..).map(create_candidate).collect();
        let signer_limit = batch_limit * get_size(&candidates[0].1.batch);
        let has_omitted = limit_signers(&mut candidates, signer_limit);
        assert_eq!(has_omitted, candidates.len() < signers.len());
        candidates.iter().map(|((id, _), _)| id.index).collect()
    }

    #[test]
    fn burst_keeps_its_oldest_batches_and_is_limited_only_while_a_small_signer_waits() {
        assert_eq!(list_remaining(&[1, 0, 0, 0, 0], 2), [0, 3, 4]);
        assert_eq!(list_remaining(&[0, 0, 0], 2), [0, 1, 2]);
        assert_eq!(list_remaining(&[0, 0, 0, 1, 1, 1], 2), [0, 1, 2, 3, 4, 5]);
    }
}
