//! Selects the manifest with which a process starts, and makes that process the writer of the objects.

use std::path::Path;
use std::sync::Arc;

use hinterland_objects::ObjectClient;
use hinterland_types::{Chain, Epoch, EpochProof, FinalityProof, Height, encode};

use super::ObjectHistory;
use super::manifest::{MANIFEST_DIRECTORY, Manifest};
use super::objects::{ContentId, Objects, Source};
use super::pack::has_first_packs;
use super::root::RootId;
use crate::abandoned::find_kept_block;
use crate::error::{Result, StorageError};
use crate::files;

/// A start skips this many sequence numbers, so that its manifest supersedes those that a previous
/// writer is still sending.
const START_SEQUENCE_STEP: u64 = 1 << 20;

/// Opens the objects of `client`, without the blocks that the restores of `chain` have abandoned. If the
/// store does not answer, it uses the copy of the manifest in `data_directory`, and fails only without a
/// usable one.
pub fn mount_objects(
    client: ObjectClient,
    data_directory: &Path,
    chain: &Chain,
) -> Result<ObjectHistory> {
    let _directory_lock = files::lock_directory(data_directory)?;
    let copy = Manifest::read_copy(data_directory)?;
    let stored = select_blocks(client.clone(), chain, copy.as_ref(), None);
    let stored = stored.and_then(|history| history.take_over_store(data_directory));
    let copy = copy.filter(|copy| !copy.has_abandoned_block(chain));
    match (stored, copy) {
        (Err(StorageError::ObjectStore(error)), Some(copy)) => {
            tracing::warn!(%error, "starting without the object store");
            let history = ObjectHistory::new(Objects::new(client), copy, chain.clone());
            Ok(ObjectHistory { start_error: Some(error), ..history })
        }
        (stored, _) => stored,
    }
}

/// Opens the objects of `client` with every block that a restore could keep, and writes nothing. A
/// restore of `chain` abandons blocks only if the objects have a block of its epoch, or if that is at most
/// `logged_epoch`, because a newer backup replaces a restore that has not run.
pub fn inspect_objects(
    client: ObjectClient,
    data_directory: &Path,
    chain: &Chain,
    logged_epoch: Epoch,
) -> Result<ObjectHistory> {
    client.refuse_writes("the objects are open for reading".into());
    let copy = Manifest::read_copy(data_directory)?;
    select_blocks(client, chain, copy.as_ref(), Some(logged_epoch))
}

/// `logged_epoch` is set for [`inspect_objects`].
fn select_blocks(
    client: ObjectClient,
    chain: &Chain,
    copy: Option<&Manifest>,
    logged_epoch: Option<Epoch>,
) -> Result<ObjectHistory> {
    let roots = RootId::list(&client, MANIFEST_DIRECTORY)?;
    let manifests = roots.iter().filter_map(|root| root.read_value(&client).transpose());
    let manifests: Vec<Manifest> = manifests.collect::<Result<_>>()?;
    let location = client.describe_location();
    let mut chain_ids = manifests.iter().chain(copy).map(|manifest| manifest.chain_id);
    if let Some(actual) = chain_ids.find(|&chain_id| chain_id != chain.id()) {
        let (path, expected) = (location.into(), chain.id());
        return Err(StorageError::WrongChain { path, actual, expected });
    }
    let objects = Objects::new(client);
    let known_chain = manifests.iter().try_fold(chain.clone(), |chain, manifest| {
        let proofs = read_epoch_proofs(&objects, manifest, &chain)?;
        Ok::<_, StorageError>(chain.import_epochs(&proofs).unwrap_or(chain))
    })?;
    let block_epochs = manifests.iter().filter_map(|manifest| Some(manifest.last_block?.0));
    let block_epoch = logged_epoch.map(|epoch| block_epochs.fold(epoch, Ord::max));
    let chain = block_epoch.and_then(|epoch| known_chain.find_epoch(epoch));
    let chain = chain.unwrap_or_else(|| known_chain.clone());

    let mut manifest = select_manifest(&chain, &manifests, copy);
    let last_sequence = roots.last().map_or(0, |root| root.sequence);
    manifest.sequence = manifest.sequence.max(last_sequence).saturating_add(START_SEQUENCE_STEP);
    // A running archive does this in the background, but a restored chain may need the blocks to resume.
    let reads_gaps = logged_epoch.is_some() || manifest.precedes_restore(&chain);
    let mut history = ObjectHistory::new(objects, manifest, chain);
    if reads_gaps {
        history.recheck_listed_packs()?;
        let mut start = Some(0);
        while let Some(height) = start {
            start = history.check_pack_names(height)?;
        }
    }
    let epoch = history.adopt_later_packs(&known_chain)?;
    let kept_epoch = history.manifest.get_mut().last_block.map_or(Epoch(0), |(epoch, _)| epoch);
    // The selected blocks may then be of a branch that the lost proof abandons.
    if logged_epoch.is_some()
        && epoch > kept_epoch.max(known_chain.epoch()).max(history.chain.epoch())
    {
        let kept_height = history.get_last_height();
        return Err(StorageError::UnprovenEpoch { location, epoch, kept_height });
    }
    if reads_gaps {
        history.adopt_earlier_packs()?;
    }
    if manifests.is_empty()
        && history.get_last_height() == Height(0)
        && (!roots.is_empty() || has_first_packs(history.get_client())?)
    {
        return Err(StorageError::NoIntactManifest { location });
    }
    Ok(history)
}

