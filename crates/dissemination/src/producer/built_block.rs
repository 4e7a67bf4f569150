//! Describes a block that the ledger has built from a selection as ranges of chunks.

use std::sync::Arc;

use foldhash::HashSet;
use hinterland_types::Block;

use super::pool::Candidate;
use super::selection::Selection;
use super::{Producer, get_authority};
use crate::context::Context;
use crate::{ChunkRange, Manifest};

/// Keeps a manifest within the size of a control message.
const MAX_MANIFEST_BYTES: usize = 200_000;

impl Producer {
    /// Drops the selected batches that the ledger has rejected, which would otherwise take the space
    /// of valid ones in every block. A transaction may only have exceeded its authority's limit.
    pub fn record_built_block(&mut self, context: &Context, block: &Block) {
        let (selection, is_full) = &self.selection;
        let Some(manifest) = create_manifest(selection, block) else { return };
        self.outcomes.record_block(context.now(), Arc::new(manifest), *is_full);
        let mut included = block.batches().iter().peekable();
        let authorities: HashSet<_> =
            block.batches().iter().filter_map(|batch| get_authority(batch)).collect();
        for (location, candidate) in selection {
            let authority = get_authority(&candidate.batch);
            if included.next_if(|batch| **batch == candidate.batch).is_none()
                && authority.is_none_or(|authority| !authorities.contains(&authority))
            {
                self.pool.remove_candidate(*location);
            }
        }
    }

    pub fn find_manifest(&self, block: &Block) -> Option<Arc<Manifest>> {
        self.outcomes
            .find_manifest(block)
            .or_else(|| create_manifest(&self.selection.0, block).map(Arc::new))
    }
}

/// Returns `None` unless the batches of `block` are a subsequence of `selection`.
fn create_manifest(selection: &Selection, block: &Block) -> Option<Manifest> {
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
