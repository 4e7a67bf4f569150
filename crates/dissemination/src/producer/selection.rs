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
