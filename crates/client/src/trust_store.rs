//! The trust state that the readers of one process share, which a thread merges into the trust file.

use std::collections::BTreeMap;
use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;
use std::sync::{Arc, Mutex, MutexGuard, OnceLock, PoisonError, Weak};
use std::thread;
use std::time::{Duration, SystemTime};

use hinterland_process_local::ProcessLocal;
use hinterland_trust::{Contradiction, TrustError, TrustFile, TrustState, TrustedBlock};
use hinterland_types::{BlockHeader, Chain};

/// A process that is killed loses the blocks of at most this interval.
const WRITE_INTERVAL: Duration = Duration::from_secs(1);
/// A block of the file that precedes so many gaps in the slots is linked by asking the nodes.
const MAX_RUN_COUNT: usize = 16;

static STORES: ProcessLocal<Mutex<BTreeMap<PathBuf, Weak<TrustStore>>>> =
    ProcessLocal::new(Mutex::default);
static WARNING_HANDLER: OnceLock<fn(&TrustError)> = OnceLock::new();

/// Passes a failure to update a trust file to `handler` instead of `tracing`. The first call wins.
pub fn set_trust_warning_handler(handler: fn(&TrustError)) {
    WARNING_HANDLER.get_or_init(|| handler);
}

/// Writes every trust file now. Dropping the last reader of a chain does that too.
pub fn flush_trust_files() {
    let stores = Vec::from_iter(lock(STORES.get()).values().filter_map(Weak::upgrade));
    stores.iter().for_each(|store| store.shared.write_file());
}

pub(crate) struct TrustStore {
    shared: Arc<Shared>,
    /// Held by the reader that asks the nodes for the trusted block. Has the time of its last failure.
    pub linking: tokio::sync::Mutex<Option<tokio::time::Instant>>,
}

struct Shared {
    file: Option<TrustFile>,
    memory: Mutex<Memory>,
    /// Held during each access to the file.
    file_status: Mutex<FileStatus>,
}

struct Memory {
    state: TrustState,
    /// Whether this process has seen the nodes serve the trusted block or a descendant.
    is_linked: bool,
    ancestry: Ancestry,
    is_dirty: bool,
    has_writer: bool,
    is_closed: bool,
    /// Why the latest write has failed, or `Ok` after one that has succeeded.
    write_result: Option<Result<(), String>>,
}

/// What shows that a block of the file, which another process may have written, is an ancestor of the
/// trusted block.
#[derive(Clone, Default)]
struct Ancestry {
    /// The file's block at the latest access.
    stored_block: Option<TrustedBlock>,
    /// The last regular block of each run of slots that has been trusted since, oldest first.
    run_ends: Vec<TrustedBlock>,
}

impl Ancestry {
    fn includes_block(&self, block: TrustedBlock) -> bool {
        // Every block descends from genesis. A file only returns to a lower block by its user's choice.
        block.height.0 == 0
            || self
                .stored_block
                .is_some_and(|stored| stored == block || stored.height > block.height)
            || self.run_ends.iter().any(|&end| end == block || has_all_slots(block, end))
    }

    fn add_regular_block(&mut self, block: TrustedBlock) {
        self.run_ends.pop_if(|end| has_all_slots(*end, block));
        self.run_ends.drain(..self.run_ends.len().saturating_sub(MAX_RUN_COUNT - 1));
        self.run_ends.push(block);
    }
}

/// Returns whether every slot from `earlier` to `later` has a block. A start from disk images skips slots
/// before its first regular block, so a regular `later` then descends from `earlier`.
fn has_all_slots(earlier: TrustedBlock, later: TrustedBlock) -> bool {
    later.height > earlier.height
        && later.slot.0.checked_sub(earlier.slot.0) == Some(later.height.0 - earlier.height.0)
}

#[derive(Default)]
struct FileStatus {
    /// The modification time, the length and the inode at the last read.
    version: Option<(SystemTime, u64, u64)>,
    deferred_paths: Vec<PathBuf>,
    has_warned: bool,
}

