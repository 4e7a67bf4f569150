//! One run: connect, read the starting balances, send the workload, then check the outcome.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::os::unix::fs::OpenOptionsExt;
use std::sync::Arc;
use std::time::{Duration, Instant};

use hinterland_client::{BatchTiming, ChainReader, Credentials, Updates};
use hinterland_types::{Chain, Directory, Name, Outcome, Settings, SigningKey, Timestamp};
use tokio::sync::{mpsc, watch};
use tokio::time::{MissedTickBehavior, interval, sleep, sleep_until};

use crate::balances::ExpectedBalances;
use crate::history::HistoryWriter;
use crate::members::Members;
use crate::monitor::{Monitor, summarize_seal_to_final};
use crate::pacer::{Pacer, decode_tag};
use crate::receipt_sample::ReceiptSample;
use crate::tracker::{Answer, ProvenOutcome, Tracker, TrackerConfig};
use crate::workload::Schedule;
use crate::{BenchError, Event, Options, Report, ScheduledTrade, Signing, Workload, WorkloadRow};

const PROGRESS_INTERVAL: Duration = Duration::from_millis(100);

/// Runs `workload` against `chain` as the participants in `keys`. `directory` is the current one.
/// Dropping the future ends the run.
pub async fn run_bench(
    chain: Arc<Chain>,
    directory: &Directory,
    keys: BTreeMap<Name, SigningKey>,
    workload: Workload,
    options: Options,
    mut on_event: impl FnMut(Event),
) -> Result<Report, BenchError> {
    let is_one_sided = options.signing == Signing::Buyer;
    let mut parties = workload.list_parties(directory, |name| keys.contains_key(&name));
    if let (Workload::Rows(rows), true) = (&workload, is_one_sided) {
        let buyers = BTreeSet::from_iter(rows.iter().map(WorkloadRow::buyer));
        parties.retain(|party| buyers.contains(party));
    }
    let has_repeated_identities = matches!(workload, Workload::Rows(_));
    if !has_repeated_identities && parties.len() < 2 {
        return Err(BenchError::TooFewParticipants { count: parties.len() });
    }
    let Settings { zones, suspended_zones, .. } = directory.settings();
    if !has_repeated_identities && zones.len() == suspended_zones.len() {
        return Err(BenchError::NoActiveZone);
    }
    let mut file_options = File::options();
    file_options.write(true).create(true).truncate(true).mode(0o600);
    let history = options.history_file.clone().map(|path| match file_options.open(&path) {
        Ok(file) => Ok(HistoryWriter::new(file)),
        Err(source) => Err(BenchError::History { path, source }),
    });
    let history = history.transpose()?;
    let members = Members::connect(&chain, directory, &keys, &parties, &options).await?;
    let (end_sender, has_ended) = watch::channel(false);
    let monitor = Monitor {
        client_readers: members.clients.values().map(|client| client.reader().clone()).collect(),
        reader: ChainReader::new(chain.clone(), Credentials::Anonymous, &options.client)?,
        has_ended,
    };
    let mut failures = Vec::new();
    let mut balances = ExpectedBalances::default();
    let starting_balances = members.read_balances(monitor.get_verified_height()).await;
    for (party, balance) in starting_balances.map_err(BenchError::UnknownHeight)? {
        match balance {
            Ok(balance) => balances.set_starting_balance(party, balance),
            Err(error) => failures.push(format!("no starting balance of {party}: {error}")),
        }
    }

    if let Some(start_time) = options.start_time {
        let now = Timestamp::now();
        if now > start_time {
            return Err(BenchError::MissedStart {
                delay_ms: now.duration_since(start_time).as_millis(),
            });
        }
        sleep(start_time.duration_since(now)).await;
    }

    let trade_count = workload.count_trades();
    let time_limit = workload.get_duration() + options.drain_timeout;
    let start = Timestamp::now();
    let start_instant = Instant::now();
    on_event(Event::Started { unix_ms: start });
    let schedule =
        workload.into_schedule(&chain, directory.settings(), &parties, start, start + time_limit);
    let signer_count = if members.agent.is_some() || is_one_sided { 1 } else { 2 };
    let config =
        TrackerConfig { start, warm_up: options.warm_up, signer_count, has_repeated_identities };
    let mut load = Load {
        start: start_instant,
        deadline: start_instant + time_limit,
        trade_count,
        is_one_sided,
        tracker: Tracker::new(config, balances, history),
        sample: ReceiptSample::default(),
        batch_count: 0,
    };
    // The monitor has its own task, so that a busy tracker does not lengthen the gaps it measures.
    let observation = tokio::spawn(monitor.clone().observe_chain(start + options.warm_up));
    let unsent = load.send_schedule(&members, schedule, on_event).await;
    end_sender.send_replace(true);
    let (blocks, timings, node_times) = observation.await.expect("the monitor does not panic");

    let result_height = load.tracker.get_progress(time_limit, trade_count).height;
    let end_height = result_height.max(monitor.get_verified_height());
    let mean_stage_ms = load.tracker.trade_times.attribute_latency(start, &timings, node_times);
    let (mut report, balances) = load.tracker.into_report(unsent);
    report.blocks = blocks;
    report.batch_count = load.batch_count;
    report.seal_to_final_ms = summarize_seal_to_final(&timings);
    report.mean_stage_ms = mean_stage_ms;
    report.parties = parties;
    report.failures.append(&mut failures);
    load.sample.check_receipts(&monitor.reader.chain(), &mut report);
    drop(monitor);
    // A trade without a result may or may not have moved cash.
    if report.missing_count == 0 {
        members.check_balances(&balances, end_height, &mut report).await;
    }
    Ok(report)
}

