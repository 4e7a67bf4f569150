//! The trade index: a memtable, immutable sorted runs on disk, and one Bloom filter over the runs.

mod filter;
mod flush;
mod loader;
mod memtable;
mod merge;
mod page;
mod prefetch;
mod recovery;
mod run;
mod sort;
mod stored_filter;
mod summary;

use std::collections::VecDeque;
use std::mem;
use std::ops::RangeInclusive;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::mpsc::{self, SyncSender};
use std::sync::{Arc, Mutex, MutexGuard, RwLock, RwLockReadGuard, RwLockWriteGuard};
use std::thread::{self, JoinHandle};

use hinterland_types::{Height, IdentityDigest, IndexEntry, QuarterHour, TradeIndex};

use self::filter::{FilterShard, get_shard_index};
use self::flush::{FlushRequest, flush_memtables};
pub(crate) use self::loader::IndexLoader;
use self::memtable::Memtable;
use self::merge::{MIN_SYNCED_ENTRY_COUNT, merge_runs};
use self::page::IndexSalt;
use self::prefetch::{PrefetchCache, RunLookup};
pub(crate) use self::recovery::check_index_versions;
use self::run::{Run, RunHeights, count_entries};
use self::stored_filter::load_filter;
use crate::error::{IoContext, Result, StorageError};
use crate::files::DirectoryLock;

/// Each index draws a value from these three ranges, so that a quorum of nodes does not flush or merge
/// at the same block.
const MEMTABLE_CAPACITIES: RangeInclusive<usize> = 16_384..=32_768;
const SMALL_MERGE_RATIOS: RangeInclusive<usize> = 5..=10;
/// All runs are merged once this share of their entries has expired.
const MAX_EXPIRED_PERCENTS: RangeInclusive<usize> = 12..=28;
/// `insert_entries` blocks when this many memtables wait for the one that is being flushed.
const FLUSH_QUEUE_LENGTH: usize = 2;
/// A smaller index takes under 2.9 GB of the page cache, and its filter passes so few absent identities
/// that a prefetch costs more than it saves.
const MIN_PREFETCHED_ENTRY_COUNT: usize = 1 << 26;

/// Opens the trade index in `directory`. It discards what is damaged or above `finalized_height`,
/// and the caller inserts the missing heights again by applying the stored blocks.
pub fn open_trade_index(directory: &Path, finalized_height: Height) -> Result<Arc<dyn TradeIndex>> {
    Ok(Arc::new(DiskTradeIndex::open(directory, finalized_height)?))
}

/// Creates an empty index in `directory` that records a failed write instead of aborting.
pub fn create_trade_index(directory: &Path) -> Result<(Arc<dyn TradeIndex>, IndexFailure)> {
    let failure = IndexFailure::default();
    let index =
        IndexLoader::open(directory, Height(0), Some(failure.clone()))?.finish(Height(0))?;
    Ok((Arc::new(index), failure))
}

/// The first error of an index's flush or merge thread. The index still answers correctly, but keeps
/// new entries in memory, so its owner must stop.
#[derive(Clone, Default)]
pub struct IndexFailure(Arc<Mutex<Option<StorageError>>>);

impl IndexFailure {
    fn record_error(&self, error: StorageError) {
        self.0.lock().expect("no thread panics with the error locked").get_or_insert(error);
    }

    pub fn take_error(&self) -> Option<StorageError> {
        self.0.lock().expect("no thread panics with the error locked").take()
    }
}

pub struct DiskTradeIndex {
    shared: Arc<Shared>,
    memtable_capacity: usize,
    min_prefetched_entry_count: usize,
    prefetched: Mutex<PrefetchCache>,
    /// `None` only during `drop`.
    flush_queue: Option<SyncSender<FlushRequest>>,
    threads: Vec<JoinHandle<()>>,
    _directory_lock: DirectoryLock,
}

struct Shared {
    directory: PathBuf,
    salt: IndexSalt,
    max_expired_percent: usize,
    state: RwLock<State>,
    is_closing: AtomicBool,
    failure: Option<IndexFailure>,
}

/// The lock on the state is never held during I/O. Its sequences are ordered oldest first.
struct State {
    memtable: Memtable,
    /// The heights of `memtable`. `last` is the greatest height in the index.
    memtable_heights: RunHeights,
    frozen_memtables: VecDeque<Arc<Memtable>>,
    /// The empty successor of `memtable`, with the allocations of the last flushed one.
    spare_memtable: Memtable,
    runs: Arc<[Arc<Run>]>,
    small_merge_ratio: usize,
    min_synced_entry_count: usize,
    filter: Vec<FilterShard>,
    /// The height up to which the copy of `filter` on disk covers `runs`.
    stored_filter_height: Height,
    /// The expiry threshold at the last height of `runs`.
    oldest_retained: QuarterHour,
}

