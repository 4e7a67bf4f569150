//! The parts of the member index in the object store of an archive. An object is a head with the table's
//! directory, followed by the file of the part.

use std::fs;
use std::ops::Range;
use std::path::Path;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use hinterland_objects::{Bytes, ObjectClient};
use hinterland_types::{BlockId, Hash, Height, encode};
use parking_lot::{Mutex, RwLock};

use super::part::{PartKey, PartRange, open_table};
use super::part_reader::MemberPart;
use crate::archive::objects::{ContentId, Source};
use crate::archive::root::RootSeries;
use crate::archive::tree::{HeightTree, Leaf};
use crate::envelope::decode_envelope;
use crate::error::{IoContext, Result, StorageError, ignore_corruption};
use crate::table::Extent;
use crate::{ObjectHistory, StoreReader};

const PART_DIRECTORY: &str = "members";
const ROOT_DIRECTORY: &str = "member-manifests";
/// Bounds what a reader fetches of the parts after the one that it needs, in compressed bytes.
const MAX_READ_AHEAD_BYTES: u64 = 256 << 10;
/// Values with fewer bytes between them share a request, which costs more time than those bytes.
const MAX_SKIPPED_BYTES: u64 = 64 << 10;

#[derive(BorshSerialize, BorshDeserialize)]
struct PartHead {
    /// Makes the head's digest depend on the whole content.
    file_hash: Hash,
    last_block_id: BlockId,
    directory: Vec<(PartKey, Extent)>,
}

/// The table in one object.
pub struct PartObject {
    client: ObjectClient,
    name: String,
    base: u64,
}

impl PartObject {
    pub fn read_value<V: BorshDeserialize>(&self, extent: Extent) -> Result<V> {
        self.client.check_availability()?;
        self.decode_value(self.client.read_range(&self.name, extent.get_range(self.base))?)
    }

    /// Does [`Self::read_value`] for `extents`, which ascend, with few requests and all at once.
    pub fn read_values<V: BorshDeserialize>(&self, extents: &[Extent]) -> Result<Vec<V>> {
        let ranges = Vec::from_iter(extents.iter().map(|extent| extent.get_range(self.base)));
        let are_close = |first: &Range<u64>, second: &Range<u64>| {
            (first.end..first.end + MAX_SKIPPED_BYTES).contains(&second.start)
        };
        let groups = Vec::from_iter(ranges.chunk_by(are_close));
        let create_request =
            |group: &&[Range<u64>]| (self.name.clone(), group[0].start..group[group.len() - 1].end);
        self.client.check_availability()?;
        let contents =
            self.client.read_ranges(&Vec::from_iter(groups.iter().map(create_request)))?;
        let mut values = Vec::with_capacity(extents.len());
        for (group, content) in groups.into_iter().zip(contents) {
            for range in group {
                let [start, end] =
                    [range.start, range.end].map(|end| (end - group[0].start) as usize);
                values.push(
                    self.decode_value(content.as_ref().map(|bytes| bytes.slice(start..end)))?,
                );
            }
        }
        Ok(values)
    }

    fn decode_value<V: BorshDeserialize>(&self, bytes: Option<Bytes>) -> Result<V> {
        let value = decode_envelope(&bytes.unwrap_or_default(), Path::new(&self.name))?;
        value.ok_or_else(|| create_damage_error(&self.name))
    }
}

fn create_damage_error(name: &str) -> StorageError {
    StorageError::damaged(Path::new(name), "the object is absent or corrupt")
}

pub struct ArchivedParts {
    history: Arc<ObjectHistory>,
    /// It is empty until [`Self::load_tree`] has succeeded.
    tree: RwLock<HeightTree>,
    roots: Mutex<Option<RootSeries>>,
}

impl ArchivedParts {
    pub fn new(history: Arc<ObjectHistory>) -> Self {
        Self { history, tree: RwLock::default(), roots: Mutex::default() }
    }

    /// Does nothing after its first success. It drops the last parts unless their blocks are in `log`,
    /// because a restore may have abandoned those.
    pub fn load_tree(&self, log: &StoreReader) -> Result<()> {
        let (mut roots, objects) = (self.roots.lock(), &self.history.objects);
        if roots.is_some() {
            return Ok(());
        }
        let (mut series, stored) = RootSeries::load::<HeightTree>(&objects.client, ROOT_DIRECTORY)?;
        let mut tree = stored.unwrap_or_default();
        while let Some(last) = tree.get_heights().last().map(|heights| Height(heights.end - 1)) {
            let branch = tree.find_branch(last).expect("the tree has its last height");
            let (heights, leaf) = branch.find_leaf(objects, last, Source::Cache)?;
            let head = self.read_heads(leaf.as_slice())?.pop().flatten();
            let block_id =
                ignore_corruption(log.read_proof(last))?.map(|p| p.header().compute_id());
            if head.is_some_and(|head| Some(head.last_block_id) == block_id) {
                break;
            }
            tree.remove_heights(heights);
        }
        // Later parts would otherwise vouch for the dropped ones.
        series.write_value(&objects.client, &tree)?;
        (*roots, *self.tree.write()) = (Some(series), tree);
        Ok(())
    }

