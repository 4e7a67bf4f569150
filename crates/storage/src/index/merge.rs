//! The thread that merges runs and drops expired entries.

use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::sync::mpsc::Receiver;
use std::{hint, iter};

use hinterland_types::QuarterHour;

use super::Shared;
use super::page::{ENTRY_LENGTH, HashedEntry, decode_delivery_start};
use super::run::{Run, RunHeights, count_entries};
use super::sort::skip_older_entries;
use super::stored_filter::store_filter;
use crate::error::Result;
use crate::files;

/// A run is merged with all newer runs once they have this many times its entries.
const MERGE_RATIO: usize = 3;
/// Runs with fewer entries have a greater ratio, so that an entry is rewritten less often.
const MIN_LARGE_ENTRY_COUNT: usize = 1 << 20;
/// Smaller runs are quick to rebuild, and are usually merged before the kernel writes them back.
pub const MIN_SYNCED_ENTRY_COUNT: usize = 1 << 21;
/// The number of entries after which a merge checks for new runs and for cancellation.
const POLL_INTERVAL: usize = 1 << 16;

pub fn merge_runs(shared: &Shared, trigger: Receiver<()>) -> Result<()> {
    crate::lower_thread_priority();
    // These runs come from a snapshot, or have lost their summaries.
    let (runs, min_entry_count) = {
        let state = shared.read_state();
        (state.runs.to_vec(), state.min_synced_entry_count)
    };
    for run in runs.into_iter().rev().filter(|run| run.summary.entry_count >= min_entry_count) {
        persist_run(shared, &run)?;
    }
    trigger.iter().try_for_each(|()| merge_newest_runs(shared, 0))
}

/// Writes whatever a start still lacks to use `run` without reading it.
fn persist_run(shared: &Shared, run: &Run) -> Result<()> {
    run.store_summary()?;
    if shared.read_state().stored_filter_height < run.heights.last {
        store_filter(shared, run.heights.last)?;
        shared.write_state().stored_filter_height = run.heights.last;
    }
    Ok(())
}

/// Performs at most one merge among the runs from `min_index` on.
///
/// A long merge calls this function for the runs that are newer than its inputs. Otherwise those
/// would accumulate, and every lookup that passes the filter would read each of them.
fn merge_newest_runs(shared: &Shared, min_index: usize) -> Result<()> {
    let is_closing = || shared.is_closing.load(Ordering::Relaxed);
    let (runs, oldest_retained, small_merge_ratio) = {
        let state = shared.read_state();
        (state.runs.clone(), state.oldest_retained, state.small_merge_ratio)
    };
    let Some(inputs) = select_inputs(
        &runs[min_index..],
        oldest_retained,
        small_merge_ratio,
        shared.max_expired_percent,
        count_affordable_entries(&shared.directory),
    ) else {
        return Ok(());
    };
    let mut nested_result = Ok(());
    let entries = iter_merged_entries(inputs).zip(1..).map_while(|(entry, entry_count)| {
        if entry_count % POLL_INTERVAL == 0 {
            if is_closing() {
                return None;
            }
            merge_newest_runs(shared, runs.len())
                .map_err(|error| nested_result = Err(error))
                .ok()?;
        }
        Some(entry)
    });
    let entries = entries.filter(|entry| decode_delivery_start(&entry.bytes) >= oldest_retained);
    let first = inputs[0].heights.first;
    let last = inputs[inputs.len() - 1].heights.last;
    let heights = RunHeights { first, last };
    let is_synced = count_entries(inputs) >= shared.read_state().min_synced_entry_count;
    let mut output = Run::create(&shared.directory, shared.salt, heights, is_synced, entries)?;
    if is_closing() || nested_result.is_err() {
        return nested_result.and(output.remove_file());
    }
    if is_synced {
        persist_run(shared, &output)?;
        output.publish()?;
        files::sync_directory(&shared.directory)?;
    } else {
        output.publish()?;
    }
    {
        let mut state = shared.write_state();
        let older = &runs[..runs.len() - inputs.len()];
        let newer = &state.runs[runs.len()..];
        state.runs = [older, &[Arc::new(output)], newer].concat().into();
    }
    inputs.iter().try_for_each(|run| run.remove_file())
}