impl Shared {
    fn read_state(&self) -> RwLockReadGuard<'_, State> {
        self.state.read().expect("no thread panics with the state locked")
    }

    fn write_state(&self) -> RwLockWriteGuard<'_, State> {
        self.state.write().expect("no thread panics with the state locked")
    }
}

impl State {
    fn may_be_in_runs(&self, hash: u64) -> bool {
        self.filter[get_shard_index(hash)].contains(hash)
    }

    fn iter_memtables_newest_first(&self) -> impl Iterator<Item = &Memtable> {
        [&self.memtable].into_iter().chain(self.frozen_memtables.iter().rev().map(Arc::as_ref))
    }
}

impl DiskTradeIndex {
    /// See [`open_trade_index`].
    pub fn open(directory: &Path, finalized_height: Height) -> Result<Self> {
        IndexLoader::open(directory, finalized_height, None)?.finish(Height(0))
    }

    fn start(
        directory: &Path,
        directory_lock: DirectoryLock,
        salt: IndexSalt,
        runs: Vec<Arc<Run>>,
        failure: Option<IndexFailure>,
    ) -> Result<Self> {
        let last = runs.last().map_or(Height(0), |run| run.heights.last);
        let (filter, stored_filter_height) = load_filter(directory, salt, &runs)?;
        let state = RwLock::new(State {
            memtable: Memtable::default(),
            memtable_heights: RunHeights { first: last.next(), last },
            frozen_memtables: VecDeque::new(),
            spare_memtable: Memtable::default(),
            small_merge_ratio: rand::random_range(SMALL_MERGE_RATIOS),
            min_synced_entry_count: MIN_SYNCED_ENTRY_COUNT,
            filter,
            stored_filter_height,
            runs: runs.into(),
            oldest_retained: QuarterHour(0),
        });
        let is_closing = AtomicBool::new(false);
        let max_expired_percent = rand::random_range(MAX_EXPIRED_PERCENTS);
        let shared = Arc::new(Shared {
            directory: directory.into(),
            salt,
            max_expired_percent,
            state,
            is_closing,
            failure,
        });

        let (flush_queue, requests) = mpsc::sync_channel(FLUSH_QUEUE_LENGTH);
        let (merge_trigger, triggers) = mpsc::sync_channel(1);
        let threads = vec![
            spawn_thread("index-flush", &shared, |s| flush_memtables(s, requests, merge_trigger))?,
            spawn_thread("index-merge", &shared, |s| merge_runs(s, triggers))?,
        ];
        Ok(Self {
            shared,
            memtable_capacity: rand::random_range(MEMTABLE_CAPACITIES),
            min_prefetched_entry_count: MIN_PREFETCHED_ENTRY_COUNT,
            prefetched: Mutex::default(),
            flush_queue: Some(flush_queue),
            threads,
            _directory_lock: directory_lock,
        })
    }

    /// Sets the number of entries at which the memtable is written to a run.
    pub fn set_memtable_capacity(&mut self, entry_count: usize) {
        self.memtable_capacity = entry_count.max(1);
    }

    /// Merges a small run with all newer runs once they have `ratio` times its entries.
    pub fn set_small_merge_ratio(&mut self, ratio: usize) {
        self.shared.write_state().small_merge_ratio = ratio;
    }

    /// Sets the number of merged entries from which a run is synced and gets a summary.
    pub fn set_min_synced_entry_count(&mut self, entry_count: usize) {
        self.shared.write_state().min_synced_entry_count = entry_count;
    }

    /// Sets the number of entries in runs from which `prefetch_entries` has an effect.
    pub fn set_min_prefetched_entry_count(&mut self, entry_count: usize) {
        self.min_prefetched_entry_count = entry_count;
    }

    /// Returns the height up to which the index holds every block.
    pub fn get_indexed_height(&self) -> Height {
        self.shared.read_state().memtable_heights.last
    }

    fn lock_prefetched(&self) -> MutexGuard<'_, PrefetchCache> {
        self.prefetched.lock().expect("no thread panics with the cache locked")
    }

    /// Reads those of `runs` that no prefetch of `identity` has covered.
    fn find_in_runs(&self, runs: &[Arc<Run>], hash: u64, identity: IdentityDigest) -> RunLookup {
        let prefetched = self.lock_prefetched().get_lookup(identity);
        let mut later_runs =
            runs.iter().rev().take_while(|run| run.heights.last > prefetched.height);
        let entry = later_runs.find_map(|run| panic_on_error(run.find_entry(hash, identity)));
        let height = runs.last().map_or(Height(0), |run| run.heights.last);
        RunLookup { entry: entry.or(prefetched.entry), height: height.max(prefetched.height) }
    }
}

impl TradeIndex for DiskTradeIndex {
    fn find_entry(&self, identity: IdentityDigest) -> Option<IndexEntry> {
        self.find_entries(&[identity]).pop().map(|(_, entry)| entry)
    }

