//! Adds, merges and removes partitions. Each step writes at most one shard of a merge, so a long merge
//! delays neither new blocks nor the merges of lower levels.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use hinterland_objects::ObjectClient;
use hinterland_types::{BlockRef, Hash, Height, IndexEntry};

use super::IdentityRecord;
use super::format::{Partition, encode_shard, format_shard_name};
use super::partition::{OpenPartition, load_buckets, load_entries};
use crate::archive::root::RootSeries;
use crate::error::{IoContext, Result, StorageError};
use crate::files;

const ROOT_DIRECTORY: &str = "identity-manifests";
/// This many adjacent partitions of one level are merged.
const MERGE_WIDTH: usize = 4;
/// A restart repeats at most this many shards of a merge, or deletions.
const SHARDS_PER_ROOT: u64 = 16;

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct RecordRoot {
    pub salt: u64,
    partitions: Vec<Partition>,
    /// The outputs of unfinished merges, each with the number of shards that are written.
    merges: Vec<(Partition, u64)>,
    /// The ids of replaced partitions, each with the number of shards that are still to be deleted.
    garbage: Vec<(Hash, u64)>,
}

impl RecordRoot {
    fn discard_partitions(&mut self, partitions: impl IntoIterator<Item = Partition>) {
        self.garbage.extend(partitions.into_iter().map(|p| (p.compute_id(), p.count_shards())));
    }

    /// Returns the indexes of the inputs of the merge with the lowest level, and its output.
    fn select_merge(&self) -> Option<(Range<usize>, Partition)> {
        let mut start = 0;
        let runs =
            self.partitions.chunk_by(|first, second| first.level == second.level).map(|run| {
                start += run.len();
                (start - run.len(), run)
            });
        let runs = runs.filter(|(_, run)| run.len() >= MERGE_WIDTH);
        let (start, run) = runs.min_by_key(|(_, run)| run[0].level)?;
        let inputs = &run[..MERGE_WIDTH];
        let output = Partition {
            salt: self.salt,
            level: inputs[0].level + 1,
            first_height: inputs[0].first_height,
            last_block: inputs[MERGE_WIDTH - 1].last_block,
            skipped: inputs.iter().flat_map(|input| input.skipped.clone()).collect(),
            entry_count: inputs.iter().map(|input| input.entry_count).sum(),
        };
        Some((start..start + MERGE_WIDTH, output))
    }
}

pub struct RecordWriter {
    pub root: RecordRoot,
    roots: RootSeries,
    filter_checks: Vec<FilterCheck>,
}

/// The shards of a partition whose headers its file may lack.
struct FilterCheck {
    id: Hash,
    shard_count: u64,
    /// Whether it reads every header, and not only the first and the last of each shard.
    is_exhaustive: bool,
}

impl FilterCheck {
    fn new(partition: &Partition, is_exhaustive: bool) -> Self {
        Self { id: partition.compute_id(), shard_count: partition.count_shards(), is_exhaustive }
    }
}

impl RecordWriter {
    pub fn load(client: &ObjectClient) -> Result<Self> {
        let (roots, root) = RootSeries::load(client, ROOT_DIRECTORY)?;
        let root = root.unwrap_or_else(|| {
            let (partitions, merges, garbage) = Default::default();
            RecordRoot { salt: rand::random(), partitions, merges, garbage }
        });
        let filter_checks = root.partitions.iter().map(|p| FilterCheck::new(p, false)).collect();
        Ok(Self { root, roots, filter_checks })
    }
}

impl IdentityRecord {
    /// Adds the results of the blocks after the last one and up to `last_block`, which lack those at the
    /// `skipped` heights.
    pub fn append_blocks(
        &self,
        entries: &[IndexEntry],
        last_block: BlockRef,
        skipped: Vec<Range<u64>>,
    ) -> Result<()> {
        let mut writer = self.writer.lock();
        let (first_height, entry_count) = (self.get_height().next(), entries.len() as u64);
        let output =
            Partition { salt: self.salt, level: 0, first_height, last_block, skipped, entry_count };
        let opened = OpenPartition::open(&self.directory, output.clone())?;
        (0..output.count_shards())
            .try_for_each(|index| self.write_shard(&opened, index, entries.iter()))?;
        let mut root = writer.root.clone();
        root.partitions.push(output);
        self.store_root(&mut writer, root)
    }

    /// Removes the partitions that reach `height`, so that the caller adds their blocks again.
    pub fn remove_blocks_from(&self, height: Height) -> Result<()> {
        let mut writer = self.writer.lock();
        let mut root = writer.root.clone();
        let is_removed = |partition: &Partition| partition.last_block.height >= height;
        let mut removed = Vec::from_iter(root.partitions.extract_if(.., |p| is_removed(p)));
        removed.extend(root.merges.extract_if(.., |(p, _)| is_removed(p)).map(|(p, _)| p));
        root.discard_partitions(removed);
        self.store_root(&mut writer, root)
    }

    /// Takes one step of a download of a filter, a deletion or a merge. Returns false if none is due.
    pub fn run_maintenance(&self) -> Result<bool> {
        let writer = &mut *self.writer.lock();
        Ok(self.download_filter(writer)?
            || self.delete_garbage(writer)?
            || self.merge_shard(writer)?)
    }

