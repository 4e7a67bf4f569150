//! Reads a node's latest checkpoint as a snapshot for its peers.

use std::sync::{Arc, Mutex};

use hinterland_ledger::ChunkId;
use hinterland_types::{FinalityProof, Height, encode};

use super::StateDirectory;
use super::catalog::JournalCatalog;
use super::generation::Generation;
use crate::error::Result;

/// Any thread may use it. It caches the journal's catalog, so drop it when no peer is downloading.
pub struct SnapshotReader {
    state: StateDirectory,
    /// With the height up to which the catalog is complete.
    catalog: Mutex<Option<(Height, Arc<JournalCatalog>)>>,
}

impl SnapshotReader {
    pub fn new(state: StateDirectory) -> Self {
        Self { state, catalog: Mutex::default() }
    }

    /// Returns the proof and the manifest of the latest checkpoint from `min_height` on.
    pub fn read_manifest(&self, min_height: Height) -> Result<Option<(FinalityProof, Vec<u8>)>> {
        let Some((generation, height)) = self.find_checkpoint(min_height)? else { return Ok(None) };
        generation.read_manifest(height).map(Some)
    }

    /// Returns a chunk of the snapshot at `height`, unless every checkpoint is below it.
    pub fn read_chunk(&self, height: Height, chunk_id: ChunkId) -> Result<Option<Vec<u8>>> {
        let read_index_chunk = |catalog: &JournalCatalog, delivery_start, end| {
            catalog.read_chunk(delivery_start, end, Height(0)).map(|chunk| Some(encode(&chunk)))
        };
        let cached = self.catalog.lock().expect("no thread panics").clone();
        if let ChunkId::Index { delivery_start, end } = chunk_id
            && let Some((_, catalog)) = cached.filter(|&(latest, _)| latest >= height)
            && let Ok(bytes) = read_index_chunk(&catalog, delivery_start, end)
        {
            return Ok(bytes);
        }
        let Some((generation, latest)) = self.find_checkpoint(height)? else { return Ok(None) };
        match chunk_id {
            ChunkId::State { chunk_index } => {
                generation.read_state_chunk(height, chunk_index).map(Some)
            }
            ChunkId::Index { delivery_start, end } => {
                // The old catalog is freed first.
                *self.catalog.lock().expect("no thread panics") = None;
                let catalog = Arc::new(JournalCatalog::load(&generation.get_journal())?);
                *self.catalog.lock().expect("no thread panics") = Some((latest, catalog.clone()));
                read_index_chunk(&catalog, delivery_start, end)
            }
        }
    }

    fn find_checkpoint(&self, min_height: Height) -> Result<Option<(Generation, Height)>> {
        for generation in self.state.list_generations()?.into_iter().rev() {
            if let Some(&height) = generation.list_checkpoints()?.last() {
                return Ok((height >= min_height).then_some((generation, height)));
            }
        }
        Ok(None)
    }
}
