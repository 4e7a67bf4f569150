//! Stores a peer's snapshot. The journal and the index are written on a thread each, while the
//! caller verifies the next chunks.

use std::sync::Arc;
use std::sync::mpsc::{self, Receiver, SyncSender};
use std::thread::{self, JoinHandle};

use hinterland_ledger::{IndexChunk, LedgerView};
use hinterland_types::{FinalityProof, Height, TradeIndex};

use super::checkpoint_writer::JOURNAL_FILE_ENTRY_COUNT;
use super::generation::Generation;
use super::journal::{Journal, JournalFile, append_chunk};
use super::{CheckpointWriter, StateDirectory};
use crate::error::{IoContext, Result};
use crate::index::IndexLoader;
use crate::table::TableWriter;

/// The number of verified answers, of at most 5.4 MiB each, that may wait for a thread.
const QUEUE_LENGTH: usize = 4;

type Chunks = Arc<Vec<IndexChunk>>;

/// A thread that consumes chunks. Dropping this waits for it.
struct Worker<T>(Option<(SyncSender<Chunks>, JoinHandle<Result<T>>)>);

impl<T: Send + 'static> Worker<T> {
    fn spawn(
        name: &str,
        consume: impl FnOnce(Receiver<Chunks>) -> Result<T> + Send + 'static,
    ) -> std::io::Result<Self> {
        let (sender, receiver) = mpsc::sync_channel(QUEUE_LENGTH);
        let thread = thread::Builder::new().name(name.into()).spawn(|| consume(receiver))?;
        Ok(Self(Some((sender, thread))))
    }

    /// The thread ends early only with an error, which this returns.
    fn send_chunks(&mut self, chunks: Chunks) -> Result<()> {
        let (sender, _) = self.0.as_ref().expect("chunks precede build_index");
        sender.send(chunks).or_else(|_| self.join().map(drop))
    }

    fn join(&mut self) -> Result<T> {
        let (sender, thread) = self.0.take().expect("the index is built once");
        drop(sender);
        thread.join().expect("the thread does not panic")
    }
}

impl<T> Drop for Worker<T> {
    fn drop(&mut self) {
        if let Some((sender, thread)) = self.0.take() {
            drop(sender);
            // The import is abandoned, so its outcome does not matter.
            thread.join().ok();
        }
    }
}

/// Stores the verified entries of a snapshot in a new generation. A start ignores and deletes that
/// generation until [`SnapshotWriter::commit`] has written its checkpoint.
pub struct SnapshotWriter {
    state: StateDirectory,
    generation: Generation,
    height: Height,
    journal_worker: Worker<()>,
    index_worker: Worker<IndexLoader>,
}

impl SnapshotWriter {
    pub fn create(state: &StateDirectory, height: Height) -> Result<Self> {
        let generation = state.locate_next_generation()?;
        let mut loader = generation.open_index(Height(0))?;
        let journal = generation.get_journal();
        let partition_entries = move |receiver: Receiver<Chunks>| {
            for chunks in receiver {
                chunks.iter().try_for_each(|chunk| loader.insert_entries(&chunk.entries))?;
            }
            Ok(loader)
        };
        let operation = "start a thread for";
        let directory = &generation.directory;
        let journal_worker =
            Worker::spawn("import-journal", move |r| write_journal(&journal, height, r))
                .context(operation, directory)?;
        let index_worker =
            Worker::spawn("import-index", partition_entries).context(operation, directory)?;
        Ok(Self { state: state.clone(), generation, height, journal_worker, index_worker })
    }

    pub fn append_chunks(&mut self, chunks: Vec<IndexChunk>) -> Result<()> {
        let chunks = Arc::new(chunks);
        self.journal_worker.send_chunks(chunks.clone())?;
        self.index_worker.send_chunks(chunks)
    }

    /// Also makes the journal durable.
    pub fn build_index(&mut self) -> Result<Arc<dyn TradeIndex>> {
        self.journal_worker.join()?;
        Ok(Arc::new(self.index_worker.join()?.finish(self.height)?))
    }

    /// Writes the checkpoint of the imported `view`, which makes this the current generation.
    pub fn commit(self, view: LedgerView, proof: &FinalityProof) -> Result<CheckpointWriter> {
        self.generation.write_checkpoint(&view, proof)?;
        Ok(CheckpointWriter::new(self.state, self.generation, view))
    }

    pub fn discard(self) -> Result<()> {
        drop((self.journal_worker, self.index_worker));
        self.state.remove_generations(|other| other.number == self.generation.number)
    }
}

fn write_journal(journal: &Journal, last: Height, receiver: Receiver<Chunks>) -> Result<()> {
    let mut answers = receiver.into_iter().peekable();
    let mut file = JournalFile { first: Height(1), last, part: 0 };
    while answers.peek().is_some() {
        let mut table = TableWriter::create(journal.get_path(file))?;
        let mut entry_count = 0;
        while entry_count < JOURNAL_FILE_ENTRY_COUNT
            && let Some(chunks) = answers.next()
        {
            for chunk in chunks.iter() {
                append_chunk(&mut table, chunk)?;
                entry_count += chunk.entries.len();
            }
        }
        table.commit()?;
        file.part += 1;
    }
    Ok(())
}
