//! Final blocks with their result trees: from a cache, or rebuilt from the store.

mod cache;
mod history_budget;
mod indexer;
mod member_reader;
mod pool;
mod provable;

use std::collections::HashMap;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};

use hinterland_api_types::ErrorCode;
use hinterland_history::BlockMap;
use hinterland_storage::{MemberIndex, StoreReader};
use hinterland_types::{
    BlockState, Directory, EpochRegistry, FinalityProof, FinalizedBlock, Height, MIN_ARCHIVE_COUNT,
    Receipt, ResultLocation, ResultTree, Role,
};
use parking_lot::Mutex;

use self::cache::BlockCache;
use self::history_budget::HistoryBudget;
pub use self::history_budget::HistoryPermit;
pub use self::indexer::MemberIndexer;
pub use self::member_reader::MemberReader;
use self::pool::BlockingPool;
pub use self::pool::run_blocking_task;
use self::provable::BYTES_PER_HEADER;
pub use self::provable::{MAX_INLINE_LEAF_COUNT, ProvableBlock};
use crate::budget::{Connection, read_cpu_clock_us};
use crate::error::{ApiError, ApiResult};
use crate::{Limits, Rate};

/// A larger block is not kept in memory for the indexer.
const MAX_RETAINED_LEAF_COUNT: u32 = 20_000;
const MAX_CONCURRENT_LOOKUPS: usize = 4;
const MAX_CONCURRENT_REBUILDS: usize = 2;
const REBUILD_LOCK_COUNT: usize = 16;
/// A node that publishes this many blocks without a read or an open feed caches no further block.
const MAX_UNREAD_BLOCK_COUNT: u64 = 8;
/// Blocks can become final in a burst. While a feed is open the cache holds this many whatever their
/// size, so that the feed does not have to rebuild one.
const FEED_BLOCK_COUNT: usize = 4;
/// A participant keeps its share of the cache until this many blocks follow its feed's last old block.
const CACHE_SHARE_BLOCK_COUNT: u32 = 20;
/// Bounds the sum of those shares.
const MAX_REBUILT_BYTES: usize = 256 * 1024 * 1024;
/// A feed that lags by more blocks than this reads history.
const MAX_LIVE_FEED_LAG: u64 = 120;

pub struct BlockSource {
    epochs: EpochRegistry,
    store: OnceLock<StoreReader>,
    /// The latest published directory, which names the participants of every earlier block.
    directory: Mutex<Arc<Directory>>,
    published: BlockCache,
    /// The number of blocks published since the last read.
    unread_block_count: AtomicU64,
    /// Separate from `published`, so that a scan of old blocks evicts none that a live feed needs.
    rebuilt: BlockCache,
    /// The size of `published`, and of each share of `rebuilt`.
    cache_share_bytes: usize,
    /// The number of blocks for which each participant index keeps a share of `rebuilt`. Feeds that lag
    /// at different heights would otherwise evict each other's blocks, and each rebuild every block.
    cache_shares: Mutex<HashMap<usize, u32>>,
    /// Selected by height, so that concurrent reads of one block rebuild it once.
    rebuild_locks: [Mutex<()>; REBUILD_LOCK_COUNT],
    member_index: OnceLock<Arc<MemberIndex>>,
    history_budget: OnceLock<HistoryBudget>,
    /// The last published block, if it is small, until the indexer takes it.
    latest_block: Mutex<Option<Arc<ProvableBlock>>>,
    /// The least unindexed height that a read has needed.
    requested_height: Mutex<Option<Height>>,
    /// For reads of one proof or index entry, which do not queue behind reads of whole blocks.
    pub lookups: BlockingPool,
    pub rebuilds: BlockingPool,
    /// Anyone may ask for evidence, so those reads delay no other.
    pub evidence_reads: BlockingPool,
}

pub fn create_missing_error(height: Height, store: &StoreReader) -> ApiError {
    if store.get_block_state(height) == BlockState::Lost {
        let message = format_args!("the operators have declared the block at height {height} lost");
        ApiError::new(ErrorCode::StorageUnavailable, message)
    } else if store.inspect_blocks(|blocks| blocks.may_be_pruned(height)) {
        let message = "is pruned; ask one of the archives that the genesis file lists";
        ApiError::new(ErrorCode::Pruned, format_args!("the block at height {height} {message}"))
    } else {
        let message = format_args!("the node does not hold the block at height {height} yet");
        ApiError::new(ErrorCode::StorageUnavailable, message)
    }
}

fn require_stored<T>(record: Option<T>, height: Height, store: &StoreReader) -> ApiResult<T> {
    record.ok_or_else(|| create_missing_error(height, store))
}

/// Charges the disk budget of the current client.
fn charge_disk_read(byte_count: usize) {
    Connection::get_current().get_account().disk_read_bytes.charge_amount(byte_count as u64);
}

