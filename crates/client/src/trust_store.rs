//! The trust state that the readers of one process share, which a thread merges into the trust file.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::{Arc, Mutex, MutexGuard, OnceLock, PoisonError, Weak};
use std::thread;
use std::time::{Duration, SystemTime};

use hinterland_process_local::ProcessLocal;
use hinterland_trust::{Contradiction, TrustError, TrustFile, TrustState, TrustedBlock};
use hinterland_types::{BlockId, Chain};

/// A process that is killed loses the blocks of at most this interval.
const WRITE_INTERVAL: Duration = Duration::from_secs(1);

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
    is_dirty: bool,
    has_writer: bool,
}

#[derive(Default)]
struct FileStatus {
    /// The modification time and the length at the last read.
    version: Option<(SystemTime, u64)>,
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
        store.shared.read_file()?;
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
        let memory = Memory { state, is_linked: false, is_dirty: false, has_writer: false }.into();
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

    /// Makes `block` the trusted one if it follows that block without a gap in which the nodes can
    /// have been rolled back. A restart skips slots.
    pub fn record_block(
        &self,
        block: TrustedBlock,
        parent_id: BlockId,
    ) -> Result<(), Contradiction> {
        let mut memory = lock(&self.shared.memory);
        memory.state.check_block(block)?;
        // Every block descends from genesis, which no node serves.
        if let Some(trusted) = memory.state.latest_block.filter(|trusted| trusted.height.0 > 0) {
            memory.is_linked |= block.id == trusted.id;
            if block.height <= trusted.height {
                return Ok(());
            }
            let has_all_slots = block.slot.0 - trusted.slot.0 == block.height.0 - trusted.height.0;
            if parent_id != trusted.id && !(memory.is_linked && has_all_slots) {
                return Ok(());
            }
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
    }
}

impl Shared {
    fn run_writer(&self) {
        loop {
            self.write_file();
            thread::sleep(WRITE_INTERVAL);
            let mut memory = lock(&self.memory);
            if !memory.is_dirty {
                memory.has_writer = false;
                return;
            }
        }
    }

    fn read_file(&self) -> Result<(), TrustError> {
        let Some(file) = &self.file else { return Ok(()) };
        let mut status = lock(&self.file_status);
        let metadata = file.path().metadata().ok();
        let version =
            metadata.and_then(|metadata| Some((metadata.modified().ok()?, metadata.len())));
        if version != status.version {
            let chain = lock(&self.memory).state.chain.clone();
            self.adopt_state(file.read(&chain)?);
            status.version = version;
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
        let state = memory.state.clone();
        drop(memory);
        match file.merge(&state) {
            Ok(_) => status.has_warned = false,
            Err(error) => {
                status.warn_once(&error);
                if let (TrustError::Contradiction { .. }, Ok(stored)) =
                    (error, file.read(&state.chain))
                {
                    self.adopt_state(stored);
                }
            }
        }
    }

    /// The file wins a contradiction, because an import may have changed it. The readers then meet
    /// the contradiction with their next block.
    fn adopt_state(&self, stored: TrustState) {
        let mut memory = lock(&self.memory);
        let state = memory.state.merge(&stored).unwrap_or(stored);
        memory.is_linked &= state.latest_block == memory.state.latest_block;
        memory.state = state;
    }
}

impl FileStatus {
    fn warn_once(&mut self, error: &TrustError) {
        if !std::mem::replace(&mut self.has_warned, true) {
            match WARNING_HANDLER.get() {
                Some(handler) => handler(error),
                None => {
                    tracing::warn!(%error, "the client continues without updating its trust file")
                }
            }
        }
    }
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}
