//! Copies the linked blocks of the log to packs, and writes the manifests.

use std::ops::Range;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use hinterland_types::{
    BlockHeader, BlockState, Chain, Epoch, FinalityProof, Hash, Height, encode,
};

use super::ObjectHistory;
use super::listing::PackListing;
use super::manifest::{MANIFEST_DIRECTORY, Manifest};
use super::pack::PackBuilder;
use super::root::RootId;
use crate::StoreReader;
use crate::error::{Result, StorageError, ignore_corruption};
use crate::log::is_subset;

/// The newest blocks are uploaded at this interval, and whenever a segment is sealed or an epoch starts.
const TAIL_INTERVAL: Duration = Duration::from_secs(10);
/// Bounds the time for which a search for unnamed packs delays the uploads.
const MAX_ADOPTION_TIME: Duration = Duration::from_secs(2);
const PROBE_NAME: &str = "write-probe";

#[derive(Debug, Clone, Copy, PartialEq)]
pub enum ManifestState {
    /// The store has the manifest of this process. Archives on one store get the same `store_id`.
    Current { store_id: u64 },
    /// It has lost that, or has one that the start could not read. The objects must be mounted again.
    Outdated,
}

/// The caller sets the pace. After an error, any call may be repeated.
pub struct BlockUploader {
    history: Arc<ObjectHistory>,
    log: StoreReader,
    data_directory: PathBuf,
    /// The latest manifest that is known to be durable.
    stored: Manifest,
    /// The later ones whose write has failed, and which the store may have nevertheless.
    unconfirmed: Vec<RootId>,
    /// The latest manifest at the previous check. This process deletes it only after the next one.
    checked: RootId,
    is_synchronized: bool,
    /// The time, the segment and the epoch of the last upload that reached the end of the log.
    last_tail: Option<(Instant, u32, Epoch)>,
}

impl BlockUploader {
    /// `log` was opened with `history`.
    pub fn new(history: Arc<ObjectHistory>, log: StoreReader, data_directory: PathBuf) -> Self {
        let (stored, is_synchronized) =
            (history.initial_manifest.clone(), history.start_error.is_none());
        let (unconfirmed, last_tail) = Default::default();
        let checked = stored.compute_id();
        Self {
            history,
            log,
            data_directory,
            stored,
            unconfirmed,
            checked,
            is_synchronized,
            last_tail,
        }
    }

    /// Compares the store's latest manifest with that of this process, and stores new findings of damage.
    /// Once another process has written a later manifest, this and every write fail.
    pub fn check_manifest(&mut self) -> Result<ManifestState> {
        let client = self.history.get_client().clone();
        let roots = RootId::list(&client, MANIFEST_DIRECTORY)?;
        let stored_id = self.stored.compute_id();
        let is_own = |root: &RootId| *root == stored_id || self.unconfirmed.contains(root);
        match roots.last() {
            Some(root) if is_own(root) => self.is_synchronized = true,
            Some(root) if self.is_synchronized && *root > stored_id => {
                let reason =
                    "another process has taken over this prefix; give each archive its own";
                client.refuse_writes(reason.into());
            }
            _ => return self.probe_store(roots.last()).map(|()| ManifestState::Outdated),
        }
        client.check_writes("write", MANIFEST_DIRECTORY)?;
        if !roots.contains(&self.checked) {
            // The store lost data before the latest manifest was written, which therefore proves nothing.
            let current = self.history.manifest.read().clone();
            let (damaged, epoch_proofs) = (current.packs.get_heights(), Vec::new());
            damaged.iter().for_each(|heights| self.history.record_damage(heights.clone()));
            let manifest = Manifest { damaged, epoch_proofs, ..current };
            return self.write_manifest(manifest, 0..0).map(|()| ManifestState::Outdated);
        }
        self.checked = roots.last().expect("a manifest is listed").clone();
        roots.iter().rev().skip(2).try_for_each(|root| self.delete_manifest(root))?;
        let manifest = self.history.manifest.read().clone();
        if manifest != self.stored {
            self.write_manifest(manifest, 0..0)?;
        }
        let store_id = Hash::of_bytes(&client.read_store_id()?).truncate() as u64;
        Ok(ManifestState::Current { store_id })
    }

    /// Fails unless the store accepts the requests of a start, which would otherwise use the outdated
    /// copy of the manifest again.
    fn probe_store(&self, latest_root: Option<&RootId>) -> Result<()> {
        let client = self.history.get_client();
        latest_root.map(|root| root.read_value::<Manifest>(client)).transpose()?;
        client.put_object(PROBE_NAME, encode(&self.stored))?;
        Ok(client.delete_object(PROBE_NAME)?)
    }