impl BlockSource {
    pub fn new(epochs: EpochRegistry, limits: &Limits) -> Self {
        Self {
            directory: Mutex::new(epochs.get_chain().genesis_directory().clone()),
            epochs,
            store: OnceLock::new(),
            published: BlockCache::default(),
            unread_block_count: AtomicU64::new(0),
            rebuilt: BlockCache::default(),
            cache_share_bytes: limits.max_cache_bytes / 2,
            cache_shares: Mutex::default(),
            rebuild_locks: Default::default(),
            member_index: OnceLock::new(),
            history_budget: OnceLock::new(),
            latest_block: Mutex::default(),
            requested_height: Mutex::default(),
            lookups: BlockingPool::new(MAX_CONCURRENT_LOOKUPS, limits.read_timeout),
            rebuilds: BlockingPool::new(MAX_CONCURRENT_REBUILDS, limits.read_timeout),
            evidence_reads: BlockingPool::new(1, limits.read_timeout),
        }
    }

    /// Returns `None` until the node has opened its log.
    pub fn get_block_map(&self) -> Option<BlockMap> {
        let mut blocks = self.store.get()?.get_block_map();
        // No health check may pass between the removal of an archive and the node's reaction to it.
        if self.epochs.get_chain().count_nodes(Role::Archive) < MIN_ARCHIVE_COUNT {
            blocks.pruned_height = Height(0);
        }
        Some(blocks)
    }

    pub fn count_missing_blocks(&self) -> u64 {
        self.get_block_map().map_or(0, |blocks| blocks.count_missing_blocks())
    }

    /// Returns whether a block is missing whose read would not send the client to an archive.
    pub fn lacks_unpruned_block(&self) -> bool {
        let Some(blocks) = self.get_block_map() else { return false };
        blocks.list_gaps().last().is_some_and(|gap| !blocks.may_be_pruned(*gap.end()))
    }

    /// A block that may be of another branch counts as absent, in the log, the caches and the member index.
    fn check_link(&self, height: Height) -> ApiResult<()> {
        let store = self.get_store();
        let is_unlinked = store.inspect_blocks(|blocks| blocks.is_unlinked(height));
        require_stored((!is_unlinked).then_some(()), height, &store)
    }

    pub fn set_store(&self, store: StoreReader) {
        assert!(self.store.set(store).is_ok(), "restore must be called once");
    }

    pub fn get_store(&self) -> StoreReader {
        self.store.get().expect("a read starts from a view, which restore provides").clone()
    }

    pub fn set_directory(&self, directory: &Arc<Directory>) {
        *self.directory.lock() = directory.clone();
    }

    pub fn get_directory(&self) -> Arc<Directory> {
        self.directory.lock().clone()
    }

    pub fn insert_published(&self, block: ProvableBlock) {
        let block = Arc::new(block);
        let is_small = block.tree.leaf_count() <= MAX_RETAINED_LEAF_COUNT;
        *self.latest_block.lock() = is_small.then(|| block.clone());
        self.published.insert_block(block);
    }

    /// Follows each `insert_published`.
    pub fn evict_published(&self, has_open_feed: bool) {
        let unread_block_count = self.unread_block_count.fetch_add(1, Ordering::Relaxed);
        if has_open_feed {
            self.published.evict_blocks(self.cache_share_bytes, FEED_BLOCK_COUNT);
        } else if unread_block_count < MAX_UNREAD_BLOCK_COUNT {
            self.published.evict_blocks(self.cache_share_bytes, 1);
        } else {
            self.published.clear_blocks();
        }
        self.cache_shares.lock().retain(|_, block_count| {
            *block_count -= 1;
            *block_count > 0
        });
        self.evict_rebuilt();
    }

    fn evict_rebuilt(&self) {
        let share_count = self.cache_shares.lock().len().max(1);
        let max_bytes = MAX_REBUILT_BYTES.min(share_count * self.cache_share_bytes);
        self.rebuilt.evict_blocks(max_bytes, MAX_CONCURRENT_REBUILDS);
    }

    pub fn find_cached(&self, height: Height) -> Option<Arc<ProvableBlock>> {
        self.unread_block_count.store(0, Ordering::Relaxed);
        let is_hidden = |blocks: &BlockMap| {
            blocks.is_unlinked(height) || blocks.get_state(height) == BlockState::Pruned
        };
        self.peek_cached(height)
            .filter(|_| !self.store.get().is_some_and(|store| store.inspect_blocks(is_hidden)))
    }

    /// Does not count as a read.
    fn peek_cached(&self, height: Height) -> Option<Arc<ProvableBlock>> {
        self.published.find_block(height).or_else(|| self.rebuilt.find_block(height))
    }

