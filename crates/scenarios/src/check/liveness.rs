//! P5 and P6: blocks are final in time or else writes are refused, and slots are filled.

use std::time::Duration;

use hinterland_types::{Height, Timestamp};

use super::{Check, FinalChain, Violations};
use crate::history::{History, Window};

const MAX_FINALITY_GAP: Duration = Duration::from_secs(5);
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
        let outages = &history.conditions.outages;
        let run = Window::new(history.report.started_unix_ms, history.audit.end_unix_ms);
        let mut boundaries: Vec<_> = (self.increases.iter().map(|(time, _)| *time))
            .chain(outages.iter().flat_map(|outage| [outage.start_unix_ms, outage.end_unix_ms]))
            .filter(|time| run.contains(*time))
            .chain([run.start_unix_ms, run.end_unix_ms])
            .collect();
        boundaries.sort_unstable();
        let gaps = boundaries.windows(2).map(|pair| (pair[0], pair[1].duration_since(pair[0])));
        gaps.filter(|(start, _)| !outages.iter().any(|outage| outage.contains(*start)))
            .max_by_key(|(_, length)| *length)
            .unwrap_or_default()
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
