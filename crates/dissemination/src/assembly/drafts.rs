//! Completes drafts from the chunks that arrive anyway. Nothing is requested for a draft, and one whose
//! manifest fails is dropped.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use hinterland_types::clock::RateLimiter;
use hinterland_types::{Draft, NodeId};

use super::{MAX_ASSEMBLY_TIME, collect_batches, list_missing_chunks};
use crate::context::{Context, Output};
use crate::store::ChunkStore;
use crate::{ChunkId, Manifest};

#[derive(Default)]
pub(crate) struct DraftAssembler {
    /// The latest draft of each producer, with the chunks that it lacks.
    incomplete: BTreeMap<NodeId, (Arc<Manifest>, BTreeSet<ChunkId>)>,
    limiter: RateLimiter<NodeId>,
}

impl DraftAssembler {
    /// A producer may send one draft per block interval, and a burst of `MAX_ASSEMBLY_TIME`.
    pub fn handle_manifest(
        &mut self,
        context: &mut Context,
        store: &ChunkStore,
        sender: NodeId,
        manifest: Arc<Manifest>,
    ) {
        let cost = context.chain.parameters().block_interval().min(MAX_ASSEMBLY_TIME);
        if sender == manifest.header.header.producer.into()
            && self.limiter.try_acquire(context.now(), sender, cost, MAX_ASSEMBLY_TIME).is_ok()
            && let Some(missing) = list_missing_chunks(store, &manifest)
        {
            self.incomplete.insert(sender, (manifest, missing));
            self.complete_drafts(context, store);
        }
    }

    pub(super) fn handle_chunk(&mut self, context: &mut Context, store: &ChunkStore, id: ChunkId) {
        for (_, missing) in self.incomplete.values_mut() {
            missing.remove(&id);
        }
        self.complete_drafts(context, store);
    }

    pub(super) fn remove_draft(&mut self, producer: NodeId) {
        self.incomplete.remove(&producer);
    }

    fn complete_drafts(&mut self, context: &mut Context, store: &ChunkStore) {
        let complete = self.incomplete.extract_if(.., |_, (_, missing)| missing.is_empty());
        let drafts = complete.filter_map(|(_, (manifest, _))| {
            Draft::new(&manifest.header.header, collect_batches(store, &manifest)?).ok()
        });
        context.outputs.extend(drafts.map(Output::Draft));
    }
}