    /// Returns the proof of a published `height`.
    pub async fn load_proof(self: &Arc<Self>, height: Height) -> ApiResult<FinalityProof> {
        if let Some(block) = self.find_cached(height) {
            return Ok(block.proof.clone());
        }
        let blocks = self.clone();
        self.lookups.run_task(move || blocks.read_proof(height)).await
    }

    /// Reads the proof of a published `height` on the calling thread.
    pub fn read_proof(&self, height: Height) -> ApiResult<FinalityProof> {
        self.check_link(height)?;
        let store = self.get_store();
        require_stored(store.read_proof(height)?, height, &store)
    }

    /// Returns the block at a published `height`.
    pub async fn load_block(self: &Arc<Self>, height: Height) -> ApiResult<Arc<ProvableBlock>> {
        if let Some(block) = self.find_cached(height) {
            return Ok(block);
        }
        let blocks = self.clone();
        self.rebuilds.run_task(move || blocks.rebuild_block(height)).await
    }

    /// Like [`Self::load_block`], for the feed of the participant at `participant_index`.
    pub async fn load_feed_block(
        self: &Arc<Self>,
        height: Height,
        participant_index: usize,
    ) -> ApiResult<Arc<ProvableBlock>> {
        if self.published.find_block(height).is_none() {
            self.cache_shares.lock().insert(participant_index, CACHE_SHARE_BLOCK_COUNT);
        }
        if let Some(block) = self.find_cached(height) {
            return Ok(block);
        }
        let blocks = self.clone();
        self.run_feed_read(height, move || blocks.rebuild_block(height)).await
    }

    /// Runs a feed's `read` of the stored block at `height`.
    pub async fn run_feed_read<T: Send + 'static>(
        &self,
        height: Height,
        read: impl FnOnce() -> ApiResult<T> + Send + 'static,
    ) -> ApiResult<T> {
        let is_history = height.0 + MAX_LIVE_FEED_LAG < self.get_store().get_greatest_height().0;
        let permit = if is_history { self.acquire_history_permit().await } else { None };
        let run_read = move || {
            let start_us = read_cpu_clock_us();
            let result = read();
            permit.into_iter().for_each(|permit| permit.charge_cpu_time(start_us));
            result
        };
        self.rebuilds.run_task(run_read).await
    }

    pub fn limit_history_reads(&self, cpu_time_us: Rate) {
        self.history_budget.get_or_init(|| HistoryBudget::new(cpu_time_us));
    }

    /// Returns `None` at once if reads of history have no limit.
    pub async fn acquire_history_permit(&self) -> Option<HistoryPermit> {
        Some(self.history_budget.get()?.acquire_permit().await)
    }

    /// Like [`Self::load_block`], on the calling thread.
    pub fn rebuild_block(&self, height: Height) -> ApiResult<Arc<ProvableBlock>> {
        let _lock = self.rebuild_locks[height.0 as usize % REBUILD_LOCK_COUNT].lock();
        if let Some(block) = self.find_cached(height) {
            return Ok(block);
        }
        let finalized = self.read_finalized(height)?;
        let batches = finalized.block.batches();
        let results = finalized.results.clone();
        let tree = Arc::new(ResultTree::new(&self.get_directory(), batches, results));
        let block = Arc::new(ProvableBlock::new(finalized, tree));
        self.rebuilt.insert_block(block.clone());
        self.evict_rebuilt();
        Ok(block)
    }

    /// Reads a published `height` on the calling thread, and charges its length to the client.
    pub fn read_finalized(&self, height: Height) -> ApiResult<FinalizedBlock> {
        self.check_link(height)?;
        let store = self.get_store();
        let finalized = require_stored(store.read_finalized(height)?, height, &store)?;
        charge_disk_read(finalized.block.count_payload_bytes() + BYTES_PER_HEADER);
        Ok(finalized)
    }

    /// Returns a published `height` that the member index lacks, on the calling thread.
    fn read_provable(&self, height: Height) -> ApiResult<Arc<ProvableBlock>> {
        if let Some(block) = self.find_cached(height) {
            charge_disk_read(BYTES_PER_HEADER);
            return Ok(block);
        }
        self.request_indexing(height);
        self.rebuild_block(height)
    }

    fn request_indexing(&self, height: Height) {
        let mut requested_height = self.requested_height.lock();
        *requested_height = Some(requested_height.map_or(height, |other| other.min(height)));
    }

    /// Returns the receipt of the result at a published `location`.
    pub async fn load_receipt(self: &Arc<Self>, location: ResultLocation) -> ApiResult<Receipt> {
        let block = self.load_block(location.height).await?;
        let receipt = block.create_receipt(&self.epochs.get_chain(), location.leaf_index);
        require_stored(receipt, location.height, &self.get_store())
    }
}

#[cfg(test)]
mod tests;
