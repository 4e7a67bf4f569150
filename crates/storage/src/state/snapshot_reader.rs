//! Reads a node's latest checkpoint as a snapshot for its peers.

use std::sync::{Arc, Mutex};

use hinterland_ledger::ChunkId;
use hinterland_types::{FinalityProof, Height, QuarterHour, ResultLocation, encode};

use super::StateDirectory;
use super::catalog::JournalCatalog;
use super::generation::{Generation, OpenCheckpoint};
use crate::error::Result;

/// Bounds the disk space of the deleted checkpoints that downloads retain.
const MAX_OPEN_CHECKPOINTS: usize = 4;

/// Any thread may use it. It caches the journal's catalog and keeps checkpoints open, so drop it
/// when no peer is downloading.
pub struct SnapshotReader {
    state: StateDirectory,
    /// With the height up to which the catalog is complete.
    catalog: Mutex<Option<(Height, Arc<JournalCatalog>)>>,
    /// The least recently read comes first. A download may outlast the file of its checkpoint.
    open_checkpoints: Mutex<Vec<(Height, Arc<OpenCheckpoint>)>>,
}

impl SnapshotReader {
    pub fn new(state: StateDirectory) -> Self {
        Self { state, catalog: Mutex::default(), open_checkpoints: Mutex::default() }
    }

    /// Returns the proof and the manifest of the latest checkpoint from `min_height` on.
    pub fn read_manifest(&self, min_height: Height) -> Result<Option<(FinalityProof, Vec<u8>)>> {
        let Some((generation, height)) = self.find_checkpoint(min_height)? else { return Ok(None) };
        generation.read_manifest(height).map(Some)
    }

    /// Returns a chunk of the snapshot at `height`, unless every checkpoint is below it.
    pub fn read_chunk(&self, height: Height, chunk_id: ChunkId) -> Result<Option<Vec<u8>>> {
        match chunk_id {
            ChunkId::State { chunk_index } => {
                let checkpoint = self.open_checkpoint(height)?;
                checkpoint.map(|checkpoint| checkpoint.read_state_chunk(chunk_index)).transpose()
            }
            ChunkId::Index { delivery_start, end } => {
                self.read_index_chunk(height, delivery_start, end)
            }
        }
    }

    fn open_checkpoint(&self, height: Height) -> Result<Option<Arc<OpenCheckpoint>>> {
        let mut checkpoints = self.open_checkpoints.lock().expect("no thread panics");
        let checkpoint = match checkpoints.iter().position(|&(other, _)| other == height) {
            Some(index) => checkpoints.remove(index).1,
            None => {
                let Some((generation, _)) = self.find_checkpoint(height)? else { return Ok(None) };
                Arc::new(generation.open_checkpoint(height)?)
            }
        };
        if checkpoints.len() == MAX_OPEN_CHECKPOINTS {
            checkpoints.remove(0);
        }
        checkpoints.push((height, checkpoint.clone()));
        Ok(Some(checkpoint))
    }

    fn read_index_chunk(
        &self,
        height: Height,
        delivery_start: QuarterHour,
        end: ResultLocation,
    ) -> Result<Option<Vec<u8>>> {
        let read_from_catalog = |catalog: &JournalCatalog| {
            catalog.read_chunk(delivery_start, end, Height(0)).map(|chunk| Some(encode(&chunk)))
        };
        let cached = self.catalog.lock().expect("no thread panics").clone();
        if let Some((_, catalog)) = cached.filter(|&(latest, _)| latest >= height)
            && let Ok(bytes) = read_from_catalog(&catalog)
        {
            return Ok(bytes);
        }
        let Some((generation, latest)) = self.find_checkpoint(height)? else { return Ok(None) };
        // The old catalog is freed first.
        *self.catalog.lock().expect("no thread panics") = None;
        let catalog = Arc::new(JournalCatalog::load(&generation.get_journal())?);
        *self.catalog.lock().expect("no thread panics") = Some((latest, catalog.clone()));
        read_from_catalog(&catalog)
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