/// Returns the number of entries that a merge may write. It leaves a quarter of the available space to
/// the log, so a short disk postpones the larger merges and does not stop the node.
fn count_affordable_entries(directory: &Path) -> usize {
    let Ok(statistics) = rustix::fs::statvfs(directory) else { return usize::MAX };
    let available_bytes = statistics.f_bavail.saturating_mul(statistics.f_frsize);
    usize::try_from(available_bytes / 4 * 3).unwrap_or(usize::MAX) / ENTRY_LENGTH
}

/// Returns the suffix of `runs` to merge, which has at most `max_entry_count` entries.
///
/// A merge always includes the newest run, so its output covers the height that `oldest_retained`
/// belongs to. An index that is reopened at a lower height therefore discards that output.
fn select_inputs(
    runs: &[Arc<Run>],
    oldest_retained: QuarterHour,
    small_merge_ratio: usize,
    max_expired_percent: usize,
    max_entry_count: usize,
) -> Option<&[Arc<Run>]> {
    let expired_count: usize = runs.iter().map(|r| r.estimate_expired_count(oldest_retained)).sum();
    let is_worth_expiring = expired_count * 100 > count_entries(runs) * max_expired_percent;
    (0..runs.len().saturating_sub(1)).map(|index| &runs[index..]).find(|inputs| {
        let entry_count = inputs[0].summary.entry_count;
        let ratio =
            if entry_count < MIN_LARGE_ENTRY_COUNT { small_merge_ratio } else { MERGE_RATIO };
        (is_worth_expiring || count_entries(&inputs[1..]) >= ratio * entry_count)
            && count_entries(inputs) <= max_entry_count
    })
}

/// Merges `runs`, which are ordered oldest first, and keeps the newest entry of each identity.
fn iter_merged_entries(runs: &[Arc<Run>]) -> impl Iterator<Item = HashedEntry> {
    let mut cursors: Vec<_> = runs.iter().rev().map(|run| run.iter_entries(0..=u64::MAX)).collect();
    cursors.retain_mut(|cursor| cursor.peek().is_some());
    let mut hashes: Vec<_> = cursors.iter_mut().filter_map(|c| Some(c.peek()?.hash)).collect();
    let entries = iter::from_fn(move || {
        // With few inputs a linear search is faster than a heap, because it has no branch.
        let min_hash = hashes.iter().fold(u64::MAX, |min_hash, &hash| min_hash.min(hash));
        let mut index = 0;
        let mut match_count = 0;
        for (other_index, &hash) in hashes.iter().enumerate() {
            index = hint::select_unpredictable(hash == min_hash, other_index, index);
            match_count += usize::from(hash == min_hash);
        }
        if match_count != 1 {
            index = (0..cursors.len())
                .min_by_key(|&i| cursors[i].peek().map(HashedEntry::get_sort_key))?;
        }
        let entry = cursors[index].next();
        match cursors[index].peek() {
            Some(next_entry) => hashes[index] = next_entry.hash,
            None => drop((cursors.remove(index), hashes.remove(index))),
        }
        entry
    });
    skip_older_entries(entries)
}

#[cfg(test)]
mod tests {
    use hinterland_types::{Height, IdentityDigest, IndexEntry, ResultLocation};

    use super::super::page::IndexSalt;
    use super::*;

    #[test]
    fn merge_waits_while_its_output_does_not_fit() {
        let directory = tempfile::tempdir().unwrap();
        let salt = IndexSalt(1);
        let runs = [1, 2, 3, 4].map(Height).map(|height| {
            let entry = IndexEntry {
                identity: IdentityDigest(height.0.into()),
                terms_digest: 0,
                delivery_start: QuarterHour(0),
                location: ResultLocation { height, leaf_index: 0 },
            };
            let entries = iter::once(HashedEntry::new(salt, &entry.to_bytes()));
            let heights = RunHeights { first: height, last: height };
            Arc::new(Run::create(directory.path(), salt, heights, false, entries).unwrap())
        });
        let count_inputs = |max_entry_count| {
            select_inputs(&runs, QuarterHour(0), 2, 100, max_entry_count).map(<[_]>::len)
        };
        assert_eq!([4, 3, 2].map(count_inputs), [Some(4), Some(3), None]);
    }
}
