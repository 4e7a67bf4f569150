//! Checkpoints of the ledger, which shorten a restart and serve as snapshots for peers.
//!
//! Everything here can be recomputed from the log or fetched from peers, and is checked against a
//! `state_root` when it is loaded. A snapshot starts a new generation, so a crash during its import
//! leaves the previous generation intact.

mod catalog;
mod checkpoint_writer;
mod generation;
mod journal;
mod journal_chunk;
mod journal_writer;
mod snapshot_reader;
mod snapshot_writer;

use std::fs;
use std::num::NonZeroU32;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use hinterland_ledger::{ChunkId, Ledger, SnapshotError, SnapshotImporter};
use hinterland_types::{BlockHeader, Chain, Epoch, FinalityProof, Height, encode};

use self::catalog::JournalCatalog;
pub use self::checkpoint_writer::CheckpointWriter;
use self::generation::{Generation, INDEX_DIRECTORY_NAME};
pub use self::snapshot_reader::SnapshotReader;
pub use self::snapshot_writer::SnapshotWriter;
use crate::StoreReader;
use crate::error::{IoContext, Result, StorageError};
use crate::files;
use crate::index::check_index_versions;
use crate::table::check_table_version;

/// An archive of an earlier release has this after the number of a generation that starts with a snapshot.
const IMPORTED_SUFFIX: &str = "-imported";

/// The directory of a node's generations.
#[derive(Clone)]
pub struct StateDirectory {
    pub path: PathBuf,
    /// The number of blocks between checkpoints.
    pub checkpoint_interval: NonZeroU32,
}

pub struct RestoredState {
    /// Its index may be ahead, up to the last height that follows in the log without a gap.
    pub ledger: Ledger,
    /// `None` at genesis.
    pub proof: Option<FinalityProof>,
    pub writer: CheckpointWriter,
}

/// The files from which a node can start.
pub(crate) struct CheckpointFiles {
    pub header: BlockHeader,
    pub checkpoint_path: PathBuf,
    pub journal_paths: Vec<PathBuf>,
}

impl StateDirectory {
    /// Returns the files of the latest checkpoint from `min_height` on whose manifest is intact.
    pub(crate) fn find_checkpoint_files(
        &self,
        min_height: Height,
    ) -> Result<Option<CheckpointFiles>> {
        for generation in self.list_generations()?.iter().rev() {
            let heights = generation.list_checkpoints()?.into_iter().rev();
            for height in heights.take_while(|&height| height >= min_height) {
                let (proof, _) = match generation.read_manifest(height) {
                    Err(StorageError::DamagedState { .. }) => continue,
                    result => result?,
                };
                let journal = generation.get_journal();
                let files = journal.list_files()?.into_iter().filter(|file| file.last <= height);
                return Ok(Some(CheckpointFiles {
                    header: proof.header().clone(),
                    checkpoint_path: generation.get_checkpoint_path(height),
                    journal_paths: files.map(|file| journal.get_path(file)).collect(),
                }));
            }
        }
        Ok(None)
    }

    /// Copies the latest checkpoint of `source` from `min_height` on, if there is one, to a new generation.
    pub fn copy_checkpoint(&self, source: &Self, min_height: Height) -> Result<()> {
        let _directory_lock = files::lock_directory(&self.path)?;
        let Some(checkpoint) = source.find_checkpoint_files(min_height)? else { return Ok(()) };
        let directory = self.create_generation_directory()?;
        let source_directory = checkpoint.checkpoint_path.parent().expect("a file has a parent");
        // The source may start from its index alone, because its journal is damaged.
        let index_directory = source_directory.join(INDEX_DIRECTORY_NAME);
        let _index_lock = files::lock_directory(&index_directory)?;
        files::lock_directory(&directory.join(INDEX_DIRECTORY_NAME))?;
        let names = files::list_file_names(&index_directory)?.into_iter();
        let paths = names.map(|name| index_directory.join(name)).chain(checkpoint.journal_paths);
        // A generation counts once it has a checkpoint.
        for path in paths.chain([checkpoint.checkpoint_path.clone()]) {
            let copy = directory.join(path.strip_prefix(source_directory).expect("it is inside"));
            let temporary_path = copy.with_added_extension("tmp");
            let file =
                fs::copy(&path, &temporary_path).and_then(|_| fs::File::open(&temporary_path));
            let result = file.and_then(|file| files::commit_file(&file, &temporary_path, &copy));
            result.context("copy", &path)?;
        }
        Ok(())
    }

