//! Joins the signers' answers into one result per row, checks them against each other, and keeps
//! the statistics. It holds a row only until the row has its result.

#[cfg(test)]
mod tests;

use std::collections::VecDeque;
use std::time::Duration;

use derive_more::Display;
use foldhash::HashMap;
use hinterland_types::{BlockId, Height, Outcome, Timestamp, Trade, TradeIdentity};

use crate::balances::ExpectedBalances;
use crate::history::{HistoryLine, HistoryWriter};
use crate::latency::{Distribution, Timeline};
use crate::stages::TradeTimes;
use crate::{Progress, Report, ScheduledTrade};

/// The limit on the failures that are listed for single trades.
const MAX_LISTED_FAILURES: usize = 20;

/// An outcome with the block that proves it.
#[derive(Debug, Display, Clone, Copy, PartialEq, Eq)]
#[display("{outcome} at height {height} in block {}", block_id.map_or("unknown".into(), |id| id.to_string()))]
pub(crate) struct ProvenOutcome {
    pub outcome: Outcome,
    pub height: Height,
    /// A pending confirmation has no result that names its block.
    pub block_id: Option<BlockId>,
}

/// What a signer's client has verified about its confirmation.
#[derive(Debug, Clone, Copy)]
pub(crate) enum Answer {
    Pending,
    Resolved(ProvenOutcome),
}

struct OpenRow {
    scheduled: ScheduledTrade,
    /// The latest answer of each signer.
    answers: [Option<Answer>; 2],
    /// When the latest answer was verified.
    answer_offset: Duration,
}

pub(crate) struct TrackerConfig {
    pub start: Timestamp,
    pub warm_up: Duration,
    /// 2 if both parties confirm, or 1 for an agent or the buyer alone.
    pub signer_count: usize,
    /// Whether a trade identity can occur in several rows. Memory then grows with the workload.
    pub has_repeated_identities: bool,
}

pub(crate) struct Tracker {
    config: TrackerConfig,
    /// The rows from the oldest open one on, in the order in which they were added. Answers come
    /// in nearly that order, so unlike in a hash table few lookups miss the cache.
    open_rows: VecDeque<Option<Box<OpenRow>>>,
    first_results: HashMap<TradeIdentity, (Trade, ProvenOutcome)>,
    balances: ExpectedBalances,
    history: Option<HistoryWriter>,
    progress: Progress,
    result_counts: HashMap<Outcome, u64>,
    /// The rows that were scheduled after the warm-up.
    latencies: Distribution,
    measured_settled_count: u64,
    last_receipt_offset: Duration,
    timeline: Timeline,
    pub trade_times: TradeTimes,
    failures: Vec<String>,
}

impl Tracker {
    pub fn new(
        config: TrackerConfig,
        balances: ExpectedBalances,
        history: Option<HistoryWriter>,
    ) -> Self {
        Self {
            config,
            open_rows: VecDeque::new(),
            first_results: HashMap::default(),
            balances,
            history,
            progress: Progress::default(),
            result_counts: HashMap::default(),
            latencies: Distribution::default(),
            measured_settled_count: 0,
            last_receipt_offset: Duration::ZERO,
            timeline: Timeline::default(),
            trade_times: TradeTimes::default(),
            failures: Vec::new(),
        }
    }

    /// Adds a row before any of its answers. Rows arrive in order of `offset`.
    pub fn add_row(&mut self, scheduled: ScheduledTrade) {
        self.progress.submitted_count += 1;
        self.timeline.add_trade(scheduled.offset);
        let row = OpenRow { scheduled, answers: [None; 2], answer_offset: Duration::ZERO };
        self.open_rows.push_back(Some(Box::new(row)));
    }

    /// Records an answer that was verified at `offset`, for the row that was added after
    /// `sequence` others.
    pub fn add_answer(
        &mut self,
        sequence: u64,
        signer_index: usize,
        answer: Answer,
        offset: Duration,
    ) {
        let first_sequence = self.progress.submitted_count - self.open_rows.len() as u64;
        let Some(index) = sequence.checked_sub(first_sequence) else { return };
        let entry = &mut self.open_rows[index as usize];
        let Some(row) = entry else { return };
        if !matches!(row.answers[signer_index], Some(Answer::Resolved(_))) {
            row.answers[signer_index] = Some(answer);
            row.answer_offset = row.answer_offset.max(offset);
        }
        let Some((result, disagreement)) = join_answers(&row.answers[..self.config.signer_count])
        else {
            return;
        };
        let OpenRow { scheduled, answer_offset, .. } = *entry.take().expect("the row is open");
        while self.open_rows.pop_front_if(|row| row.is_none()).is_some() {}
        if let Some(other) = disagreement {
            self.add_failure(
                &scheduled.trade,
                format!("one party got {result}, the other {other}"),
            );
        }
        if result.outcome.is_final() {
            self.record_final_result(&scheduled.trade, result);
        }
        self.close_row(scheduled, Some((result, answer_offset)));
    }

    pub fn count_completed(&self) -> u64 {
        self.progress.completed_count
    }

    pub fn get_progress(&self, elapsed: Duration, trade_count: u64) -> Progress {
        let latency_ms = self.latencies.compute_percentiles();
        Progress { elapsed, trade_count, latency_ms, ..self.progress }
    }