/// Returns the manifest with the last block of `chain`, and of several the latest. The sequence alone says
/// nothing, because an archive may have started on an older copy of the store before the rest was copied.
fn select_manifest(chain: &Chain, manifests: &[Manifest], copy: Option<&Manifest>) -> Manifest {
    let get_rank = |manifest: &&Manifest| {
        let last_block = manifest.last_block.map(|(epoch, block)| (epoch, block.height));
        let is_kept = !manifest.has_abandoned_block(chain);
        (last_block.map(|block| is_kept.then_some(block)), manifest.sequence)
    };
    let selected = manifests.iter().max_by_key(get_rank).cloned();
    let mut selected = selected.unwrap_or_else(|| Manifest::new(chain.id()));
    if let Some(copy) = copy.filter(|copy| copy.sequence > selected.sequence)
        && !manifests
            .iter()
            .any(|other| other.last_block.is_some() && other.sequence >= copy.sequence)
    {
        tracing::warn!("the object store lacks the latest manifest; checking its objects");
        selected.add_unconfirmed_packs(copy);
    }
    selected
}

/// Returns the epoch proofs of `manifest` up to the first damaged one. It reads none that `chain` has.
fn read_epoch_proofs(
    objects: &Objects,
    manifest: &Manifest,
    chain: &Chain,
) -> Result<Vec<Arc<EpochProof>>> {
    let mut known_proofs = chain.list_epoch_proofs(chain.epoch()).into_iter();
    let read_proof = |&id| {
        let known = known_proofs.next().filter(|proof| ContentId::compute(&encode(proof)) == id);
        known.map(Ok).or_else(|| objects.read_page(id, Source::Cache).transpose())
    };
    manifest.epoch_proofs.iter().map_while(read_proof).collect()
}

impl ObjectHistory {
    fn new(objects: Objects, manifest: Manifest, chain: Chain) -> Self {
        let (finding_count, start_error, abandoned_manifest) = Default::default();
        let (initial_manifest, manifest) = (manifest.clone(), manifest.into());
        Self {
            objects,
            manifest,
            finding_count,
            initial_manifest,
            start_error,
            chain,
            abandoned_manifest,
        }
    }

    /// Writes the selected manifest, which makes this process the writer of the objects.
    fn take_over_store(mut self, data_directory: &Path) -> Result<Self> {
        let manifest = self.manifest.get_mut();
        if let Some(abandoned) = self.abandoned_manifest.take() {
            abandoned.set_aside(&self.objects.client)?;
        }
        if manifest.precedes_restore(&self.chain) {
            // A start without the certificate would otherwise take the abandoned packs again.
            manifest.upload_epoch_proofs(&self.objects, &self.chain)?;
        }
        manifest.packs.write_full_pages(&self.objects)?;
        manifest.write_object_and_copy(&self.objects.client, data_directory)?;
        self.initial_manifest = manifest.clone();
        Ok(self)
    }

    /// Returns the epoch proofs up to the first damaged one, or none if `chain` has reached the epoch of the
    /// last block.
    pub fn read_unknown_epochs(&self, chain: &Chain) -> Result<Vec<Arc<EpochProof>>> {
        let manifest = self.manifest.read().clone();
        match manifest.last_block {
            Some((epoch, _)) if epoch > self.chain.epoch() => {
                read_epoch_proofs(&self.objects, &manifest, chain)
            }
            Some((epoch, _)) if epoch > chain.epoch() => {
                Ok(self.chain.list_epoch_proofs(self.chain.epoch()))
            }
            _ => Ok(Vec::new()),
        }
    }

    /// Removes the blocks that the restores of `self.chain` have abandoned from the manifest in memory.
    /// Their objects remain. A kept block that is damaged now is found again by its pack's name.
    pub(super) fn remove_abandoned_blocks(&mut self) -> Result<()> {
        if !self.manifest.get_mut().has_abandoned_block(&self.chain) {
            return Ok(());
        }
        let read_next_proof = |base: Height| loop {
            let later = base.next().0..u64::MAX;
            let heights = self.get_heights();
            let Some(range) = heights.overlapping(&later).next() else { return Ok(None) };
            if let Some(bytes) = self.read_proof(Height(range.start.max(later.start)))? {
                return Ok(borsh::from_slice::<FinalityProof>(&bytes).ok());
            }
        };
        let kept = find_kept_block(&self.chain, self.get_last_height(), read_next_proof)?;
        let kept_height = kept.header.as_ref().map_or(Height(0), |header| header.height);
        tracing::warn!(%kept_height, "setting aside the objects that a restore has abandoned");
        let manifest = self.manifest.get_mut();
        self.abandoned_manifest.get_or_insert_with(|| manifest.clone());
        manifest.packs.remove_heights(kept_height.next().0..u64::MAX);
        manifest.damaged.remove(kept_height.next().0..u64::MAX);
        manifest.last_block = kept.header.map(|header| (header.epoch, header.to_ref()));
        Ok(())
    }
}