    /// Returns the first height of a partition in which a read has found damage. It reads that shard again,
    /// because a rebuild may take a long time.
    pub fn find_damaged_height(&self) -> Result<Option<Height>> {
        let Some((partition, shard_index)) = self.suspect.lock().take() else { return Ok(None) };
        let partitions = self.partitions.read().clone();
        let Some(opened) = partitions.iter().find(|p| p.description == partition) else {
            return Ok(None);
        };
        let spans = load_buckets(self, vec![opened.locate_shard(shard_index)]);
        match spans.and_then(|spans| load_entries(self, &spans)) {
            Err(error @ StorageError::DamagedState { .. }) => {
                let first_height = partition.first_height;
                tracing::warn!(%error, %first_height, "building the identity record again");
                Ok(Some(first_height))
            }
            result => result.map(|_| None),
        }
    }

    /// Checks the filter of one shard, of the newest partition first.
    fn download_filter(&self, writer: &mut RecordWriter) -> Result<bool> {
        let checks = &mut writer.filter_checks;
        checks.retain(|check| check.shard_count > 0);
        if let Some(partition) = self.incomplete_filter.lock().take() {
            let new = FilterCheck::new(&partition, true);
            if !checks.iter().any(|check| check.id == new.id) {
                checks.push(new);
            }
        }
        let Some(check) = checks.last_mut() else { return Ok(false) };
        let (partitions, shard_index) = (self.partitions.read().clone(), check.shard_count - 1);
        let partition = partitions.iter().find(|partition| partition.id == check.id);
        if let Some(partition) =
            partition.filter(|p| check.is_exhaustive || !p.has_filter(shard_index))
        {
            load_buckets(self, vec![partition.locate_shard(shard_index)])?;
        }
        check.shard_count = partition.map_or(0, |_| shard_index);
        Ok(true)
    }

    fn delete_garbage(&self, writer: &mut RecordWriter) -> Result<bool> {
        let Some(&(id, shard_count)) = writer.root.garbage.last() else { return Ok(false) };
        let remaining_count = shard_count.saturating_sub(SHARDS_PER_ROOT);
        for shard_index in remaining_count..shard_count {
            self.client.delete_object(&format_shard_name(id, shard_index))?;
        }
        // The next root stores the progress.
        writer.root.garbage.pop();
        writer.root.garbage.extend((remaining_count > 0).then_some((id, remaining_count)));
        Ok(true)
    }

    fn merge_shard(&self, writer: &mut RecordWriter) -> Result<bool> {
        let Some((input_indexes, output)) = writer.root.select_merge() else { return Ok(false) };
        let mut root = writer.root.clone();
        let progress = root.merges.extract_if(.., |(other, _)| *other == output).next();
        let shard_index = progress.map_or(0, |(_, shard_count)| shard_count);
        let opened = OpenPartition::open(&self.directory, output.clone())?;
        if shard_index < output.count_shards() {
            let (partitions, positions) =
                (self.partitions.read().clone(), output.get_shard_positions(shard_index));
            let inputs = partitions[input_indexes.clone()].iter();
            let spans = inputs.flat_map(|input| input.locate_positions(&positions)).collect();
            let entries = load_entries(self, &load_buckets(self, spans)?)?;
            self.write_shard(&opened, shard_index, entries.iter().flatten())?;
        }
        let written_count = shard_index + 1;
        if written_count < output.count_shards() {
            root.merges.push((output, written_count));
            if !written_count.is_multiple_of(SHARDS_PER_ROOT) {
                writer.root = root;
                return Ok(true);
            }
        } else {
            let inputs = Vec::from_iter(root.partitions.splice(input_indexes, [output]));
            root.discard_partitions(inputs);
        }
        self.store_root(writer, root).map(|()| true)
    }

    fn write_shard<'a>(
        &self,
        partition: &OpenPartition,
        shard_index: u64,
        entries: impl Iterator<Item = &'a IndexEntry>,
    ) -> Result<()> {
        let object = encode_shard(&partition.description, shard_index, entries);
        let span = partition.locate_shard(shard_index);
        span.write_cached(&object).context("write a filter in", &self.directory)?;
        Ok(self.client.put_object(&span.format_name(), object)?)
    }

    fn store_root(&self, writer: &mut RecordWriter, mut root: RecordRoot) -> Result<()> {
        // A partition that is built again has the id that it had before.
        let used_ids = list_used_ids(&root);
        root.garbage.retain(|(id, _)| !used_ids.contains(id));
        writer.roots.write_value(&self.client, &root)?;
        self.publish_partitions(&root)?;
        writer.root = root;
        self.remove_unused_filters(&writer.root)
    }

    /// Makes lookups use the partitions of `root`.
    pub(super) fn publish_partitions(&self, root: &RecordRoot) -> Result<()> {
        let current = self.partitions.read().clone();
        let open_partition = |partition: &Partition| match current
            .iter()
            .find(|other| other.description == *partition)
        {
            Some(opened) => Ok(opened.clone()),
            None => OpenPartition::open(&self.directory, partition.clone()).map(Arc::new),
        };
        *self.partitions.write() =
            root.partitions.iter().map(open_partition).collect::<Result<_>>()?;
        Ok(())
    }

    fn remove_unused_filters(&self, root: &RecordRoot) -> Result<()> {
        let used_names = BTreeSet::from_iter(list_used_ids(root).iter().map(Hash::to_string));
        let mut names = files::list_file_names(&self.directory)?.into_iter();
        names.try_for_each(|name| match used_names.contains(&name) {
            true => Ok(()),
            false => files::remove_file(&self.directory.join(name)),
        })
    }
}

fn list_used_ids(root: &RecordRoot) -> Vec<Hash> {
    let outputs = root.merges.iter().map(|(output, _)| output);
    root.partitions.iter().chain(outputs).map(Partition::compute_id).collect()
}