    /// Names the packs that an operator has copied to the store, if they link to a gap in the archive's
    /// blocks. Returns whether it has found any. It must follow a [`ManifestState::Current`].
    pub fn adopt_packs(&mut self, chain: &Chain) -> Result<bool> {
        let (history, log) = (self.history.clone(), self.log.clone());
        let mut listing = PackListing::new(history.get_client());
        let read_header = |height| match log.get_block_state(height) {
            BlockState::Linked => {
                Ok(ignore_corruption(log.read_proof(height))?.map(|proof| proof.header().clone()))
            }
            _ => Ok(None),
        };
        let (started_at, mut has_found, mut start) = (Instant::now(), false, 1);
        while let Some(gap) = log.find_absent_heights(start)
            && !(has_found && started_at.elapsed() > MAX_ADOPTION_TIME)
        {
            let Some(run) = history.find_linked_run(&mut listing, chain, &gap, read_header)? else {
                start = gap.end;
                continue;
            };
            let mut manifest = history.manifest.read().clone();
            run.add_to_manifest(&mut manifest);
            manifest.packs.write_full_pages(&history.objects)?;
            self.write_manifest(manifest, run.heights)?;
            has_found = true;
        }
        Ok(has_found)
    }

    /// Sets aside a manifest of another process that has a block which the current one lacks.
    fn delete_manifest(&self, root: &RootId) -> Result<()> {
        let client = self.history.get_client();
        if root.sequence < self.history.initial_manifest.sequence
            && let Some(manifest) = root.read_value::<Manifest>(client)?
            && !is_subset(&manifest.get_intact_heights(), &self.stored.get_intact_heights())
        {
            manifest.set_aside(client)?;
        }
        root.delete_object(client)
    }

    /// Uploads at most one pack of the oldest blocks that the objects lack, and one of the newest if that
    /// is due. Returns whether it has uploaded any. It must follow a [`ManifestState::Current`].
    pub fn upload_blocks(&mut self, get_chain: impl Fn() -> Arc<Chain>) -> Result<bool> {
        let (segment, epoch) = (self.log.get_active_sequence(), get_chain().epoch());
        let is_tail_due = self.last_tail.is_none_or(|(time, last_segment, last_epoch)| {
            time.elapsed() >= TAIL_INTERVAL || (last_segment, last_epoch) != (segment, epoch)
        });
        let (started_at, last_height) = (Instant::now(), self.history.get_last_height());
        let ranges = self.log.list_unarchived_heights();
        let is_tail = |heights: &&Range<u64>| heights.start > last_height.0;
        let repair = ranges.iter().next().filter(|heights| !is_tail(heights));
        let tail = ranges.iter().find(is_tail).filter(|_| is_tail_due);
        for heights in repair.into_iter().chain(tail) {
            self.upload_pack(heights.clone(), &get_chain)?;
        }
        if tail.is_some()
            && ranges.last().map(|r| r.end) == Some(self.history.get_last_height().next().0)
        {
            self.last_tail = Some((started_at, segment, epoch));
        }
        Ok(repair.or(tail).is_some())
    }

    /// Uploads the first blocks of `heights`, up to a damaged one.
    fn upload_pack(
        &mut self,
        heights: Range<u64>,
        get_chain: impl Fn() -> Arc<Chain>,
    ) -> Result<()> {
        let mut builder = PackBuilder::new(Height(heights.start));
        let mut manifest = self.history.manifest.read().clone();
        let mut last_header = None;
        for height in heights.map(Height) {
            let Some((proof, block)) = self.log.read_logged_block(height)? else { break };
            check_parent(&manifest, &proof)?;
            builder.append_block(&block);
            last_header = Some(proof.header().clone());
            if builder.is_full() {
                break;
            }
        }
        let Some(header @ BlockHeader { height, epoch, .. }) = last_header else { return Ok(()) };
        let leaf = builder.write_object(&self.history.objects)?;
        manifest.packs.insert_leaf(&self.history.objects, leaf)?;
        if height >= self.history.get_last_height() {
            manifest.last_block = Some((epoch, header.to_ref()));
        }
        manifest.upload_epoch_proofs(&self.history.objects, &get_chain())?;
        self.write_manifest(manifest, leaf.first.0..leaf.last.next().0)
    }

    /// Readers use the pack of `new_heights` only once `manifest` is durable.
    fn write_manifest(&mut self, mut manifest: Manifest, new_heights: Range<u64>) -> Result<()> {
        let clear_damage = |manifest: &mut Manifest| {
            if !new_heights.is_empty() {
                manifest.damaged.remove(new_heights.clone());
            }
        };
        clear_damage(&mut manifest);
        manifest.sequence =
            self.unconfirmed.last().map_or(self.stored.sequence, |r| r.sequence) + 1;
        self.unconfirmed.push(manifest.compute_id());
        manifest.write_object_and_copy(self.history.get_client(), &self.data_directory)?;
        self.unconfirmed.clear();
        {
            let mut current = self.history.manifest.write();
            clear_damage(&mut current);
            *current = Manifest { damaged: current.damaged.clone(), ..manifest.clone() };
        }
        self.stored = manifest;
        self.log.refresh_archived_heights();
        Ok(())
    }
}

/// The log and the objects may come from different backups.
fn check_parent(manifest: &Manifest, proof: &FinalityProof) -> Result<()> {
    let header = proof.header();
    match manifest.last_block {
        Some((_, last)) if last.height.next() == header.height && last.id != header.parent_id => {
            Err(StorageError::ForeignObjects { height: last.height })
        }
        _ => Ok(()),
    }
}
