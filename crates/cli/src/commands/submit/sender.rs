//! Sends the trades of a file, and follows them until they are resolved, a timeout or a signal.

use std::collections::BTreeMap;
use std::sync::atomic::AtomicBool;
use std::time::Duration;

use hinterland_client::{Client, Resolution, SubmitError, Updates};
use hinterland_trade_import::TradeList;
use hinterland_types::{Intent, Name, Outcome, Trade};
use tokio::sync::mpsc;
use tokio::time::Instant;

use super::Args;
use super::mismatch_report::MismatchReporter;
use super::receipts::ReceiptOutput;
use super::statuses::TradeStatus;
use crate::reused_ids::{MAX_EXPLAINED_ROWS, print_earlier_result, print_screening_backlog};
use crate::terminal::{create_progress_bar, wait_until_interrupted};

/// Bounds the client's memory (`journal/clients/large-files.md`).
const MAX_UNEXECUTED_TRADES: usize = 150_000;

pub struct FileSender<'a> {
    args: &'a Args,
    /// When the command read the file, which orders its trades among those of other processes.
    started_at: std::time::Instant,
    trades: &'a TradeList,
    pub statuses: Vec<TradeStatus>,
    /// The terms to withdraw in place of a row whose withdrawal a restore has abandoned, by its index.
    pub withdrawals: BTreeMap<usize, Trade>,
    pub output: ReceiptOutput<'a>,
    /// The first error in saving a receipt.
    pub write_error: Option<anyhow::Error>,
    /// The conflicts whose earlier result has been printed.
    explained_count: usize,
    unanswered_count: usize,
    /// The trades that no block has executed. A resubmission then still waits for its original result.
    unexecuted_count: usize,
}

impl<'a> FileSender<'a> {
    pub fn new(
        args: &'a Args,
        started_at: std::time::Instant,
        trades: &'a TradeList,
        output: ReceiptOutput<'a>,
    ) -> Self {
        let statuses = vec![TradeStatus::default(); trades.trade_count()];
        Self {
            args,
            started_at,
            trades,
            statuses,
            withdrawals: BTreeMap::new(),
            output,
            write_error: None,
            explained_count: 0,
            unanswered_count: 0,
            unexecuted_count: 0,
        }
    }

    /// Sends the trades that have no outcome yet.
    pub async fn send_trades(&mut self, client: &Client, name: Name, is_interrupted: &AtomicBool) {
        let timeout = self.args.connection.timeout(&client.reader().chain());
        let (sender, mut receiver) = mpsc::unbounded_channel();
        let intent = if self.args.replace { Intent::Replace } else { Intent::Confirm };
        let submitter = client
            .create_bulk_submitter(sender)
            .with_intent(intent)
            .with_call_time(self.started_at);
        let withdrawer = submitter.clone().with_intent(Intent::Withdraw);
        let mut unsent_count = self.statuses.iter().filter(|s| s.outcome.is_none()).count();
        let (mut trade_count, mut next_index) = (unsent_count as u64, 0);

        let progress_bar = create_progress_bar(trade_count).with_message("trades resolved");
        progress_bar.enable_steady_tick(Duration::from_millis(200));
        let mut deadline = Instant::now() + timeout;
        let mut reporter = MismatchReporter::new(client, name, self.trades, self.args.replace);
        let mut watch = Box::pin(reporter.watch_pending());
        loop {
            while unsent_count > 0 && self.unexecuted_count < MAX_UNEXECUTED_TRADES {
                if self.statuses[next_index].outcome.is_none() {
                    let (submitter, trade) = match self.withdrawals.remove(&next_index) {
                        Some(trade) => (&withdrawer, trade),
                        None => (&submitter, self.trades.get_trade(next_index)),
                    };
                    if let Err(error) = submitter.submit(trade, next_index as u64) {
                        let cause = describe_error(client, error);
                        eprintln!("error: {unsent_count} trades are not sent: {cause}");
                        trade_count -= std::mem::take(&mut unsent_count) as u64;
                        break;
                    }
                    unsent_count -= 1;
                    self.unanswered_count += 1;
                    self.unexecuted_count += 1;
                }
                next_index += 1;
            }
            if progress_bar.position() == trade_count {
                break;
            }
            // The open items must not compete for the link with the batches and the original results.
            let has_all_answers = unsent_count + self.unanswered_count == 0;
            let updates = tokio::select! {
                Some(updates) = receiver.recv() => updates,
                cause = client.wait_until_stopped() => match receiver.try_recv() {
                    Ok(updates) => updates,
                    Err(_) => {
                        eprintln!("error: {}", describe_error(client, cause));
                        // A rotation cancels the pending confirmations, and a restore may lose them.
                        for status in &mut self.statuses {
                            status.outcome.take_if(|outcome| *outcome == Outcome::Pending);
                        }
                        break;
                    }
                },
                () = &mut watch, if has_all_answers => break,
                () = client.wait_for_results_until(deadline) => match receiver.try_recv() {
                    Ok(updates) => updates,
                    Err(_) => break,
                },
                () = wait_until_interrupted(is_interrupted) => break,
            };
            progress_bar.inc(updates.resolutions.len() as u64);
            if self.apply_updates(updates) {
                deadline = Instant::now() + timeout;
            }
        }
        progress_bar.finish_and_clear();
        drop(watch);
        // A row is reported as `quota_exceeded` only if no retry can still execute it.
        client.stop_quota_retries().await;
        while let Ok(Updates { resolutions, .. }) = receiver.try_recv() {
            for (tag, _) in
                resolutions.iter().filter(|(_, r)| r.outcome() == Outcome::QuotaExceeded)
            {
                self.statuses[*tag as usize].outcome = Some(Outcome::QuotaExceeded);
            }
        }
        reporter.report_unsettled(&mut self.statuses).await;
        print_screening_backlog(client.get_screening_backlog(), trade_count as usize, unsent_count);
    }