    fn find_entries(&self, identities: &[IdentityDigest]) -> Vec<(usize, IndexEntry)> {
        let salt = self.shared.salt;
        let hashes: Vec<_> = identities.iter().map(|&i| salt.hash_identity(i)).collect();
        let state = self.shared.read_state();
        // This loop has no branch on loaded data, so the processor overlaps its cache misses.
        let mut may_be_in_runs: Vec<_> =
            hashes.iter().map(|&hash| state.may_be_in_runs(hash)).collect();
        let mut entries = Vec::new();
        for memtable in state.iter_memtables_newest_first().filter(|m| !m.entries.is_empty()) {
            for (index, (&hash, &identity)) in hashes.iter().zip(identities).enumerate() {
                if let Some(entry) = memtable.find_entry(salt, hash, identity) {
                    entries.push((index, entry));
                    may_be_in_runs[index] = false;
                }
            }
        }
        let runs = state.runs.clone();
        drop(state);
        for index in (0..identities.len()).filter(|&index| may_be_in_runs[index]) {
            let lookup = self.find_in_runs(&runs, hashes[index], identities[index]);
            entries.extend(lookup.entry.map(|entry| (index, entry)));
        }
        // The sort is stable, so the entry of the newest memtable remains.
        entries.sort_by_key(|&(index, _)| index);
        entries.dedup_by_key(|&mut (index, _)| index);
        entries
    }

    fn prefetch_entries(&self, identities: &[IdentityDigest]) {
        let salt = self.shared.salt;
        let state = self.shared.read_state();
        if count_entries(&state.runs) < self.min_prefetched_entry_count {
            return;
        }
        let hashes: Vec<_> = identities.iter().map(|&i| salt.hash_identity(i)).collect();
        let may_be_in_runs: Vec<_> =
            hashes.iter().map(|&hash| state.may_be_in_runs(hash)).collect();
        let runs = state.runs.clone();
        drop(state);
        for index in (0..identities.len()).filter(|&index| may_be_in_runs[index]) {
            let lookup = self.find_in_runs(&runs, hashes[index], identities[index]);
            self.lock_prefetched().insert_lookup(identities[index], lookup);
        }
    }

    /// A run keeps its expired entries until it is merged, while newer runs drop theirs.
    fn may_hold_superseded_entries(&self) -> bool {
        !self.shared.read_state().runs.is_empty()
    }

    fn insert_entries(&self, height: Height, entries: &[IndexEntry], oldest_retained: QuarterHour) {
        let mut state = self.shared.write_state();
        if height <= state.memtable_heights.last {
            return;
        }
        state.memtable_heights.last = height;
        state.memtable.insert_entries(self.shared.salt, entries);
        if state.memtable.entries.len() < self.memtable_capacity {
            return;
        }
        let next_memtable = mem::take(&mut state.spare_memtable);
        let memtable = Arc::new(mem::replace(&mut state.memtable, next_memtable));
        let heights = state.memtable_heights;
        state.memtable_heights.first = height.next();
        state.frozen_memtables.push_back(memtable.clone());
        drop(state);
        let flush_queue = self.flush_queue.as_ref().expect("the index is open");
        let request = FlushRequest { memtable, heights, oldest_retained };
        // If the flush thread has failed, the memtable stays frozen.
        flush_queue.send(request).ok();
    }

    fn visit_entries(&self, visit: &mut dyn FnMut(IndexEntry)) {
        let state = self.shared.read_state();
        let memtables = state.iter_memtables_newest_first();
        let newest_entries: Vec<_> = memtables.flat_map(|m| &m.entries).copied().collect();
        let runs = state.runs.clone();
        drop(state);
        let run_entries = runs.iter().flat_map(|run| run.iter_entries(0..=u64::MAX));
        let entries = run_entries.map(|entry| entry.bytes).chain(newest_entries);
        entries.for_each(|bytes| visit(IndexEntry::from_bytes(&bytes)));
    }
}

impl Drop for DiskTradeIndex {
    /// Cancels a merge and finishes the queued flushes. The memtable is not written.
    fn drop(&mut self) {
        self.shared.is_closing.store(true, Ordering::Relaxed);
        self.flush_queue = None;
        for thread in self.threads.drain(..) {
            // A thread that panicked has already reported its error.
            thread.join().ok();
        }
    }
}

/// A wrong answer could settle a trade twice, so execution stops the node, and a client's lookup
/// fails. The next `open` drops the damage.
fn panic_on_error<T>(result: Result<T>) -> T {
    result.unwrap_or_else(|error| panic!("the trade index failed: {error}"))
}

fn spawn_thread(
    name: &str,
    shared: &Arc<Shared>,
    run: impl FnOnce(&Shared) -> Result<()> + Send + 'static,
) -> Result<JoinHandle<()>> {
    let thread_shared = shared.clone();
    thread::Builder::new()
        .name(name.into())
        .spawn(move || match (run(&thread_shared), &thread_shared.failure) {
            (Err(error), Some(failure)) => failure.record_error(error),
            (result, _) => panic_on_error(result),
        })
        .context("start a thread for", &shared.directory)
}
