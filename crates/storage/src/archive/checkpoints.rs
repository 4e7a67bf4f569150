//! Copies checkpoints with their journal to the store and back, so that a node starts from the objects
//! without applying every block.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::io::{Read, Write};
use std::path::Path;
use std::sync::Arc;
use std::thread;
use std::time::{Duration, SystemTime};

use borsh::{BorshDeserialize, BorshSerialize};
use hinterland_types::{BlockRef, Chain, Epoch, Height};
use rand::seq::IteratorRandom;

use super::ObjectHistory;
use super::objects::{ContentId, Source};
use super::root::RootId;
use crate::abandoned::is_abandoned;
use crate::error::{IoContext, Result};
use crate::parallel::map_in_parallel;
use crate::state::CheckpointFiles;
use crate::{StateDirectory, files};

const ROOT_DIRECTORY: &str = "checkpoints";
const PART_DIRECTORY: &str = "checkpoint-parts";
const MAX_PART_LENGTH: u64 = 16 << 20;
/// The number of random parts that are read back before each upload.
const SCRUBBED_PART_COUNT: usize = 4;

/// A file is not read again while these are unchanged.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
struct FileVersion {
    name: String,
    length: u64,
    modified_unix_us: u64,
}

#[derive(BorshSerialize, BorshDeserialize)]
struct StoredCheckpoint {
    epoch: Epoch,
    block: BlockRef,
    journal_files: Vec<StoredFile>,
    checkpoint_file: StoredFile,
}

/// The content is the concatenation of the parts.
type StoredFile = (FileVersion, Vec<ContentId>);

impl StoredCheckpoint {
    fn iter_files(&self) -> impl Iterator<Item = &StoredFile> {
        self.journal_files.iter().chain([&self.checkpoint_file])
    }
}

fn format_part_name(id: ContentId) -> String {
    format!("{PART_DIRECTORY}/{}", id.hash)
}

/// The caller sets the pace. After an error, any call may be repeated.
pub struct CheckpointUploader {
    history: Arc<ObjectHistory>,
    state: StateDirectory,
    /// The parts of the files that have been uploaded.
    uploaded_files: BTreeMap<FileVersion, Vec<ContentId>>,
    /// The height of the latest checkpoint that this process has found in the store or put there.
    last_height: Height,
}

impl CheckpointUploader {
    pub fn new(history: Arc<ObjectHistory>, state: StateDirectory) -> Self {
        Self { history, state, uploaded_files: BTreeMap::new(), last_height: Height(0) }
    }

    /// Uploads the latest checkpoint if it is new, once the packs have reached the previous one. The store
    /// keeps two earlier ones, because only a checkpoint that the packs have reached is usable.
    pub fn upload_checkpoint(&mut self, chain: &Chain) -> Result<()> {
        let packed_height = self.history.get_last_height();
        if self.last_height > packed_height {
            return Ok(());
        }
        let Some(files) = self.state.find_checkpoint_files(self.last_height.next())? else {
            return Ok(());
        };
        let client = self.history.get_client().clone();
        let roots = RootId::list(&client, ROOT_DIRECTORY)?;
        let mut kept = Vec::new();
        for root in roots.iter().rev() {
            let is_usable = |stored: &StoredCheckpoint| {
                stored.block.height <= packed_height
                    && !is_abandoned(chain, stored.epoch, stored.block)
            };
            let stored = if kept.len() < 2 { root.read_value(&client)? } else { None };
            match stored.filter(is_usable) {
                Some(stored) => kept.push(stored),
                None => root.delete_object(&client)?,
            }
        }
        self.uploaded_files.extend(kept.iter().flat_map(StoredCheckpoint::iter_files).cloned());
        let stored_names = self.list_intact_parts()?;
        let Some(checkpoint) = self.upload_files(&files)? else { return Ok(()) };
        let sequence = roots.last().map_or(0, |root| root.sequence) + 1;
        RootId::write_value(&client, ROOT_DIRECTORY, sequence, &checkpoint)?;
        if self.last_height == Height(0) {
            tracing::info!(height = %checkpoint.block.height, "uploaded the first checkpoint since the start");
        }
        self.last_height = checkpoint.block.height;
        self.uploaded_files = checkpoint.iter_files().cloned().collect();
        let used_files = kept.iter().chain([&checkpoint]).flat_map(StoredCheckpoint::iter_files);
        let used_names = used_files.flat_map(|(_, parts)| parts).map(|&id| format_part_name(id));
        let used_names = BTreeSet::from_iter(used_names);
        stored_names.difference(&used_names).try_for_each(|name| Ok(client.delete_object(name)?))
    }

    /// Forgets the uploads of the files that have a damaged part.
    fn list_intact_parts(&mut self) -> Result<BTreeSet<String>> {
        let objects = &self.history.objects;
        let listed = objects.client.list_objects(PART_DIRECTORY)?.into_iter();
        let mut names =
            BTreeSet::from_iter(listed.map(|(name, _)| format!("{PART_DIRECTORY}/{name}")));
        let parts = self.uploaded_files.values().flatten().copied();
        for id in parts.sample(&mut rand::rng(), SCRUBBED_PART_COUNT) {
            let name = format_part_name(id);
            if names.contains(&name) && objects.read_content(&name, 0, id, Source::Store)?.is_none()
            {
                tracing::warn!(name, "deleting a corrupt object of a checkpoint");
                objects.client.delete_object(&name)?;
                names.remove(&name);
            }
        }
        let is_listed = |&id: &ContentId| names.contains(&format_part_name(id));
        self.uploaded_files.retain(|_, parts| parts.iter().all(is_listed));
        Ok(names)
    }