    /// Returns whether `updates` have anything new.
    fn apply_updates(&mut self, updates: Updates) -> bool {
        let Updates { resolutions, pending_tags, over_quota_tags, batches, .. } = updates;
        let mut has_progress = !resolutions.is_empty() || !over_quota_tags.is_empty();
        for tag in over_quota_tags {
            self.record_answer(tag);
        }
        for tag in pending_tags {
            let outcome = &mut self.record_answer(tag).outcome;
            has_progress |= outcome.is_none();
            outcome.get_or_insert(Outcome::Pending);
        }
        let mut final_results = Vec::new();
        for (tag, resolution) in &resolutions {
            let status = self.record_answer(*tag);
            status.outcome = Some(resolution.outcome());
            status.is_superseded = resolution.is_superseded();
            status.is_cancelled = resolution.is_cancelled();
            // A refusal or a conflict gets no receipt.
            if let Resolution::Final(result) = resolution {
                final_results.push((*tag as usize, result));
            }
            if let Resolution::Conflict(result) = resolution
                && self.explained_count < MAX_EXPLAINED_ROWS
                && result.trade().delivery_start
                    < self.trades.get_trade(*tag as usize).delivery_start
            {
                self.explained_count += 1;
                print_earlier_result(result);
            }
        }
        let executed_count = batches.iter().map(|batch| batch.confirmation_count as usize).sum();
        has_progress |= self.unexecuted_count == MAX_UNEXECUTED_TRADES && executed_count > 0;
        self.unexecuted_count =
            self.unexecuted_count.saturating_sub(executed_count).min(self.unanswered_count);
        match self.output.save_receipts(&final_results) {
            Ok(()) => {
                for (index, result) in final_results {
                    self.statuses[index].receipt_height = result.height();
                }
            }
            Err(error) => _ = self.write_error.get_or_insert(error),
        }
        has_progress
    }

    fn record_answer(&mut self, tag: u64) -> &mut TradeStatus {
        let status = &mut self.statuses[tag as usize];
        self.unanswered_count -= usize::from(!std::mem::replace(&mut status.has_answer, true));
        status
    }
}

/// A contradiction of the trust file is the more exact cause of a stop.
fn describe_error(client: &Client, error: SubmitError) -> String {
    client.reader().find_contradiction().map_or(error.to_string(), |cause| cause.to_string())
}