impl TrustStore {
    /// Returns the store of the trust file of `chain`, or a private one if it has none.
    pub fn open(chain: &Arc<Chain>) -> Result<Arc<Self>, TrustError> {
        let Some(path) = chain.trust_file() else { return Ok(Self::new(chain, None)) };
        let mut stores = lock(STORES.get());
        stores.retain(|_, store| store.strong_count() > 0);
        let store = stores.get(path).and_then(Weak::upgrade);
        let store = store.filter(|store| store.get_chain().id() == chain.id());
        let store = store.unwrap_or_else(|| Self::new(chain, Some(TrustFile::new(path))));
        stores.insert(path.into(), Arc::downgrade(&store));
        drop(stores);
        store.shared.read_file(&mut lock(&store.shared.file_status))?;
        match store.record_chain(chain) {
            // The reader starts from the epochs of the store.
            Ok(()) | Err(Contradiction::AbandonedBranch { .. }) => Ok(store),
            Err(contradiction) => {
                Err(TrustError::Contradiction { path: path.into(), contradiction })
            }
        }
    }

    fn new(chain: &Arc<Chain>, file: Option<TrustFile>) -> Arc<Self> {
        let state = TrustState::new(chain.clone());
        let (is_linked, ancestry, is_dirty, has_writer, is_closed, write_result) =
            Default::default();
        let memory =
            Memory { state, is_linked, ancestry, is_dirty, has_writer, is_closed, write_result }
                .into();
        let shared = Arc::new(Shared { file, memory, file_status: Mutex::default() });
        if let Some(Err(error)) = shared.file.as_ref().map(TrustFile::create_directory) {
            lock(&shared.file_status).warn_once(&error);
        }
        Arc::new(Self { shared, linking: Default::default() })
    }

    pub fn get_chain(&self) -> Arc<Chain> {
        lock(&self.shared.memory).state.chain.clone()
    }

    pub fn get_block(&self) -> Option<TrustedBlock> {
        lock(&self.shared.memory).state.latest_block
    }

    /// Adopts what other processes have written, unless this one is accessing the file.
    pub fn refresh_state(&self) {
        if let Ok(mut status) = self.shared.file_status.try_lock()
            && let Err(error) = self.shared.read_file(&mut status)
        {
            status.warn_once(&error);
        }
    }

    /// Fails unless the file can be written. It writes the file unless the latest write has succeeded.
    pub fn verify_writable(&self) -> Result<(), TrustError> {
        let Some(file) = self.shared.file.as_ref() else { return Ok(()) };
        if lock(&self.shared.memory).write_result != Some(Ok(())) {
            let result = file.create_directory().and_then(|()| file.rewrite(&self.get_chain()));
            lock(&self.shared.memory).write_result =
                Some(result.map_err(|error| error.to_string()));
        }
        self.check_latest_write()
    }

    /// Fails if the latest write has failed. The writer repeats that write.
    pub fn check_latest_write(&self) -> Result<(), TrustError> {
        let result = lock(&self.shared.memory).write_result.clone();
        result.unwrap_or(Ok(())).map_err(|cause| TrustError::Unwritable { cause })
    }

    pub fn check_block(&self, block: TrustedBlock) -> Result<(), Contradiction> {
        lock(&self.shared.memory).state.check_block(block)
    }

    pub fn record_chain(&self, chain: &Arc<Chain>) -> Result<(), Contradiction> {
        let mut memory = lock(&self.shared.memory);
        let get_start = |chain: &Chain| (chain.epoch(), chain.start_block());
        if get_start(chain) != get_start(&memory.state.chain) {
            memory.state.check_chain(chain)?;
            if chain.epoch() > memory.state.chain.epoch() {
                memory.state.chain = chain.clone();
                self.schedule_write(&mut memory);
            }
        }
        Ok(())
    }

    /// Makes `block`, which is that of `header`, the trusted one if it follows that block without a gap
    /// in which the nodes can have been rolled back.
    pub fn record_block(
        &self,
        block: TrustedBlock,
        header: &BlockHeader,
    ) -> Result<(), Contradiction> {
        let mut memory = lock(&self.shared.memory);
        memory.state.check_block(block)?;
        // Every block descends from genesis, which no node serves.
        if let Some(trusted) = memory.state.latest_block.filter(|trusted| trusted.height.0 > 0) {
            memory.is_linked |= block.id == trusted.id;
            if block.height <= trusted.height {
                return Ok(());
            }
            let has_no_gap =
                memory.is_linked && !header.is_fallback() && has_all_slots(trusted, block);
            if header.parent_id != trusted.id && !has_no_gap {
                return Ok(());
            }
        }
        if !header.is_fallback() {
            memory.ancestry.add_regular_block(block);
        }
        self.set_block(&mut memory, block);
        Ok(())
    }

