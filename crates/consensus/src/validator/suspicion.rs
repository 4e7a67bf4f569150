//! Detects a leader that finalizes blocks, but late or without an honest producer's.

use std::collections::BTreeMap;

use hinterland_types::{BlockHeader, ProducerIndex, View, VoteData};

use crate::context::Context;
use crate::replica::Replica;
use crate::{Instant, TimeoutReason};

/// The number of late events in a row that first make a leader suspect.
const INITIAL_LATE_LIMIT: u32 = 3;
/// The number of timely events in a row after which the limit returns to its initial value.
const TIMELY_RESET_COUNT: u32 = 100;
const MAX_BACKOFF_EXPONENT: u32 = 8;

/// Counts late events in a row. The limit doubles each time that it is reached, because another
/// leader does not help when the validators or the network are slow.
#[derive(Default)]
struct LatenessCounter {
    late_count: u32,
    timely_count: u32,
    backoff_exponent: u32,
}

impl LatenessCounter {
    /// Returns whether the limit has been reached.
    fn record_event(&mut self, is_late: bool) -> bool {
        if !is_late {
            self.late_count = 0;
            self.timely_count = self.timely_count.saturating_add(1);
            if self.timely_count >= TIMELY_RESET_COUNT {
                self.backoff_exponent = 0;
            }
            return false;
        }
        self.late_count += 1;
        self.timely_count = 0;
        let has_reached_limit = self.late_count >= INITIAL_LATE_LIMIT << self.backoff_exponent;
        if has_reached_limit {
            self.late_count = 0;
            self.backoff_exponent = (self.backoff_exponent + 1).min(MAX_BACKOFF_EXPONENT);
        }
        has_reached_limit
    }
}

#[derive(Default)]
struct ProducerRecord {
    last_block_at: Instant,
    /// The number of terms that the producer's complaints have ended since its last final block.
    complaint_count: u64,
    has_complained: bool,
}

#[derive(Default)]
pub(crate) struct Suspicion {
    /// When the latest standby began to lead. Dedicated leaders do not restart the omission timeout,
    /// or faulty ones could each use it up between any two standbys.
    rotation_started_at: Instant,
    /// Why the leader should be replaced, and until when.
    verdict: Option<(TimeoutReason, Instant)>,
    /// The view and the time of the vote whose certificate is awaited, and the time of the final block before it.
    awaited_vote: Option<(View, Instant, Instant)>,
    certificates: LatenessCounter,
    producers: BTreeMap<ProducerIndex, ProducerRecord>,
}

impl Suspicion {
    pub fn find_reason(&self, context: &Context) -> Option<TimeoutReason> {
        self.verdict.filter(|&(_, expiry)| !context.is_due(expiry)).map(|(reason, _)| reason)
    }

    pub fn start_leader(&mut self, context: &Context, starts_rotation: bool) {
        self.verdict = None;
        self.awaited_vote = None;
        self.certificates.late_count = 0;
        if starts_rotation {
            self.rotation_started_at = context.now.monotonic;
            for record in self.producers.values_mut() {
                record.complaint_count += u64::from(std::mem::take(&mut record.has_complained));
            }
        }
    }

    /// Only commit rounds count, because a first round also waits for data and for replay.
    pub fn record_vote(&mut self, context: &Context, replica: &Replica, vote: &VoteData) {
        if vote.get_finalized_block().is_some() && !vote.view.term.is_attempt() {
            self.awaited_vote.get_or_insert((
                vote.view,
                context.now.monotonic,
                replica.progress_at(),
            ));
        }
    }

    pub fn record_certificate(&mut self, context: &Context, high_view: View) {
        if let Some((_, voted_at, progress_at)) = self.awaited_vote.take_if(|(view, ..)| *view <= high_view)
            // A leader that causes such a gap loses its term in an attempt, and no other can remedy slow disks.
            && !context.is_due(progress_at + context.timing.compute_max_regular_gap())
        {
            // Queues on the validators' own links are no fault of the leader.
            let max_delay =
                context.timing.late_certificate_delay + context.data.estimate_queue_delay();
            let is_late = context.now.monotonic > voted_at + max_delay;
            if self.certificates.record_event(is_late) {
                self.suspect_leader(context, TimeoutReason::LateCertificates);
            }
        }
    }

    pub fn record_final_block(&mut self, context: &Context, header: &BlockHeader) {
        if !header.is_fallback() {
            let record =
                ProducerRecord { last_block_at: context.now.monotonic, ..Default::default() };
            self.producers.insert(header.producer, record);
        }
    }

    /// Accepts the complaint of a producer that has had no final block for the omission timeout.
    /// An honest producer reaches its own standby within one rotation of complaints, so the timeout
    /// doubles with each further rotation. It restarts at an overload, which no leader can remedy.
    pub fn handle_complaint(&mut self, context: &Context, replica: &Replica, index: ProducerIndex) {
        let overload_at = replica.get_overload_time(context);
        let record = self.producers.entry(index).or_default();
        let rotation_count = record.complaint_count / context.chain.rotation_length();
        let backoff = 1 << rotation_count.min(MAX_BACKOFF_EXPONENT.into());
        let omitted_since = record.last_block_at.max(self.rotation_started_at).max(overload_at);
        if context.now.monotonic >= omitted_since + context.timing.omission_timeout * backoff {
            record.has_complained = true;
            self.suspect_leader(context, TimeoutReason::ProducerComplaint);
        }
    }

    fn suspect_leader(&mut self, context: &Context, reason: TimeoutReason) {
        self.verdict = Some((reason, context.now.monotonic + context.timing.suspicion_duration));
    }
}
