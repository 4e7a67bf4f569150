//! The thread that writes memtables to runs and maintains the filter.

use std::iter::{self, Cycle};
use std::ops::Range;
use std::panic::resume_unwind;
use std::sync::Arc;
use std::sync::mpsc::{Receiver, SyncSender};
use std::thread;
use std::time::Duration;

use hinterland_types::QuarterHour;

use super::Shared;
use super::filter::{FilterShard, SHARD_COUNT, get_shard_hashes, get_shard_index};
use super::memtable::Memtable;
use super::run::{Run, RunHeights, count_entries};
use crate::error::{IoContext, Result};

/// The number of entries after which a flush stops rebuilding shards, which bounds its duration.
const REBUILD_ENTRIES_PER_FLUSH: usize = 1 << 20;
/// Each run beyond this number delays the next flush by `THROTTLE_DELAY`, and in the end the
/// caller. Otherwise inserts could outpace the merges, and lookups would read ever more runs.
const MAX_UNTHROTTLED_RUN_COUNT: usize = 24;
const THROTTLE_DELAY: Duration = Duration::from_millis(3);

/// A memtable of this many entries is written at normal priority. At such rates a core has no idle
/// time, and lookups in a waiting memtable cost as much as its flush. See
/// `journal/measurements/cpu-per-trade.md`.
const MIN_URGENT_ENTRY_COUNT: usize = 1 << 17;

pub struct FlushRequest {
    pub memtable: Arc<Memtable>,
    pub heights: RunHeights,
    pub oldest_retained: QuarterHour,
}

pub fn build_filter_shard(runs: &[Arc<Run>], shard_index: usize) -> FilterShard {
    let entries = runs.iter().flat_map(|run| run.iter_entries(get_shard_hashes(shard_index)));
    FilterShard::new(&entries.map(|entry| entry.hash).collect::<Vec<_>>())
}

/// Only this thread adds entries to the runs and modifies the filter.
pub fn flush_memtables(
    shared: &Shared,
    requests: Receiver<FlushRequest>,
    merge_trigger: SyncSender<()>,
) -> Result<()> {
    let is_urgent =
        |request: &FlushRequest| request.memtable.entries.len() >= MIN_URGENT_ENTRY_COUNT;
    let mut flusher = Flusher {
        shared,
        merge_trigger,
        keys: Vec::new(),
        hashes: Vec::new(),
        shard_indexes: (0..SHARD_COUNT).cycle(),
    };
    let mut requests = requests.into_iter().peekable();
    loop {
        // A thread cannot regain its priority, so another one takes the ordinary requests.
        let flush_ordinary = || {
            crate::lower_thread_priority();
            iter::from_fn(|| requests.next_if(|request| !is_urgent(request)))
                .try_for_each(|request| flusher.flush_memtable(request))
        };
        thread::scope(|scope| {
            let builder = thread::Builder::new().name("index-flush".into());
            let handle = builder.spawn_scoped(scope, flush_ordinary);
            handle
                .context("start a thread for", &shared.directory)?
                .join()
                .unwrap_or_else(|payload| resume_unwind(payload))
        })?;
        if requests.peek().is_none() {
            return Ok(());
        }
        while let Some(request) = requests.next_if(is_urgent) {
            flusher.flush_memtable(request)?;
        }
    }
}

struct Flusher<'a> {
    shared: &'a Shared,
    merge_trigger: SyncSender<()>,
    /// Reusable buffers.
    keys: Vec<u64>,
    hashes: Vec<u64>,
    /// The filter's shards, from the next one to check.
    shard_indexes: Cycle<Range<usize>>,
}

impl Flusher<'_> {
    fn flush_memtable(&mut self, request: FlushRequest) -> Result<()> {
        let FlushRequest { memtable, heights, oldest_retained } = request;
        let Self { shared, merge_trigger, keys, hashes, shard_indexes } = self;
        hashes.clear();
        let entries =
            memtable.iter_sorted(shared.salt, keys).inspect(|entry| hashes.push(entry.hash));
        let mut run = Run::create(&shared.directory, shared.salt, heights, false, entries)?;
        run.publish()?;
        for shard_hashes in hashes.chunk_by(|&a, &b| get_shard_index(a) == get_shard_index(b)) {
            let shard = &mut shared.write_state().filter[get_shard_index(shard_hashes[0])];
            shard_hashes.iter().for_each(|&hash| shard.insert(hash));
        }
        let runs = {
            let mut state = shared.write_state();
            state.runs = state.runs.iter().cloned().chain([Arc::new(run)]).collect();
            state.oldest_retained = oldest_retained;
            state.frozen_memtables.pop_front();
            state.spare_memtable = Arc::into_inner(memtable).expect("readers hold the lock");
            state.spare_memtable.clear();
            state.runs.clone()
        };
        // A full channel means that a merge is already requested.
        merge_trigger.try_send(()).ok();

        let entries_per_shard = count_entries(&runs) / SHARD_COUNT + 1;
        let full_shards = shard_indexes.by_ref().take(SHARD_COUNT);
        let full_shards = full_shards.filter(|&index| shared.read_state().filter[index].is_full());
        for index in full_shards.take(REBUILD_ENTRIES_PER_FLUSH.div_ceil(entries_per_shard)) {
            let shard = build_filter_shard(&runs, index);
            shared.write_state().filter[index] = shard;
        }
        thread::sleep(THROTTLE_DELAY * runs.len().saturating_sub(MAX_UNTHROTTLED_RUN_COUNT) as u32);
        Ok(())
    }
}