    /// Counts the open rows and the `unsent` ones as missing. The report lacks the fields that
    /// come from reads of the chain.
    pub fn into_report(
        mut self,
        unsent: impl Iterator<Item = ScheduledTrade>,
    ) -> (Report, ExpectedBalances) {
        for row in std::mem::take(&mut self.open_rows).into_iter().flatten() {
            self.close_row(row.scheduled, None);
        }
        let mut trade_count = self.progress.submitted_count;
        for scheduled in unsent {
            trade_count += 1;
            self.timeline.add_trade(scheduled.offset);
            self.close_row(scheduled, None);
        }
        let missing_count = trade_count - self.progress.completed_count;
        if missing_count > 0 {
            self.failures.push(format!("{missing_count} of {trade_count} trades have no result"));
            if hinterland_client::has_reached_descriptor_limit() {
                self.failures
                    .push("the clients reached the limit on open files; raise `ulimit -n`".into());
            }
        }
        if let Some(Err(error)) = self.history.map(HistoryWriter::close) {
            self.failures.push(format!("cannot write the history file: {error}"));
        }
        let measured_time = self.last_receipt_offset.saturating_sub(self.config.warm_up);
        let report = Report {
            started_unix_ms: self.config.start,
            trade_count,
            settled_count: self.progress.settled_count,
            missing_count,
            result_counts: self.result_counts.iter().map(|(o, &n)| (o.to_string(), n)).collect(),
            trades_per_s: self.measured_settled_count as f64
                / measured_time.as_secs_f64().max(f64::MIN_POSITIVE),
            warm_up_s: self.config.warm_up.as_secs_f64(),
            latency_ms: self.latencies.compute_percentiles(),
            latency_histogram: self.latencies.to_histogram(),
            measured_settled_count: self.measured_settled_count,
            last_receipt_unix_ms: self.config.start + self.last_receipt_offset,
            failures: self.failures,
            seconds: self.timeline.into_reports(),
            ..Report::default()
        };
        (report, self.balances)
    }

    /// Moves the cash of a trade's first final result, and checks that a later one repeats it.
    fn record_final_result(&mut self, trade: &Trade, result: ProvenOutcome) {
        if self.config.has_repeated_identities {
            if let Some((first_trade, first)) = self.first_results.get(&trade.to_identity()) {
                if first_trade != trade {
                    self.add_failure(trade, format!("other terms got {first}, and these {result}"));
                } else if *first != result {
                    self.add_failure(trade, format!("a resubmission got {result} after {first}"));
                }
                return;
            }
            self.first_results.insert(trade.to_identity(), (trade.clone(), result));
        }
        if result.outcome == Outcome::Settled {
            self.balances.add_settlement(trade, result.height);
        }
    }

    /// Records a row with its result and the offset of its receipt, if it has them.
    fn close_row(&mut self, row: ScheduledTrade, receipt: Option<(ProvenOutcome, Duration)>) {
        let (result, receipt_offset) = receipt.unzip();
        let latency = receipt_offset.map(|offset| offset.saturating_sub(row.offset));
        let is_measured = row.offset >= self.config.warm_up;
        self.timeline.record_latency(row.offset, latency);
        if is_measured {
            self.latencies.record_latency(latency);
        }
        if let Some((result, receipt_offset)) = receipt {
            if is_measured {
                self.trade_times.add_trade(result.height, row.offset, receipt_offset);
            }
            let is_settled = result.outcome == Outcome::Settled;
            *self.result_counts.entry(result.outcome).or_default() += 1;
            self.progress.completed_count += 1;
            self.progress.settled_count += u64::from(is_settled);
            self.progress.height = self.progress.height.max(result.height);
            self.measured_settled_count += u64::from(is_settled && is_measured);
            self.last_receipt_offset = self.last_receipt_offset.max(receipt_offset);
        }
        if let Some(history) = &mut self.history {
            let line = HistoryLine {
                trade_id: row.trade.trade_id,
                scheduled_unix_ms: self.config.start + row.offset,
                receipt_unix_ms: receipt_offset.map(|offset| self.config.start + offset),
                result: result.map(|result| result.outcome),
                height: result.map(|result| result.height),
                block_id: result.and_then(|result| result.block_id),
            };
            history.add_line(row.row_index, line);
        }
    }

    fn add_failure(&mut self, trade: &Trade, reason: String) {
        if self.failures.len() < MAX_LISTED_FAILURES {
            self.failures.push(format!("trade {}: {reason}", trade.to_identity()));
        }
    }
}

/// Returns the result of a row once `answers` decide it, with the answer that contradicts it, if
/// there is one.
///
/// A refusal stores nothing. It therefore contradicts no other answer, and it leaves the other
/// party's confirmation pending until gate closure, for which the row does not wait.
fn join_answers(answers: &[Option<Answer>]) -> Option<(ProvenOutcome, Option<ProvenOutcome>)> {
    use Answer::{Pending, Resolved};
    let is_refusal =
        |result: ProvenOutcome| !result.outcome.is_final() && result.outcome != Outcome::Conflict;
    match ((*answers.first()?)?, (*answers.last()?)?) {
        (Pending, Pending) => None,
        (Resolved(result), Pending) | (Pending, Resolved(result)) => {
            is_refusal(result).then_some((result, None))
        }
        (Resolved(result), Resolved(other)) | (Resolved(other), Resolved(result))
            if is_refusal(other) =>
        {
            Some((result, None))
        }
        (Resolved(first), Resolved(second)) => {
            // Each party's conflict has its own leaf, which may be in another block.
            let are_conflicts = [first, second].iter().all(|r| r.outcome == Outcome::Conflict);
            Some((first, (first != second && !are_conflicts).then_some(second)))
        }
    }
}
