//! Writes the journal and checkpoints from the node's own blocks.

use std::mem;

use hinterland_ledger::LedgerView;
use hinterland_types::{FinalityProof, Height, IndexEntry, QuarterHour};

use super::StateDirectory;
use super::generation::Generation;
use super::journal_writer::JournalWriter;
use crate::error::Result;

/// The number of entries at which a file of the journal is committed.
pub const JOURNAL_FILE_ENTRY_COUNT: usize = 1 << 18;

/// Follows the final blocks, and keeps the two latest checkpoints.
pub struct CheckpointWriter {
    state: StateDirectory,
    generation: Generation,
    /// The state after the last appended block.
    view: LedgerView,
    /// `None` if that block completed a file of the journal.
    journal_writer: Option<JournalWriter>,
    /// These two limits start at random values, so that nodes do not all write at the same block.
    max_entry_count: usize,
    next_checkpoint_height: Height,
    /// The height and the expiry threshold of the latest checkpoint.
    latest: (Height, QuarterHour),
    older_height: Height,
    /// The expiry threshold that was last applied to the journal.
    oldest_retained: QuarterHour,
}

impl CheckpointWriter {
    pub(super) fn new(state: StateDirectory, generation: Generation, view: LedgerView) -> Self {
        let height = view.block().height;
        let block_count = rand::random_range(1..=state.checkpoint_interval.get());
        Self {
            state,
            generation,
            journal_writer: None,
            max_entry_count: rand::random_range(1..=JOURNAL_FILE_ENTRY_COUNT),
            next_checkpoint_height: Height(height.0 + u64::from(block_count)),
            latest: (height, view.get_oldest_retained()),
            older_height: Height(0),
            oldest_retained: QuarterHour(0),
            view,
        }
    }

    /// Returns the height of the last block.
    pub fn get_height(&self) -> Height {
        self.view.block().height
    }

    /// Returns the height above which a restart from either checkpoint needs blocks.
    pub fn get_covered_height(&self) -> Height {
        self.older_height
    }

    /// Adds the next final block, which is durable in the log. A height that the journal already
    /// holds is ignored. It also fails if a write of the trade index has.
    pub fn append_block(
        &mut self,
        view: &LedgerView,
        proof: &FinalityProof,
        entries: &[IndexEntry],
    ) -> Result<()> {
        self.generation.index_failure.take_error().map_or(Ok(()), Err)?;
        let height = view.block().height;
        if height <= self.view.block().height {
            return Ok(());
        }
        let parent = mem::replace(&mut self.view, view.clone());
        assert_eq!(height, parent.block().height.next(), "blocks are appended without a gap");
        let mut journal_writer = match self.journal_writer.take() {
            Some(journal_writer) => journal_writer,
            None => JournalWriter::create(self.generation.get_journal(), height)?,
        };
        journal_writer.append_block(&parent, entries)?;
        if journal_writer.entry_count >= self.max_entry_count {
            journal_writer.commit()?;
            self.max_entry_count = JOURNAL_FILE_ENTRY_COUNT;
        } else {
            self.journal_writer = Some(journal_writer);
        }
        if height >= self.next_checkpoint_height { self.write_checkpoint(proof) } else { Ok(()) }
    }

    /// Writes the checkpoint of the last appended block, which has `proof`, unless it exists.
    pub fn write_checkpoint(&mut self, proof: &FinalityProof) -> Result<()> {
        let height = self.view.block().height;
        if height == self.latest.0 {
            return Ok(());
        }
        self.journal_writer.take().map_or(Ok(()), JournalWriter::commit)?;
        self.max_entry_count = JOURNAL_FILE_ENTRY_COUNT;
        self.generation.write_checkpoint(&self.view, proof)?;
        let interval = u64::from(self.state.checkpoint_interval.get());
        self.next_checkpoint_height = Height(height.0 + interval);
        let older = mem::replace(&mut self.latest, (height, self.view.get_oldest_retained()));
        self.remove_obsolete_files(older)
    }

    fn remove_obsolete_files(&mut self, older: (Height, QuarterHour)) -> Result<()> {
        let previous_threshold = self.oldest_retained;
        (self.older_height, self.oldest_retained) = older;
        self.generation.remove_checkpoints(|&height| height < self.older_height)?;
        if self.oldest_retained > previous_threshold {
            self.generation.get_journal().drop_expired(self.oldest_retained)?;
        }
        self.state.remove_generations(|other| other.number < self.generation.number)
    }
}