    /// Returns `None` if the node has deleted the checkpoint meanwhile, and so may have dropped entries
    /// of its journal. The next attempt skips the files that have not changed.
    fn upload_files(&mut self, files: &CheckpointFiles) -> Result<Option<StoredCheckpoint>> {
        let mut journal_files = Vec::new();
        for path in &files.journal_paths {
            journal_files.extend(self.upload_file(path)?);
        }
        let checkpoint_file = self.upload_file(&files.checkpoint_path)?;
        let (epoch, block) = (files.header.epoch, files.header.to_ref());
        Ok(checkpoint_file.map(|checkpoint_file| StoredCheckpoint {
            epoch,
            block,
            journal_files,
            checkpoint_file,
        }))
    }

    /// Returns `None` if the file has been deleted.
    fn upload_file(&mut self, path: &Path) -> Result<Option<StoredFile>> {
        let file = files::ignore_data_loss(File::open(path)).context("open", path)?;
        let Some(file) = file else { return Ok(None) };
        let metadata = file.metadata().context("inspect", path)?;
        let age =
            metadata.modified().context("inspect", path)?.duration_since(SystemTime::UNIX_EPOCH);
        let version = FileVersion {
            name: path.file_name().expect("a file has a name").to_string_lossy().into(),
            length: metadata.len(),
            modified_unix_us: age.unwrap_or_default().as_micros() as u64,
        };
        if !self.uploaded_files.contains_key(&version) {
            let mut parts = Vec::new();
            for _ in 0..version.length.div_ceil(MAX_PART_LENGTH) {
                let mut bytes = Vec::with_capacity(version.length.min(MAX_PART_LENGTH) as usize);
                (&file).take(MAX_PART_LENGTH).read_to_end(&mut bytes).context("read", path)?;
                let id = ContentId::compute(&bytes);
                self.history.get_client().put_object(&format_part_name(id), bytes)?;
                parts.push(id);
            }
            files::evict_cached_pages(&file, version.length);
            self.uploaded_files.insert(version.clone(), parts);
        }
        let parts = self.uploaded_files[&version].clone();
        Ok(Some((version, parts)))
    }
}

/// Copies the latest intact checkpoint of the objects whose height `is_usable` accepts to a new generation of
/// `state`, if `state` has no checkpoint within `max_lag` blocks of it. Returns its height.
pub fn download_checkpoint(
    history: &ObjectHistory,
    state: &StateDirectory,
    chain: &Chain,
    max_lag: u64,
    is_usable: impl Fn(Height) -> Result<bool>,
) -> Result<Option<Height>> {
    let _directory_lock = files::lock_directory(&state.path)?;
    let own_files = state.find_checkpoint_files(Height(0))?;
    let min_height = own_files.map_or(0, |files| files.header.height.0.saturating_add(max_lag)) + 1;
    let heights = min_height..=history.get_last_height().0;
    if heights.is_empty() || history.start_error.is_some() {
        return Ok(None);
    }
    let client = history.get_client();
    for root in RootId::list(client, ROOT_DIRECTORY)?.iter().rev() {
        let Some(stored) = root.read_value::<StoredCheckpoint>(client)? else { continue };
        let height = stored.block.height;
        let is_on_chain = chain.check_block(stored.epoch, stored.block).is_ok();
        if !heights.contains(&height.0) || !is_on_chain || !is_usable(height)? {
            continue;
        }
        tracing::info!(%height, "downloading a checkpoint from the object store");
        let directory = state.create_generation_directory()?;
        let download =
            |index: usize| download_file(history, &stored.journal_files[index], &directory);
        let is_journal_intact = thread::scope(|scope| {
            let mut results = map_in_parallel(scope, stored.journal_files.len(), &download);
            results.find(|result| !matches!(result, Ok(true))).unwrap_or(Ok(true))
        })?;
        // A generation counts once it has a checkpoint.
        if is_journal_intact && download_file(history, &stored.checkpoint_file, &directory)? {
            return Ok(Some(height));
        }
        tracing::warn!(%height, "skipping a checkpoint with an absent or corrupt object");
        fs::remove_dir_all(&directory).context("remove", &directory)?;
    }
    Ok(None)
}

/// Returns false if a part is damaged.
fn download_file(history: &ObjectHistory, stored: &StoredFile, directory: &Path) -> Result<bool> {
    let (version, parts) = stored;
    let Some(name) = Path::new(&version.name).file_name() else { return Ok(false) };
    let path = directory.join(name);
    let temporary_path = path.with_added_extension("tmp");
    let mut file = File::create(&temporary_path).context("create", &path)?;
    for &id in parts {
        let bytes = history.objects.read_content(&format_part_name(id), 0, id, Source::Store)?;
        let Some(bytes) = bytes else { return Ok(false) };
        file.write_all(&bytes).context("write", &path)?;
    }
    // The next upload then recognizes the file.
    let modified_at = SystemTime::UNIX_EPOCH + Duration::from_micros(version.modified_unix_us);
    file.set_modified(modified_at).context("write", &path)?;
    files::commit_file(&file, &temporary_path, &path).context("write", &path)?;
    Ok(true)
}
