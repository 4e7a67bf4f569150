//! The history of an archive in an object store. `docs/internals/object-storage.md` specifies the formats.
//!
//! | Module | Job |
//! |---|---|
//! | `objects` | Reads that are verified against a hash, and their cache |
//! | `root` | The objects that are found by a listing, and that name all others |
//! | `tree` | The map from heights to objects, of which a manifest holds only the root |
//! | `pack` | The object with consecutive final blocks |
//! | `manifest` | What the objects hold |
//! | `mount` | Selects the manifest with which a process starts |
//! | `listing` | Compares the packs that the store lists with the manifest |
//! | `adoption` | Finds the packs that the manifest does not name |
//! | `uploader` | Copies the log to packs |
//! | `scrubber` | Reads the packs back |
//! | `checkpoints` | Copies checkpoints to the store and back |

mod adoption;
mod checkpoints;
mod listing;
mod manifest;
mod mount;
pub(crate) mod objects;
mod pack;
pub(crate) mod root;
mod scrubber;
pub(crate) mod tree;
mod uploader;

use std::ops::Range;
use std::sync::atomic::{AtomicU64, Ordering};

use hinterland_objects::{Bytes, ObjectClient, RequestError};
use hinterland_types::{Chain, Height};
use parking_lot::RwLock;
use rangemap::RangeSet;

pub use self::checkpoints::{CheckpointUploader, download_checkpoint};
use self::manifest::Manifest;
pub use self::mount::{inspect_objects, mount_objects};
use self::objects::{Objects, Source};
pub(crate) use self::pack::EncodedBlock;
use self::pack::Pack;
pub use self::scrubber::ObjectScrubber;
pub use self::uploader::{BlockUploader, ManifestState};
use crate::error::Result;

/// Any thread may read it. Only the [`BlockUploader`] adds blocks.
pub struct ObjectHistory {
    pub(crate) objects: Objects,
    /// The durable manifest, and the damage that has been found since.
    manifest: RwLock<Manifest>,
    /// Rises with each new finding of damage.
    finding_count: AtomicU64,
    /// The durable manifest before the [`BlockUploader`] has started.
    initial_manifest: Manifest,
    /// Why the start has used the node's own copy of the manifest, if it has.
    start_error: Option<RequestError>,
    /// The epochs, of the node and of the store, under which the start has selected the blocks.
    chain: Chain,
    /// The manifest from which the start has removed abandoned blocks, if it has.
    abandoned_manifest: Option<Manifest>,
}

impl ObjectHistory {
    pub fn get_client(&self) -> &ObjectClient {
        &self.objects.client
    }

    pub fn get_chain(&self) -> &Chain {
        &self.chain
    }

    /// Reads the block at `height`, and returns whether it is intact.
    pub fn verify_block(&self, height: Height) -> Result<bool> {
        Ok(self.read_block(height)?.is_some())
    }

    /// Returns the heights whose object is known to be absent or corrupt.
    pub(crate) fn get_damaged_heights(&self) -> RangeSet<u64> {
        self.manifest.read().damaged.clone()
    }

    /// Returns the heights that durable objects hold, as far as no damage is known.
    pub(crate) fn get_heights(&self) -> RangeSet<u64> {
        self.manifest.read().get_intact_heights()
    }

    /// Like [`Self::get_heights`], with the damaged ones.
    pub(crate) fn get_uploaded_heights(&self) -> RangeSet<u64> {
        self.manifest.read().packs.get_heights()
    }

    fn get_last_height(&self) -> Height {
        self.manifest.read().last_block.map_or(Height(0), |(_, block)| block.height)
    }

    /// Returns the encoded finality proof. After `None`, [`Self::get_heights`] lacks `height`.
    pub(crate) fn read_proof(&self, height: Height) -> Result<Option<Bytes>> {
        let (_, pack) = self.find_pack(height, Source::Cache)?;
        Ok(pack.map(|pack| pack.get_proof(height)))
    }

    /// After `None`, [`Self::get_heights`] lacks `height`.
    pub(crate) fn read_block(&self, height: Height) -> Result<Option<EncodedBlock>> {
        let (_, Some(pack)) = self.find_pack(height, Source::Cache)? else { return Ok(None) };
        let block = pack.read_block(&self.objects, height)?;
        if block.is_none() {
            self.record_damage(pack.get_chunk_heights(height));
        }
        Ok(block)
    }

    /// Returns the pack of `height` unless it is damaged, and the heights that share that outcome.
    fn find_pack(&self, height: Height, source: Source) -> Result<(Range<u64>, Option<Pack>)> {
        let branch = self.manifest.read().packs.find_branch(height);
        let Some(branch) = branch else { return Ok((height.0..height.next().0, None)) };
        let (heights, leaf) = branch.find_leaf(&self.objects, height, source)?;
        let open_pack = |leaf| Pack::open(&self.objects, leaf, heights.clone(), source);
        let pack = leaf.map(open_pack).transpose()?.flatten();
        if pack.is_none() {
            self.record_damage(heights.clone());
        }
        Ok((heights, pack))
    }

    fn get_finding_count(&self) -> u64 {
        self.finding_count.load(Ordering::SeqCst)
    }

    fn record_damage(&self, heights: Range<u64>) {
        let damaged = &mut self.manifest.write().damaged;
        if damaged.gaps(&heights).next().is_some() {
            let (first_height, last_height) = (heights.start, heights.end - 1);
            tracing::warn!(first_height, last_height, "an object with blocks is absent or corrupt");
            damaged.insert(heights);
            self.finding_count.fetch_add(1, Ordering::SeqCst);
        }
    }
}

fn intersect_ranges(first: &Range<u64>, second: &Range<u64>) -> Range<u64> {
    first.start.max(second.start)..first.end.min(second.end)
}