    /// Durably creates an empty generation. The caller holds the lock of the directory.
    pub(crate) fn create_generation_directory(&self) -> Result<PathBuf> {
        self.remove_unfinished_files()?;
        let directory = self.locate_next_generation()?.directory;
        files::lock_directory(&directory).map(|_| directory)
    }

    /// Returns the latest epoch that has signed an intact checkpoint, and fails if another version
    /// of the program has written a checkpoint, the journal or the index. It modifies nothing, so a
    /// node calls it before it opens its log.
    pub fn inspect_checkpoints(&self, chain: &Arc<Chain>) -> Result<Epoch> {
        let generations = if self.path.is_dir() { self.list_generations()? } else { Vec::new() };
        let mut epoch = Epoch(0);
        for generation in generations {
            self.check_entry_versions(&generation)?;
            for height in generation.list_checkpoints()? {
                let (proof, manifest) = match generation.read_manifest(height) {
                    Err(StorageError::DamagedState { .. }) => continue,
                    result => result?,
                };
                let importer =
                    SnapshotImporter::new(chain.clone(), proof.header(), height, &manifest);
                // The checksum is correct, so the manifest is not damaged.
                if let Err(cause @ SnapshotError::MalformedManifest) = importer {
                    let path = generation.get_checkpoint_path(height);
                    let version = manifest.first_chunk().copied().map_or(0, u32::from_le_bytes);
                    return Err(StorageError::UnsupportedCheckpoint { path, version, cause });
                }
                epoch = epoch.max(proof.get_epoch());
            }
        }
        Ok(epoch)
    }

    /// Moves the intact checkpoints whose block satisfies `is_selected` to `directory`.
    pub(crate) fn move_checkpoints(
        &self,
        directory: &Path,
        is_selected: impl Fn(&BlockHeader) -> bool,
    ) -> Result<()> {
        let _directory_lock = files::lock_directory(&self.path)?;
        for generation in self.list_generations()? {
            for height in generation.list_checkpoints()? {
                let (proof, _) = match generation.read_manifest(height) {
                    Err(StorageError::DamagedState { .. }) => continue,
                    result => result?,
                };
                if is_selected(proof.header()) {
                    let name = format!("{height}-{}.checkpoint", proof.header().compute_id());
                    files::move_file(&generation.get_checkpoint_path(height), directory, name)?;
                }
            }
        }
        Ok(())
    }

    /// Checks the format versions of the journal and the index.
    fn check_entry_versions(&self, generation: &Generation) -> Result<()> {
        let journal = generation.get_journal();
        for file in journal.list_files()? {
            check_table_version(&journal.get_path(file))?;
        }
        check_index_versions(&generation.get_index_directory())
    }

    /// Loads the latest intact checkpoint, or else genesis, and deletes whatever is newer. If
    /// `chain` cannot verify that checkpoint, it fails and deletes nothing.
    pub fn restore_ledger(&self, chain: &Arc<Chain>, log: &StoreReader) -> Result<RestoredState> {
        self.restore_state(chain, |height| log.get_contiguous_height(height))
    }

    /// Does the same for a caller that stores no blocks, so the index ends at the checkpoint.
    pub fn restore_without_log(&self, chain: &Arc<Chain>) -> Result<RestoredState> {
        self.restore_state(chain, |height| height)
    }

    /// `get_index_limit` maps the height of a checkpoint to the greatest that the index may hold.
    fn restore_state(
        &self,
        chain: &Arc<Chain>,
        get_index_limit: impl Fn(Height) -> Height,
    ) -> Result<RestoredState> {
        let _directory_lock = files::lock_directory(&self.path)?;
        self.inspect_checkpoints(chain)?;
        self.remove_unfinished_files()?;
        for generation in self.list_generations()?.into_iter().rev() {
            for height in generation.list_checkpoints()?.into_iter().rev() {
                let index_limit = get_index_limit(height);
                match self.load_checkpoint(chain, &generation, height, index_limit) {
                    Ok((ledger, proof)) => {
                        return self.adopt_state(generation, ledger, Some(proof));
                    }
                    Err(error @ StorageError::DamagedState { .. }) => {
                        tracing::warn!(%height, %error, "skipping a checkpoint");
                    }
                    Err(error) => return Err(error),
                }
            }
        }
        let generation = self.locate_next_generation()?;
        let index = Arc::new(generation.open_index(Height(0))?.finish(Height(0))?);
        self.adopt_state(generation, Ledger::new(chain.clone(), index), None)
    }