    /// Returns the last of the consecutive indexed heights from `height` on.
    pub fn find_indexed_end(&self, height: Height) -> Option<Height> {
        self.tree.read().find_branch(height).map(|branch| branch.get_last_height())
    }

    pub fn contains(&self, range: PartRange) -> bool {
        self.tree.read().get_heights().gaps(&(range.first.0..range.last.next().0)).next().is_none()
    }

    /// It must follow [`Self::load_tree`].
    pub fn upload_part(&self, directory: &Path, range: PartRange) -> Result<()> {
        let (table, path) = (open_table(directory, range)?, range.get_path(directory));
        let last_block_id = super::part::read_last_block_id(directory, range)?;
        let file = fs::read(&path).context("read", &path)?;
        let file_hash = Hash::of_bytes(&file);
        let head = encode(&PartHead { file_hash, last_block_id, directory: table.directory });
        let leaf =
            Leaf { first: range.first, last: range.last, content: ContentId::compute(&head) };
        let objects = &self.history.objects;
        objects.client.put_object(&leaf.format_name(PART_DIRECTORY), [head, file].concat())?;
        // A concurrent removal is undone, and the next read repeats it.
        let mut tree = self.tree.read().clone();
        tree.insert_leaf(objects, leaf)?;
        self.roots
            .lock()
            .as_mut()
            .expect("the tree is loaded")
            .write_value(&objects.client, &tree)?;
        *self.tree.write() = tree;
        Ok(())
    }

    /// Reads the participant's entries in up to `max_count` consecutive parts from `height` on, all at
    /// once. It stops at a damaged part, and removes that.
    pub fn open_parts(
        &self,
        participant_index: usize,
        height: Height,
        max_count: usize,
    ) -> Result<Vec<MemberPart>> {
        let leaves = self.list_leaves(height, max_count)?;
        let key = PartKey::Member { participant_index: participant_index as u32 };
        let (mut located, mut requests, mut byte_count) = (Vec::new(), Vec::new(), 0);
        for (leaf, head) in leaves.iter().zip(self.read_heads(&leaves)?) {
            let range = PartRange { first: leaf.first, last: leaf.last };
            let Some(PartHead { directory, .. }) = head else {
                self.discard_part(range);
                break;
            };
            let (name, base) = (leaf.format_name(PART_DIRECTORY), leaf.content.length.into());
            let extent =
                directory.iter().find(|(other, _)| *other == key).map(|&(_, extent)| extent);
            byte_count += extent.map_or(0, |extent| u64::from(extent.length));
            if !located.is_empty() && byte_count > MAX_READ_AHEAD_BYTES {
                break;
            }
            requests.extend(extent.map(|extent| (name.clone(), extent.get_range(base))));
            let object = PartObject { client: self.history.get_client().clone(), name, base };
            located.push((range, object, directory, extent.is_some()));
        }
        let client = self.history.get_client();
        if !requests.is_empty() {
            client.check_availability()?;
        }
        let mut values = client.read_ranges(&requests)?.into_iter();
        let open_part = |(range, object, directory, has_entries): (_, PartObject, Vec<_>, bool)| {
            let decode_entries = |bytes| {
                let (stored_range, stored_key, compressed): (PartRange, PartKey, Vec<u8>) =
                    object.decode_value(bytes).ok()?;
                ((stored_range, stored_key) == (range, key)).then_some(())?;
                lz4_flex::block::decompress_size_prepended(&compressed).ok()
            };
            let entries = if has_entries {
                decode_entries(values.next().flatten())
            } else {
                Some(Vec::new())
            };
            if entries.is_none() {
                self.discard_part(range);
            }
            Some(MemberPart::from_object(range, object, &directory, entries?))
        };
        Ok(located.into_iter().map_while(open_part).collect())
    }

    /// Makes the indexer build the part again. The next upload makes that durable.
    pub fn discard_part(&self, range: PartRange) {
        let (first_height, last_height) = (range.first.0, range.last.0);
        tracing::warn!(
            first_height,
            last_height,
            "an object of the member index is absent or corrupt"
        );
        self.tree.write().remove_heights(first_height..last_height + 1);
    }

    fn list_leaves(&self, mut height: Height, max_count: usize) -> Result<Vec<Leaf>> {
        let mut leaves = Vec::new();
        while leaves.len() < max_count {
            let Some(branch) = self.tree.read().find_branch(height) else { break };
            let (heights, leaf) = branch.find_leaf(&self.history.objects, height, Source::Cache)?;
            let Some(leaf) = leaf else {
                self.discard_part(PartRange {
                    first: Height(heights.start),
                    last: Height(heights.end - 1),
                });
                break;
            };
            height = Height(heights.end);
            leaves.push(leaf);
        }
        Ok(leaves)
    }

    fn read_heads(&self, leaves: &[Leaf]) -> Result<Vec<Option<PartHead>>> {
        let locate_head = |leaf: &Leaf| (leaf.format_name(PART_DIRECTORY), 0, leaf.content);
        let requests = Vec::from_iter(leaves.iter().map(locate_head));
        let heads = self.history.objects.read_contents(&requests, Source::Cache)?;
        Ok(heads.into_iter().map(|bytes| borsh::from_slice(&bytes?).ok()).collect())
    }
}
