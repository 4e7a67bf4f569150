//! A node's checkpoints, which it restores from and serves as snapshots.

use std::convert::Infallible;
use std::sync::Arc;

use hinterland_consensus::{Event, ImportOutput, ImportTask, Publication, SnapshotStore};
use hinterland_ledger::{ChunkId, IndexChunk, Ledger, LedgerView, MemoryIndex, SnapshotImporter};
use hinterland_types::{Chain, FinalityProof, Height, QuarterHour, TradeIndex, encode};

use crate::cluster::Cluster;
use crate::host::Input;

pub struct Checkpoint {
    pub proof: FinalityProof,
    pub manifest: Vec<u8>,
    state_chunks: Vec<Vec<u8>>,
    index_chunks: Vec<IndexChunk>,
}

impl Checkpoint {
    pub fn get_height(&self) -> Height {
        self.proof.header().height
    }

    pub fn read_chunk(&self, chunk_id: ChunkId) -> Option<Vec<u8>> {
        match chunk_id {
            ChunkId::State { chunk_index } => self.state_chunks.get(chunk_index as usize).cloned(),
            ChunkId::Index { delivery_start, end } => {
                let mut chunks = self.index_chunks.clone();
                chunks.retain(|chunk| chunk.entries[0].delivery_start == delivery_start);
                chunks.sort_by_key(|chunk| chunk.entries[0].location);
                IndexChunk::join_stored(chunks.into_iter().rev(), end, Height(0))
                    .map(|c| encode(&c))
            }
        }
    }
}

/// The index entries of a process, up to `view`.
pub struct Journal {
    view: LedgerView,
    chunks: Vec<IndexChunk>,
    /// Those of a snapshot that is being imported.
    import: (Height, Vec<IndexChunk>),
}

impl Journal {
    /// Returns the journal and the ledger at `checkpoint`, or else at genesis.
    pub fn restore(chain: Arc<Chain>, checkpoint: Option<&Checkpoint>) -> (Self, Ledger) {
        let chunks = checkpoint.map(|stored| stored.index_chunks.clone()).unwrap_or_default();
        let ledger = match checkpoint {
            None => Ledger::new(chain, Arc::new(MemoryIndex::default())),
            Some(checkpoint) => {
                let header = checkpoint.proof.header();
                let height = checkpoint.get_height();
                let importer = SnapshotImporter::new(chain, header, height, &checkpoint.manifest);
                let mut importer = importer.expect("a stored manifest verifies");
                for chunk in checkpoint.state_chunks.iter().rev() {
                    let chunk_id = importer.get_next_chunk_id().expect("a chunk is missing");
                    importer.import_chunk(chunk_id, chunk).expect("a stored chunk verifies");
                }
                importer.finish(create_index(height, &chunks)).expect("the checkpoint is complete")
            }
        };
        (Self { view: ledger.get_view(), chunks, import: Default::default() }, ledger)
    }

    pub fn append_block(&mut self, publication: &Publication) {
        self.chunks.extend(self.view.create_index_chunks(publication.entries.clone()));
        self.view = publication.view.clone();
    }

    /// `proof` is that of the block that was appended last.
    pub fn create_checkpoint(&self, proof: FinalityProof) -> Arc<Checkpoint> {
        let mut state_chunks = Vec::new();
        let index_chunks = self.chunks.clone();
        let Ok(manifest) = self.view.export_snapshot(&mut |chunk| {
            state_chunks.push(chunk);
            Ok::<_, Infallible>(())
        });
        Arc::new(Checkpoint { proof, manifest, state_chunks, index_chunks })
    }
}

fn create_index(height: Height, chunks: &[IndexChunk]) -> Arc<dyn TradeIndex> {
    let entries: Vec<_> = chunks.iter().flat_map(|chunk| &chunk.entries).copied().collect();
    let index = MemoryIndex::default();
    index.insert_entries(height, &entries, QuarterHour(0));
    Arc::new(index)
}

impl SnapshotStore for Journal {
    type Error = Infallible;

    fn start_import(&mut self, height: Height) -> Result<(), Infallible> {
        self.import.0 = height;
        Ok(())
    }

    fn discard_import(&mut self) -> Result<(), Infallible> {
        self.import.1.clear();
        Ok(())
    }

    fn store_chunks(&mut self, chunks: Vec<IndexChunk>) -> Result<(), Infallible> {
        self.import.1.extend(chunks);
        Ok(())
    }

    fn build_index(&mut self) -> Result<Arc<dyn TradeIndex>, Infallible> {
        self.chunks = std::mem::take(&mut self.import.1);
        Ok(create_index(self.import.0, &self.chunks))
    }
}

impl Cluster {
    /// Returns what the process stores for a block that its executor has just finalized.
    pub(crate) fn record_publication(
        &mut self,
        index: usize,
        publication: Box<Publication>,
        is_snapshot: bool,
    ) -> Input {
        let journal = &mut self.hosts[index].get_process().journal;
        let finalized = &publication.finalized;
        let checkpoint = self.config.snapshot_threshold.and_then(|threshold| {
            journal.append_block(&publication);
            // Hosts take checkpoints at different heights.
            let offset_height = finalized.block.header().height.0 + index as u64;
            let is_due = is_snapshot || offset_height.is_multiple_of(threshold);
            is_due.then(|| journal.create_checkpoint(finalized.proof.clone()))
        });
        Input::Finalized(publication, checkpoint)
    }

    pub(crate) fn import_snapshot(&mut self, index: usize, task: ImportTask) {
        let now = self.now();
        let host = &mut self.hosts[index];
        let node = host.id.node;
        let process = host.get_process();
        let finished_at = process.executor_busy_until.max(now);
        let Ok(output) = process.executor.run_import(task, &mut process.journal);
        let input = match output {
            Some(ImportOutput::Verified(request, result)) => {
                Input::Event(Event::Imported(request, result))
            }
            Some(ImportOutput::Installed(publication)) => {
                self.checker.record_snapshot(node, publication.view.block().height);
                self.record_publication(index, publication, true)
            }
            None => return,
        };
        self.schedule_input(finished_at, index, input);
    }

    /// Returns the number of snapshots that all nodes have installed.
    pub fn get_snapshot_count(&self) -> usize {
        self.checker.snapshot_count
    }
}