/// The part of a run in which the clock runs.
struct Load {
    start: Instant,
    deadline: Instant,
    trade_count: u64,
    is_one_sided: bool,
    tracker: Tracker,
    sample: ReceiptSample,
    batch_count: u64,
}

impl Load {
    /// Sends `schedule` and tracks its answers until every row has a result or the deadline has
    /// passed. Returns the rows that were not sent.
    async fn send_schedule(
        &mut self,
        members: &Members,
        schedule: Schedule,
        mut on_event: impl FnMut(Event),
    ) -> Schedule {
        let (row_sender, mut row_receiver) = mpsc::unbounded_channel();
        let (update_sender, mut update_receiver) = mpsc::unbounded_channel();
        let submitters = members
            .clients
            .iter()
            .map(|(&name, client)| (name, client.create_bulk_submitter(update_sender.clone())))
            .collect();
        let pacer = Pacer {
            start: self.start,
            submitters,
            agent: members.agent,
            is_one_sided: self.is_one_sided,
            row_sender,
        };
        let pacer = tokio::task::spawn_blocking(move || pacer.submit_schedule(schedule));

        let mut progress_timer = interval(PROGRESS_INTERVAL);
        progress_timer.set_missed_tick_behavior(MissedTickBehavior::Skip);
        while self.tracker.count_completed() < self.trade_count {
            // This order takes every answer that was verified in time before the deadline acts.
            tokio::select! {
                biased;
                _ = progress_timer.tick() => on_event(self.create_progress_event()),
                Some(rows) = row_receiver.recv() => self.add_rows(rows),
                Some(updates) = update_receiver.recv() => {
                    if updates.verified_at > self.deadline {
                        break;
                    }
                    // A row is sent before it is submitted, so it is added before its answers.
                    while let Ok(rows) = row_receiver.try_recv() {
                        self.add_rows(rows);
                    }
                    self.add_updates(updates);
                }
                () = sleep_until(self.deadline.into()) => break,
            }
        }
        row_receiver.close();
        while let Some(rows) = row_receiver.recv().await {
            self.add_rows(rows);
        }
        on_event(self.create_progress_event());
        pacer.await.expect("the pacer does not panic")
    }

    fn create_progress_event(&self) -> Event {
        Event::Progress(self.tracker.get_progress(self.start.elapsed(), self.trade_count))
    }

    fn add_rows(&mut self, rows: Vec<ScheduledTrade>) {
        rows.into_iter().for_each(|row| self.tracker.add_row(row));
    }

    fn add_updates(&mut self, updates: Updates) {
        self.sample.offer_receipt(&updates);
        self.batch_count += updates.batches.len() as u64;
        let offset = updates.verified_at.duration_since(self.start);
        for &BatchTiming { height, confirmation_count, sent_at, accepted_at } in &updates.batches {
            let [sent, accepted] = [sent_at, accepted_at].map(|at| at.duration_since(self.start));
            self.tracker.trade_times.add_batch(height, confirmation_count, sent, accepted);
        }
        let resolved = updates.resolutions.iter().map(|(tag, resolution)| {
            let outcome = resolution.outcome();
            let result = resolution.result();
            let height = result.map(|result| result.height()).unwrap_or_default();
            let block_id = result.map(|result| result.block_id());
            (*tag, Answer::Resolved(ProvenOutcome { outcome, height, block_id }))
        });
        let pending_answer = match updates.batches.first().filter(|_| self.is_one_sided) {
            Some(&BatchTiming { height, .. }) => Answer::Resolved(ProvenOutcome {
                outcome: Outcome::Pending,
                height,
                block_id: None,
            }),
            None => Answer::Pending,
        };
        let pending = updates.pending_tags.iter().map(|&tag| (tag, pending_answer));
        for (tag, answer) in pending.chain(resolved) {
            let (sequence, signer_index) = decode_tag(tag);
            self.tracker.add_answer(sequence, signer_index, answer, offset);
        }
    }
}
