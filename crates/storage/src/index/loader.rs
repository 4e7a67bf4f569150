//! Opens the index, and adds a run of entries that arrive in any order.
//!
//! The entries are partitioned by hash into temporary files, and each partition is sorted in
//! memory. An entry is therefore written twice, however many there are.

use std::fs::File;
use std::io::{Seek, Write};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, OnceLock};
use std::{iter, mem, thread};

use hinterland_types::{Height, IndexEntry};

use super::page::{ENTRY_LENGTH, EncodedEntry, HashedEntry, IndexSalt};
use super::recovery::{load_runs, load_salt};
use super::run::{Run, RunHeights};
use super::sort::{COPY_ENTRY_COUNT, copy_entries, skip_older_entries, sort_keys};
use super::{DiskTradeIndex, IndexFailure};
use crate::error::{IoContext, Result};
use crate::files::{self, DirectoryLock};
use crate::parallel::map_in_parallel;

/// With 260 million entries, a partition takes 14 MB while it is sorted.
const PARTITION_COUNT: usize = 1_024;
/// Consecutive partitions share a file, so that the loader needs 16 file descriptors.
const PARTITIONS_PER_FILE: usize = PARTITION_COUNT / 16;
/// The number of entries that a partition writes at a time. All buffers take 24 MiB.
const BUFFER_ENTRY_COUNT: usize = 512;

pub struct IndexLoader {
    directory: PathBuf,
    directory_lock: DirectoryLock,
    salt: IndexSalt,
    runs: Vec<Arc<Run>>,
    partitions: Vec<Partition>,
    failure: Option<IndexFailure>,
}

#[derive(Default)]
struct Partition {
    buffer: Vec<EncodedEntry>,
    /// Has no name, so it disappears once all its partitions are sorted, or with the process.
    spill_file: Arc<OnceLock<File>>,
    /// Where each full buffer is in `spill_file`.
    spill_offsets: Vec<u64>,
}

impl Partition {
    fn spill_buffer(&mut self, directory: &Path) -> Result<()> {
        let mut file = match self.spill_file.get() {
            Some(file) => file,
            None => {
                let path = directory.join("spill.tmp");
                let file = File::create_new(&path).context("create", &path)?;
                files::remove_file(&path)?;
                self.spill_file.get_or_init(|| file)
            }
        };
        self.spill_offsets.push(file.stream_position().context("seek in", directory)?);
        file.write_all(self.buffer.as_flattened()).context("write in", directory)?;
        self.buffer.clear();
        Ok(())
    }

    /// Returns the entries in the order of a run.
    fn sort_entries(
        self,
        salt: IndexSalt,
        directory: &Path,
    ) -> Result<impl Iterator<Item = HashedEntry> + use<>> {
        let spilled_count = self.spill_offsets.len() * BUFFER_ENTRY_COUNT;
        let mut entries = vec![[0; ENTRY_LENGTH]; spilled_count + self.buffer.len()];
        let (spilled, buffered) = entries.split_at_mut(spilled_count);
        for (buffer, &offset) in spilled.chunks_mut(BUFFER_ENTRY_COUNT).zip(&self.spill_offsets) {
            let file = self.spill_file.get().expect("a buffer has been spilled");
            file.read_exact_at(buffer.as_flattened_mut(), offset).context("read in", directory)?;
        }
        buffered.copy_from_slice(&self.buffer);
        let mut keys = Vec::new();
        sort_keys(&entries, salt, &mut keys);
        Ok((0..keys.len()).step_by(COPY_ENTRY_COUNT).flat_map(move |start| {
            copy_entries(&entries, salt, &keys[start..keys.len().min(start + COPY_ENTRY_COUNT)])
        }))
    }
}

impl IndexLoader {
    /// Discards the runs that are damaged or above `finalized_height`. Without `failure`, a failed
    /// flush or merge panics.
    pub fn open(
        directory: &Path,
        finalized_height: Height,
        failure: Option<IndexFailure>,
    ) -> Result<Self> {
        let directory_lock = files::lock_directory(directory)?;
        let salt = load_salt(directory)?;
        let runs = load_runs(directory, salt, finalized_height)?;
        let spill_files = iter::repeat_with(Arc::default)
            .flat_map(|file| iter::repeat_n(file, PARTITIONS_PER_FILE));
        let create_partition = |spill_file| Partition { spill_file, ..Partition::default() };
        let partitions = spill_files.take(PARTITION_COUNT).map(create_partition).collect();
        Ok(Self { directory: directory.into(), directory_lock, salt, runs, partitions, failure })
    }

    pub fn get_indexed_height(&self) -> Height {
        self.runs.last().map_or(Height(0), |run| run.heights.last)
    }

    /// Ignores the entries of the heights that the index already holds.
    pub fn insert_entries(&mut self, entries: &[IndexEntry]) -> Result<()> {
        let indexed_height = self.get_indexed_height();
        for entry in entries.iter().filter(|entry| entry.location.height() > indexed_height) {
            let hash = self.salt.hash_identity(entry.identity);
            let partition =
                &mut self.partitions[(hash >> (u64::BITS - PARTITION_COUNT.ilog2())) as usize];
            partition.buffer.push(entry.to_bytes());
            if partition.buffer.len() == BUFFER_ENTRY_COUNT {
                partition.spill_buffer(&self.directory)?;
            }
        }
        Ok(())
    }

    /// Starts the index. The inserted entries are those of all further heights up to `height`.
    pub fn finish(mut self, height: Height) -> Result<DiskTradeIndex> {
        let heights = RunHeights { first: self.get_indexed_height().next(), last: height };
        if heights.first <= heights.last {
            let mut run = self.create_run(heights)?;
            run.publish()?;
            self.runs.push(Arc::new(run));
        }
        DiskTradeIndex::start(
            &self.directory,
            self.directory_lock,
            self.salt,
            self.runs,
            self.failure,
        )
    }

    fn create_run(&mut self, heights: RunHeights) -> Result<Run> {
        let partitions = Mutex::new(mem::take(&mut self.partitions));
        let sort_partition = |index: usize| {
            let partition = mem::take(&mut partitions.lock().expect("no thread panics")[index]);
            partition.sort_entries(self.salt, &self.directory)
        };
        thread::scope(|scope| {
            let mut result = Ok(());
            let sorted = map_in_parallel(scope, PARTITION_COUNT, &sort_partition)
                .map_while(|entries| entries.map_err(|error| result = Err(error)).ok());
            let entries = skip_older_entries(sorted.flatten());
            let run = Run::create(&self.directory, self.salt, heights, true, entries)?;
            result.map(|()| run)
        })
    }
}
