//! One directory of checkpoints with their journal and trade index.

use std::path::PathBuf;

use borsh::{BorshDeserialize, BorshSerialize};
use hinterland_ledger::LedgerView;
use hinterland_types::{FinalityProof, Height};

use super::journal::Journal;
use crate::error::Result;
use crate::files;
use crate::index::{IndexFailure, IndexLoader};
use crate::table::{Table, TableWriter};

pub const INDEX_DIRECTORY_NAME: &str = "index";

#[derive(PartialEq, BorshSerialize, BorshDeserialize)]
enum CheckpointKey {
    /// The block's `FinalityProof` and the snapshot's manifest.
    Manifest,
    Chunk {
        chunk_index: u32,
    },
}

pub struct Generation {
    pub number: u64,
    pub directory: PathBuf,
    /// Shared with the index that [`Self::open_index`] opens.
    pub index_failure: IndexFailure,
}

impl Generation {
    pub fn get_journal(&self) -> Journal {
        Journal { directory: self.directory.clone() }
    }

    pub fn get_index_directory(&self) -> PathBuf {
        self.directory.join(INDEX_DIRECTORY_NAME)
    }

    /// Creates the directory if it is missing.
    pub fn open_index(&self, finalized_height: Height) -> Result<IndexLoader> {
        IndexLoader::open(
            &self.get_index_directory(),
            finalized_height,
            Some(self.index_failure.clone()),
        )
    }

    pub fn get_checkpoint_path(&self, Height(height): Height) -> PathBuf {
        self.directory.join(format!("{height:012}.checkpoint"))
    }

    pub fn list_checkpoints(&self) -> Result<Vec<Height>> {
        let parse_name = |name: &str| name.strip_suffix(".checkpoint")?.parse().ok().map(Height);
        super::list_sorted(&self.directory, parse_name)
    }

    pub fn write_checkpoint(&self, view: &LedgerView, proof: &FinalityProof) -> Result<()> {
        let mut table = TableWriter::create(self.get_checkpoint_path(view.block().height))?;
        let mut chunk_index = 0;
        let manifest = view.export_snapshot(&mut |chunk| {
            chunk_index += 1;
            table.append_value(CheckpointKey::Chunk { chunk_index: chunk_index - 1 }, &chunk)
        })?;
        table.append_value(CheckpointKey::Manifest, &(proof, manifest))?;
        table.commit()
    }

    pub fn remove_checkpoints(&self, is_obsolete: impl Fn(&Height) -> bool) -> Result<()> {
        let mut obsolete = self.list_checkpoints()?.into_iter().filter(is_obsolete);
        obsolete.try_for_each(|height| files::remove_file(&self.get_checkpoint_path(height)))
    }

    pub fn read_manifest(&self, height: Height) -> Result<(FinalityProof, Vec<u8>)> {
        Table::open(&self.get_checkpoint_path(height))?.find_value(CheckpointKey::Manifest)
    }

    pub fn open_checkpoint(&self, height: Height) -> Result<OpenCheckpoint> {
        Table::open(&self.get_checkpoint_path(height)).map(OpenCheckpoint)
    }
}

/// It stays readable after its file has been deleted.
pub struct OpenCheckpoint(Table<CheckpointKey>);

impl OpenCheckpoint {
    pub fn read_state_chunk(&self, chunk_index: u32) -> Result<Vec<u8>> {
        self.0.find_value(CheckpointKey::Chunk { chunk_index })
    }
}
