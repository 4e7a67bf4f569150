//! Selects the manifest with which a process starts, and makes that process the writer of the objects.

use std::path::Path;
use std::sync::Arc;

use hinterland_objects::ObjectClient;
use hinterland_types::{Chain, EpochProof, FinalityProof, Height};

use super::ObjectHistory;
use super::manifest::{MANIFEST_DIRECTORY, Manifest};
use super::objects::{Objects, Source};
use super::pack::has_first_packs;
use super::root::RootId;
use crate::abandoned::{find_kept_block, is_abandoned};
use crate::error::{Result, StorageError};
use crate::files;

/// A start skips this many sequence numbers, so that its manifest supersedes those that a previous
/// writer is still sending.
const START_SEQUENCE_STEP: u64 = 1 << 20;

/// Opens the objects of `client`. If the store does not answer, it uses the copy of the manifest in
/// `data_directory`, and fails only without one.
pub fn mount_objects(
    client: ObjectClient,
    data_directory: &Path,
    chain: &Chain,
) -> Result<ObjectHistory> {
    let _directory_lock = files::lock_directory(data_directory)?;
    let copy = Manifest::read_copy(data_directory)?;
    let stored = select_manifest(&client, chain, copy.as_ref()).and_then(|manifest| {
        manifest.write_object_and_copy(&client, data_directory).map(|()| manifest)
    });
    let (manifest, start_error) = match (stored, copy) {
        (Err(StorageError::ObjectStore(error)), Some(copy)) => {
            tracing::warn!(%error, "starting without the object store");
            (copy, Some(error))
        }
        (stored, _) => (stored?, None),
    };
    let (objects, initial_manifest) = (Objects::new(client), manifest.clone());
    let (manifest, finding_count) = (manifest.into(), Default::default());
    Ok(ObjectHistory { objects, manifest, finding_count, initial_manifest, start_error })
}

fn select_manifest(
    client: &ObjectClient,
    chain: &Chain,
    copy: Option<&Manifest>,
) -> Result<Manifest> {
    let roots = RootId::list(client, MANIFEST_DIRECTORY)?;
    let stored = read_stored_manifest(client, &roots)?;
    let location = client.describe_location();
    let mut chain_ids = stored.iter().chain(copy).map(|manifest| manifest.chain_id);
    if let Some(actual) = chain_ids.find(|&chain_id| chain_id != chain.id()) {
        return Err(StorageError::WrongChain {
            path: location.into(),
            actual,
            expected: chain.id(),
        });
    }
    // A copy of a running archive's objects may have packs and no manifest.
    let has_objects = || Ok::<_, StorageError>(!roots.is_empty() || has_first_packs(client)?);
    if stored.is_none() && copy.is_none_or(|copy| copy.last_block.is_none()) && has_objects()? {
        return Err(StorageError::NoIntactManifest { location });
    }
    let mut manifest = stored.unwrap_or_else(|| Manifest::new(chain.id()));
    if let Some(copy) = copy.filter(|copy| copy.sequence > manifest.sequence) {
        tracing::warn!(
            location,
            "the object store lacks the latest manifest; checking its objects"
        );
        manifest.add_unconfirmed_packs(copy);
    }
    let last_sequence = roots.last().map_or(0, |root| root.sequence);
    manifest.sequence = manifest.sequence.max(last_sequence).saturating_add(START_SEQUENCE_STEP);
    Ok(manifest)
}

/// Returns the latest intact manifest with a block, or else one without. An archive that has started
/// before its objects were copied to the store has written an empty one.
fn read_stored_manifest(client: &ObjectClient, roots: &[RootId]) -> Result<Option<Manifest>> {
    let mut empty = None;
    for root in roots.iter().rev() {
        match root.read_value::<Manifest>(client)? {
            Some(manifest) if manifest.last_block.is_some() => return Ok(Some(manifest)),
            manifest => empty = empty.or(manifest),
        }
    }
    Ok(empty)
}

impl ObjectHistory {
    /// Fails if the store did not answer at the start, so that it may hold later blocks.
    pub fn check_synchronization(&self) -> Result<()> {
        self.start_error.clone().map_or(Ok(()), |error| Err(error.into()))
    }

    /// Returns the epoch proofs up to the first damaged one, or none if `chain` has reached the epoch of the
    /// last block.
    pub fn read_unknown_epochs(&self, chain: &Chain) -> Result<Vec<Arc<EpochProof>>> {
        let Manifest { last_block, epoch_proofs, .. } = self.manifest.read().clone();
        if last_block.is_none_or(|(epoch, _)| epoch <= chain.epoch()) {
            return Ok(Vec::new());
        }
        let read_proof = |&id| self.objects.read_page(id, Source::Store).transpose();
        epoch_proofs.iter().map_while(read_proof).collect()
    }

    /// Removes the blocks that the restores of `chain` have abandoned from the manifest. Their objects
    /// remain, and so does the previous manifest, under `abandoned/`.
    pub fn set_aside_abandoned_blocks(
        &mut self,
        data_directory: &Path,
        chain: &Chain,
    ) -> Result<()> {
        let last_block = self.manifest.get_mut().last_block;
        if !last_block.is_some_and(|(epoch, block)| is_abandoned(chain, epoch, block)) {
            return Ok(());
        }
        let _directory_lock = files::lock_directory(data_directory)?;
        let client = self.get_client().clone();
        // An outdated copy of the manifest must not replace the store's.
        self.check_synchronization()?;
        let read_next_proof = |base: Height| loop {
            let later = base.next().0..u64::MAX;
            let heights = self.get_heights();
            let Some(range) = heights.overlapping(&later).next() else { return Ok(None) };
            if let Some(bytes) = self.read_proof(Height(range.start.max(later.start)))? {
                return Ok(borsh::from_slice::<FinalityProof>(&bytes).ok());
            }
        };
        let kept = find_kept_block(chain, self.get_last_height(), read_next_proof)?;
        let kept_height = kept.header.as_ref().map_or(Height(0), |header| header.height);
        tracing::warn!(%kept_height, "setting aside the objects that a restore has abandoned");
        let manifest = self.manifest.get_mut();
        manifest.set_aside(&client)?;
        manifest.packs.remove_heights(kept_height.next().0..u64::MAX);
        manifest.damaged.remove(kept_height.next().0..u64::MAX);
        manifest.last_block = kept.header.map(|header| (header.epoch, header.to_ref()));
        manifest.sequence += 1;
        self.initial_manifest = manifest.clone();
        manifest.write_object_and_copy(&client, data_directory)
    }
}