    /// Deletes the temporary files and the generations without a checkpoint. They may have filled
    /// the disk, so this precedes every write.
    fn remove_unfinished_files(&self) -> Result<()> {
        for generation in self.list_generations()? {
            for name in files::list_file_names(&generation.directory)? {
                if name.ends_with(".tmp") {
                    files::remove_file(&generation.directory.join(name))?;
                }
            }
            if generation.list_checkpoints()?.is_empty() {
                self.remove_generations(|other| other.number == generation.number)?;
            }
        }
        Ok(())
    }

    fn load_checkpoint(
        &self,
        chain: &Arc<Chain>,
        generation: &Generation,
        height: Height,
        index_limit: Height,
    ) -> Result<(Ledger, FinalityProof)> {
        let to_error = |error| StorageError::damaged(&generation.directory, error);
        let (proof, manifest) = generation.read_manifest(height)?;
        let header = proof.verify(chain).map_err(|cause| StorageError::UnverifiableCheckpoint {
            directory: generation.directory.clone(),
            cause: cause.into(),
        })?;
        let mut loader = generation.open_index(index_limit)?;
        let indexed_height = loader.get_indexed_height();
        let mut importer = SnapshotImporter::new(chain.clone(), header, indexed_height, &manifest)
            .map_err(to_error)?;
        let is_index_behind = indexed_height < height;
        let catalog = is_index_behind.then(|| JournalCatalog::load(&generation.get_journal()));
        let catalog = catalog.transpose()?;
        let checkpoint = generation.open_checkpoint(height)?;
        while let Some(chunk_id) = importer.get_next_chunk_id() {
            let bytes = match chunk_id {
                ChunkId::State { chunk_index } => checkpoint.read_state_chunk(chunk_index)?,
                ChunkId::Index { delivery_start, end } => {
                    let catalog = catalog.as_ref().expect("only a lagging index needs entries");
                    encode(&catalog.read_chunk(delivery_start, end, indexed_height)?)
                }
            };
            let chunks = importer.import_chunk(chunk_id, &bytes).map_err(to_error)?;
            chunks.iter().try_for_each(|chunk| loader.insert_entries(&chunk.entries))?;
        }
        let ledger = importer.finish(Arc::new(loader.finish(height)?)).map_err(to_error)?;
        Ok((ledger, proof))
    }

    fn adopt_state(
        &self,
        generation: Generation,
        ledger: Ledger,
        proof: Option<FinalityProof>,
    ) -> Result<RestoredState> {
        let height = ledger.get_view().block().height;
        self.remove_generations(|other| other.number != generation.number)?;
        generation.remove_checkpoints(|&other| other > height)?;
        generation.get_journal().remove_files_above(height)?;
        files::sync_directory(&generation.directory)?;
        let writer = CheckpointWriter::new(self.clone(), generation, ledger.get_view());
        Ok(RestoredState { ledger, proof, writer })
    }

    fn locate_generation(&self, number: u64, name: &str) -> Generation {
        Generation { number, directory: self.path.join(name), index_failure: Default::default() }
    }

    fn locate_next_generation(&self) -> Result<Generation> {
        let number = self.list_generations()?.last().map_or(1, |g| g.number + 1);
        Ok(self.locate_generation(number, &format!("{number:06}")))
    }

    fn list_generations(&self) -> Result<Vec<Generation>> {
        let parse_name = |name: &str| {
            let digits = name.strip_suffix(IMPORTED_SUFFIX).unwrap_or(name);
            Some((digits.parse::<u32>().ok()?, name.to_owned()))
        };
        let names = list_sorted(&self.path, parse_name)?.into_iter();
        Ok(names.map(|(number, name)| self.locate_generation(number.into(), &name)).collect())
    }

    /// Skips a generation whose index a reader still has open.
    fn remove_generations(&self, is_obsolete: impl Fn(&Generation) -> bool) -> Result<()> {
        for generation in self.list_generations()?.iter().filter(|g| is_obsolete(g)) {
            match files::lock_directory(&generation.get_index_directory()) {
                Err(StorageError::Locked { .. }) => continue,
                lock => drop(lock?),
            }
            fs::remove_dir_all(&generation.directory).context("remove", &generation.directory)?;
        }
        Ok(())
    }
}

/// Lists in ascending order the values that `parse_name` returns for the files in `directory`.
fn list_sorted<T: Ord>(directory: &Path, parse_name: impl Fn(&str) -> Option<T>) -> Result<Vec<T>> {
    let names = files::list_file_names(directory)?;
    let mut values: Vec<_> = names.iter().filter_map(|name| parse_name(name)).collect();
    values.sort_unstable();
    Ok(values)
}
