//! The copy of the Bloom filter on disk, with which a start reads no large run.
//!
//! It covers the runs up to a height, which is at least that of every run with a summary.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::thread;

use borsh::{BorshDeserialize, BorshSerialize};
use hinterland_types::Height;

use super::Shared;
use super::filter::{FilterShard, SHARD_COUNT, get_shard_hashes};
use super::flush::build_filter_shard;
use super::page::IndexSalt;
use super::run::Run;
use crate::error::{Result, StorageError};
use crate::files;
use crate::parallel::map_in_parallel;
use crate::table::{Table, TableWriter};

#[derive(Clone, Copy, PartialEq, BorshSerialize, BorshDeserialize)]
enum FilterKey {
    /// The covered `Height`. A filter with another salt has no such key.
    Height {
        salt: IndexSalt,
    },
    Shard {
        salt: IndexSalt,
        height: Height,
        shard_index: usize,
    },
}

pub fn get_filter_path(directory: &Path) -> PathBuf {
    directory.join("filter")
}

/// Stores the current filter as covering `height`, up to which it holds every run.
pub fn store_filter(shared: &Shared, height: Height) -> Result<()> {
    let mut table = TableWriter::create(get_filter_path(&shared.directory))?;
    let salt = shared.salt;
    table.append_bound_value(FilterKey::Height { salt }, &height)?;
    for shard_index in 0..SHARD_COUNT {
        let content = shared.read_state().filter[shard_index].copy_content();
        table.append_bound_value(FilterKey::Shard { salt, height, shard_index }, &content)?;
    }
    table.commit()
}

/// Deletes the stored filter unless it is intact and covers at most `indexed_height`. A later one
/// may lack entries that had expired by its height, and that the index needs again.
pub fn remove_unusable_filter(
    directory: &Path,
    salt: IndexSalt,
    indexed_height: Height,
) -> Result<()> {
    let path = get_filter_path(directory);
    if path.exists() && open_filter(&path, salt)?.is_none_or(|(_, h)| h > indexed_height) {
        files::remove_file(&path)?;
        files::sync_directory(directory)?;
    }
    Ok(())
}

/// Returns the filter over `runs`, and the height up to which it came from the stored one.
pub fn load_filter(
    directory: &Path,
    salt: IndexSalt,
    runs: &[Arc<Run>],
) -> Result<(Vec<FilterShard>, Height)> {
    let stored = open_filter(&get_filter_path(directory), salt)?;
    let read_shard = |shard_index| {
        let &(ref table, height) = stored.as_ref()?;
        let content =
            table.find_bound_value(FilterKey::Shard { salt, height, shard_index }).ok()?;
        let mut shard = FilterShard::from_content(content)?;
        for run in runs.iter().filter(|run| run.heights.last > height) {
            run.iter_entries(get_shard_hashes(shard_index)).for_each(|e| shard.insert(e.hash));
        }
        Some(shard)
    };
    let load_shard = |index| read_shard(index).unwrap_or_else(|| build_filter_shard(runs, index));
    let shards = thread::scope(|scope| map_in_parallel(scope, SHARD_COUNT, &load_shard).collect());
    Ok((shards, stored.map_or(Height(0), |(_, height)| height)))
}

/// Returns `None` if the file is absent or damaged.
fn open_filter(path: &Path, salt: IndexSalt) -> Result<Option<(Table<FilterKey>, Height)>> {
    let read_height = |table: Table<FilterKey>| {
        table.find_bound_value(FilterKey::Height { salt }).map(|height| (table, height))
    };
    match Table::open(path).and_then(read_height) {
        Err(StorageError::DamagedState { .. }) => Ok(None),
        result => result.map(Some),
    }
}
