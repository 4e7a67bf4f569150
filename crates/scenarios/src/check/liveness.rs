//! P5 and P6: blocks are final in time or else writes are refused, and slots are filled.

use std::time::Duration;

use hinterland_types::{BlockHeader, Height, Timestamp, compute_payload_root};

use super::{Check, FinalChain, Violations};
use crate::history::{History, Window};

const MAX_FINALITY_GAP: Duration = Duration::from_secs(5);
/// A gap may end with a fallback block, and a client may then have to send its batch again.
const MAX_EMPTY_PERIOD: Duration = Duration::from_secs(10);
/// How long after the loss of the quorum its last votes may still finalize a block that a poll sees.
const STALL_ALLOWANCE: Duration = Duration::from_millis(1_500);

/// When an honest node first reported each new greatest height.
pub struct Progress {
    increases: Vec<(Timestamp, Height)>,
}

impl Progress {
    pub fn new(history: &History) -> Self {
        let statuses = history.iter_honest_statuses();
        let mut increases: Vec<_> =
            statuses.map(|(o, status)| (o.response_unix_ms, status.finalized_height)).collect();
        increases.sort_unstable();
        increases.dedup_by(|(_, height), (_, greatest_height)| height <= greatest_height);
        Self { increases }
    }

    /// Returns the greatest height that had been reported at `timestamp`.
    pub fn get_height_at(&self, timestamp: Timestamp) -> Height {
        let count = self.increases.partition_point(|(time, _)| *time <= timestamp);
        self.increases[..count].last().map(|(_, height)| *height).unwrap_or_default()
    }

    /// Returns the start and the length of the longest period without a new height, from the start
    /// of the load and outside the outages.
    pub fn find_longest_gap(&self, history: &History) -> (Timestamp, Duration) {
        let run = Window::new(history.report.started_unix_ms, history.audit.end_unix_ms);
        find_longest_period(history, run, self.increases.iter().map(|(time, _)| *time))
    }

    /// Returns when `height` was first reported, if it was.
    fn find_report_time(&self, height: Height) -> Option<Timestamp> {
        let index = self.increases.partition_point(|(_, reported)| *reported < height);
        self.increases.get(index).map(|(time, _)| *time)
    }
}

/// Returns the start and the length of the longest part of `window` that has neither an outage nor one of `times`.
fn find_longest_period(
    history: &History,
    window: Window,
    times: impl Iterator<Item = Timestamp>,
) -> (Timestamp, Duration) {
    let outages = &history.conditions.outages;
    let mut boundaries: Vec<_> = times
        .chain(outages.iter().flat_map(|outage| [outage.start_unix_ms, outage.end_unix_ms]))
        .filter(|time| window.contains(*time))
        .chain([window.start_unix_ms, window.end_unix_ms])
        .collect();
    boundaries.sort_unstable();
    let periods = boundaries.windows(2).map(|pair| (pair[0], pair[1].duration_since(pair[0])));
    periods
        .filter(|(start, _)| !outages.iter().any(|outage| outage.contains(*start)))
        .max_by_key(|(_, length)| *length)
        .unwrap_or_default()
}

/// Finds the periods in which a trade has waited, and every one of the final `headers` was empty.
pub fn check_empty_blocks<'a>(
    history: &History,
    headers: impl Iterator<Item = &'a BlockHeader>,
    progress: &Progress,
    violations: &mut Violations,
) {
    let (empty_root, headers) = (compute_payload_root(&[]), Vec::from_iter(headers));
    let is_empty = |header: &BlockHeader| header.payload_root == empty_root;
    let runs = headers.chunk_by(|left, right| is_empty(left) == is_empty(right));
    for run in runs.filter(|run| is_empty(run[0])) {
        let (first, last) = (run[0].height, run[run.len() - 1].height);
        let [Some(start), Some(end)] = [first, last].map(|h| progress.find_report_time(h)) else {
            continue;
        };
        if end.duration_since(start) < MAX_EMPTY_PERIOD {
            continue;
        }
        let waiting_rows = history.rows.iter().filter(|row| row.height.is_none_or(|h| h > last));
        let scheduled_at = waiting_rows.map(|row| row.scheduled_unix_ms).min().unwrap_or(end);
        let window = Window::new(scheduled_at.clamp(start, end), end);
        let (start, length) = find_longest_period(history, window, std::iter::empty());
        if length >= MAX_EMPTY_PERIOD {
            let description = format!(
                "a trade waited for {length:?} from {start}, while the blocks {first} to {last} were empty"
            );
            violations.add(Check::OnlyEmptyBlocks, description);
        }
    }
}

pub fn check_finality(
    history: &History,
    final_chain: &FinalChain,
    progress: &Progress,
    violations: &mut Violations,
) {
    let (start, length) = progress.find_longest_gap(history);
    if length >= MAX_FINALITY_GAP {
        violations
            .add(Check::FinalityGap, format!("no block was final for {length:?} from {start}"));
    }
    for stall in &history.conditions.stalls {
        let start = stall.start_unix_ms + STALL_ALLOWANCE;
        let [first, last] = [start, stall.end_unix_ms].map(|time| progress.get_height_at(time));
        if last > first {
            let description = format!("the height rose from {first} to {last} during {stall:?}");
            // Slow nodes may report an old block late, but no quorum has voted for a block of the stall.
            let headers =
                final_chain.list_headers(&history.chain, Window::new(start, stall.end_unix_ms));
            let has_new_block = headers.iter().any(|header| header.height <= last);
            let check =
                if has_new_block { Check::StallWithoutQuorum } else { Check::StallIsPrompt };
            violations.add(check, description);
        }
        let refusal_window = Window::new(start + MAX_FINALITY_GAP, stall.end_unix_ms);
        for (write, _, refusal) in history.iter_honest_writes() {
            let times = [write.request_unix_ms, write.response_unix_ms];
            if refusal.is_none() && times.iter().all(|time| refusal_window.contains(*time)) {
                let description = format!("{} accepted a batch at {}", write.node, times[0]);
                let has_seen_stall = history.iter_honest_statuses().any(|(poll, status)| {
                    poll.node == write.node
                        && status.finalized_height == last
                        && stall.contains(poll.request_unix_ms)
                        && poll.response_unix_ms + MAX_FINALITY_GAP < write.request_unix_ms
                });
                let check =
                    if has_seen_stall { Check::WriteIsRefused } else { Check::StallIsPrompt };
                violations.add(check, description);
            }
        }
    }
    for (write, _, refusal) in history.iter_honest_writes() {
        if let Some(refusal) = refusal.filter(|refusal| !refusal.has_retry_after) {
            let description = format!("{} refused a valid batch with {refusal:?}", write.node);
            violations.add(Check::WriteIsRefused, description);
        }
    }
}

pub fn check_slots(history: &History, final_chain: &FinalChain, violations: &mut Violations) {
    let History { chain, conditions, .. } = history;
    let missed_slots = conditions.filled_slots.map(|w| final_chain.list_missed_slots(chain, w));
    for slot in missed_slots.into_iter().flatten() {
        violations.add(Check::SlotIsFilled, format!("slot {slot} has no block"));
    }
    let backup_slots = conditions.primary_slots.map(|w| final_chain.list_backup_slots(chain, w));
    for slot in backup_slots.into_iter().flatten() {
        violations.add(Check::PrimaryKeepsSlot, format!("slot {slot} has the block of a backup"));
    }
}
