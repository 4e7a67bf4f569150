//! The latest final result of every identity, however old, in immutable partitions in an object store.
//!
//! A partition covers consecutive heights. Adjacent ones of one level are merged, so their number grows
//! with the logarithm of the chain's age. Their filters are in files, and memory holds neither. The
//! record is derived from the blocks, so a damaged partition is built again.

mod format;
mod partition;
mod writer;

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use hinterland_objects::{ObjectClient, ObjectStoreConfig};
use hinterland_types::{BlockRef, Height, IdentityDigest, IndexEntry};
use parking_lot::{Mutex, RwLock};

use self::format::{IdentityHash, Partition};
use self::partition::{BucketSpan, LoadedSpan, OpenPartition, load_buckets, load_entries};
use self::writer::RecordWriter;
use crate::ObjectHistory;
use crate::error::{IoContext, Result, StorageError};

/// Any thread may look identities up, and one calls the other methods.
pub struct IdentityRecord {
    client: ObjectClient,
    directory: PathBuf,
    salt: u64,
    /// In ascending order of height, from height 1 and without a gap.
    partitions: RwLock<Arc<[Arc<OpenPartition>]>>,
    /// A shard in which a read has found damage.
    suspect: Mutex<Option<(Partition, u64)>>,
    /// A partition whose file lacks too many headers for a lookup.
    incomplete_filter: Mutex<Option<Partition>>,
    writer: Mutex<RecordWriter>,
}

impl IdentityRecord {
    /// The filters are in `directory`. So are the partitions, unless the node has `objects`.
    pub fn open(directory: &Path, objects: Option<&ObjectHistory>) -> Result<Self> {
        let filter_directory = directory.join("filters");
        fs::create_dir_all(&filter_directory).context("create", directory)?;
        let client = match objects {
            Some(objects) => objects.get_client().clone(),
            None => ObjectClient::new(&ObjectStoreConfig::default(), directory, "objects")
                .map_err(|error| StorageError::damaged(directory, error))?,
        };
        let writer = RecordWriter::load(&client)?;
        let record = Self {
            client,
            directory: filter_directory,
            salt: writer.root.salt,
            partitions: RwLock::default(),
            suspect: Mutex::default(),
            incomplete_filter: Mutex::default(),
            writer: Mutex::new(writer),
        };
        record.publish_partitions(&record.writer.lock().root)?;
        Ok(record)
    }

    /// Returns the last recorded block.
    pub fn get_last_block(&self) -> Option<BlockRef> {
        self.partitions.read().last().map(|partition| partition.description.last_block)
    }

    /// Returns the height up to which the record holds every result, except those of the skipped heights.
    pub fn get_height(&self) -> Height {
        self.get_last_block().map_or(Height(0), |block| block.height)
    }

    /// Returns the heights that were declared lost when the record reached them.
    pub fn list_skipped_heights(&self) -> Vec<Range<u64>> {
        let partitions = self.partitions.read();
        partitions.iter().flat_map(|partition| partition.description.skipped.clone()).collect()
    }

    /// Returns the latest entries of `identities`, each with its index in them. Their `terms_digest` is 0.
    pub fn find_entries(&self, identities: &[IdentityDigest]) -> Result<Vec<(usize, IndexEntry)>> {
        loop {
            let partitions = self.partitions.read().clone();
            let result = self.search_partitions(&partitions, identities);
            // A merge deletes its inputs.
            if result.is_ok() || Arc::ptr_eq(&partitions, &self.partitions.read()) {
                return result;
            }
        }
    }

    /// Returns the indexes of the `identities` that may have an entry. With complete filters it reads no object.
    pub fn list_candidates(&self, identities: &[IdentityDigest]) -> Result<BTreeSet<usize>> {
        let partitions = self.partitions.read().clone();
        Ok(self.search_filters(&partitions, identities)?.1.into_iter().collect())
    }

    /// Returns the buckets that may hold one of `identities`, and the index of that identity for each.
    fn search_filters<'a>(
        &self,
        partitions: &'a [Arc<OpenPartition>],
        identities: &[IdentityDigest],
    ) -> Result<(Vec<LoadedSpan<'a>>, Vec<usize>)> {
        let hashes = Vec::from_iter(identities.iter().map(|&i| IdentityHash::new(self.salt, i)));
        let (mut candidates, mut indexes) = (Vec::new(), Vec::new());
        for partition in partitions.iter().filter(|partition| partition.description.entry_count > 0)
        {
            let spans = Vec::from_iter(hashes.iter().map(|hash| partition.locate_bucket(hash)));
            for (index, loaded) in load_buckets(self, spans)?.into_iter().enumerate() {
                if loaded.1[0].may_contain(&hashes[index]) {
                    candidates.push(loaded);
                    indexes.push(index);
                }
            }
        }
        Ok((candidates, indexes))
    }

    fn search_partitions(
        &self,
        partitions: &[Arc<OpenPartition>],
        identities: &[IdentityDigest],
    ) -> Result<Vec<(usize, IndexEntry)>> {
        let (candidates, indexes) = self.search_filters(partitions, identities)?;
        if !candidates.is_empty() {
            self.client.check_availability()?;
        }
        let mut found = BTreeMap::new();
        for (index, entries) in indexes.into_iter().zip(load_entries(self, &candidates)?) {
            let entry = entries.into_iter().find(|entry| entry.identity == identities[index]);
            found.extend(entry.map(|entry| (index, entry)));
        }
        Ok(found.into_iter().collect())
    }

    /// Records `span` for the next [`Self::find_damaged_height`].
    fn report_damage(&self, span: &BucketSpan) -> StorageError {
        *self.suspect.lock() = Some((span.partition.description.clone(), span.get_shard_index()));
        let location = format!("{}/{}", self.client.describe_location(), span.format_name());
        StorageError::damaged(Path::new(&location), "the object is absent or corrupt")
    }

    /// Deletes the record in `directory`, if there is one. It must not be open.
    pub fn remove_files(directory: &Path) -> Result<()> {
        if directory.exists() {
            fs::remove_dir_all(directory).context("remove", directory)?;
        }
        Ok(())
    }
}