    /// Replaces `ancestor` with `block`, unless another block has replaced it meanwhile.
    pub fn link_block(&self, ancestor: TrustedBlock, block: TrustedBlock) {
        let mut memory = lock(&self.shared.memory);
        if memory.state.latest_block == Some(ancestor) && memory.state.check_block(block).is_ok() {
            self.set_block(&mut memory, block);
        }
    }

    fn set_block(&self, memory: &mut Memory, block: TrustedBlock) {
        (memory.state.latest_block, memory.is_linked) = (Some(block), true);
        self.schedule_write(memory);
    }

    fn schedule_write(&self, memory: &mut Memory) {
        memory.is_dirty = true;
        if self.shared.file.is_some() && !memory.has_writer {
            let shared = self.shared.clone();
            // Without a thread, the next block tries again, and the drop writes.
            memory.has_writer = thread::Builder::new().spawn(move || shared.run_writer()).is_ok();
        }
    }
}

impl Drop for TrustStore {
    fn drop(&mut self) {
        self.shared.write_file();
        // The writer would repeat a failed write for ever.
        lock(&self.shared.memory).is_closed = true;
    }
}

impl Shared {
    fn run_writer(&self) {
        loop {
            self.write_file();
            thread::sleep(WRITE_INTERVAL);
            let mut memory = lock(&self.memory);
            if !memory.is_dirty || memory.is_closed {
                memory.has_writer = false;
                return;
            }
        }
    }

    fn read_file(&self, status: &mut FileStatus) -> Result<(), TrustError> {
        let Some(file) = &self.file else { return Ok(()) };
        let metadata = file.path().metadata().ok();
        let version =
            metadata.and_then(|file| Some((file.modified().ok()?, file.len(), file.ino())));
        let deferred_paths = file.list_deferred_paths();
        if version != status.version || deferred_paths != status.deferred_paths {
            let chain = lock(&self.memory).state.chain.clone();
            self.adopt_state(file.read(&chain)?);
            (status.version, status.deferred_paths) = (version, deferred_paths);
        }
        Ok(())
    }

    fn write_file(&self) {
        let Some(file) = &self.file else { return };
        let mut status = lock(&self.file_status);
        let mut memory = lock(&self.memory);
        if !std::mem::take(&mut memory.is_dirty) {
            return;
        }
        let (state, ancestry) = (memory.state.clone(), memory.ancestry.clone());
        drop(memory);
        let result = file.merge(&state, |block| ancestry.includes_block(block));
        match &result {
            Ok(_) => status.has_warned = false,
            Err(error) => status.warn_once(error),
        }
        let stored = match result {
            Err(TrustError::Contradiction { .. }) => file.read(&state.chain),
            result => result,
        };
        let mut memory = lock(&self.memory);
        memory.write_result = Some(stored.as_ref().map(drop).map_err(ToString::to_string));
        let get_height = |state: &TrustState| state.latest_block.map(|block| block.height);
        match stored {
            Ok(stored)
                if stored.latest_block == state.latest_block
                    && stored.check_chain(&state.chain).is_ok() =>
            {
                memory.ancestry.stored_block = stored.latest_block;
            }
            // Another process is ahead. This one compares their blocks once it has passed that height.
            Ok(stored)
                if get_height(&stored) > get_height(&state) && stored.merge(&state).is_ok() => {}
            Ok(stored) => {
                drop(memory);
                self.adopt_state(stored);
            }
            Err(_) => memory.is_dirty = true,
        }
    }

    /// The file wins a contradiction, because an import may have changed it. The readers then meet
    /// the contradiction with their next block. It also wins with a block that is not known to be an
    /// ancestor, which the readers then link to their own.
    fn adopt_state(&self, stored: TrustState) {
        let mut memory = lock(&self.memory);
        let stored_block = stored.latest_block;
        let mut state = memory.state.merge(&stored).unwrap_or(stored);
        if stored_block.is_some_and(|block| !memory.ancestry.includes_block(block)) {
            state.latest_block = stored_block;
        }
        if state.latest_block != memory.state.latest_block {
            (memory.is_linked, memory.ancestry.run_ends) = (false, Vec::new());
        }
        (memory.state, memory.ancestry.stored_block) = (state, stored_block);
    }
}

impl FileStatus {
    fn warn_once(&mut self, error: &TrustError) {
        if !std::mem::replace(&mut self.has_warned, true) {
            match WARNING_HANDLER.get() {
                Some(handler) => handler(error),
                None => {
                    tracing::warn!(%error, "the client submits nothing until it can write its trust file")
                }
            }
        }
    }
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}
