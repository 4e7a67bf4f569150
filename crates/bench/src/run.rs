//! One run: connect, read the starting balances, send the workload, then check the outcome.

use std::collections::BTreeMap;
use std::fs::File;
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures_util::future::join_all;
use hinterland_client::{
    BatchTiming, ChainReader, Client, ClientOptions, ConfigError, Credentials, ReadError, Updates,
    Verified,
};
use hinterland_types::{Amount, Chain, Height, Name, Receipt, SigningKey, Timestamp};
use tokio::sync::{mpsc, watch};
use tokio::time::{MissedTickBehavior, interval, sleep, sleep_until, timeout};

use crate::balances::ExpectedBalances;
use crate::history::HistoryWriter;
use crate::monitor::{Monitor, summarize_seal_to_final};
use crate::pacer::{Pacer, decode_tag};
use crate::tracker::{Answer, ProvenOutcome, Tracker, TrackerConfig};
use crate::workload::Schedule;
use crate::{BenchError, Event, Options, Report, ScheduledTrade, Signing, Workload};

/// How long the start waits for a recent block. On a stalled chain the run then starts anyway.
const READY_TIMEOUT: Duration = Duration::from_secs(10);
const PROGRESS_INTERVAL: Duration = Duration::from_millis(100);
/// Verifying one standalone receipt takes about 1 ms.
const RECEIPT_SAMPLE_SIZE: usize = 200;

/// Runs `workload` against `chain` as the participants in `keys`. Dropping the future ends the run.
pub async fn run_bench(
    chain: Arc<Chain>,
    keys: BTreeMap<Name, SigningKey>,
    workload: Workload,
    options: Options,
    mut on_event: impl FnMut(Event),
) -> Result<Report, BenchError> {
    let parties = workload.list_parties(&chain, |name| keys.contains_key(&name));
    let has_repeated_identities = matches!(workload, Workload::Rows(_));
    if !has_repeated_identities && parties.len() < 2 {
        return Err(BenchError::TooFewParticipants { count: parties.len() });
    }
    let history = options.history_file.clone().map(|path| match File::create(&path) {
        Ok(file) => Ok(HistoryWriter::new(file)),
        Err(source) => Err(BenchError::History { path, source }),
    });
    let history = history.transpose()?;
    let members = Members::connect(&chain, &keys, &parties, &options).await?;
    let (end_sender, has_ended) = watch::channel(false);
    let monitor = Monitor {
        chain: chain.clone(),
        client_readers: members.clients.values().map(|client| client.reader().clone()).collect(),
        reader: ChainReader::new(chain.clone(), Credentials::Anonymous, &options.client)?,
        has_ended,
    };
    let mut failures = Vec::new();
    let mut balances = ExpectedBalances::default();
    for (party, balance) in members.read_balances(monitor.get_verified_height()).await {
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

    let (trade_count, time_limit) =
        (workload.count_trades(), workload.get_duration() + options.drain_timeout);
    let (start, start_instant) = (Timestamp::now(), Instant::now());
    on_event(Event::Started { unix_ms: start });
    let schedule = workload.into_schedule(&chain, &parties, start, start + time_limit);
    let signer_count = if members.agent.is_some() { 1 } else { 2 };
    let config =
        TrackerConfig { start, warm_up: options.warm_up, signer_count, has_repeated_identities };
    let mut load = Load {
        start: start_instant,
        deadline: start_instant + time_limit,
        trade_count,
        tracker: Tracker::new(config, balances, history),
        sample: ReceiptSample::default(),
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
    (report.blocks, report.seal_to_final_ms) = (blocks, summarize_seal_to_final(&timings));
    report.mean_stage_ms = mean_stage_ms;
    report.parties = parties;
    report.failures.append(&mut failures);
    load.sample.check_receipts(&chain, &mut report);
    // A trade without a result may or may not have moved cash.
    if report.missing_count == 0 {
        members.check_balances(&balances, end_height, &mut report).await;
    }
    Ok(report)
}

/// The participants of a run.
struct Members {
    /// One client per signer.
    clients: BTreeMap<Name, Client>,
    /// One reader per party, since an account is private.
    readers: BTreeMap<Name, ChainReader>,
    agent: Option<Name>,
}

impl Members {
    async fn connect(
        chain: &Arc<Chain>,
        keys: &BTreeMap<Name, SigningKey>,
        parties: &[Name],
        options: &Options,
    ) -> Result<Self, BenchError> {
        let get_key = |name| keys.get(&name).cloned().ok_or(BenchError::MissingKey { name });
        let is_agent = |name: &Name| {
            parties.iter().all(|&party| chain.genesis_directory().may_confirm(*name, party, party))
        };
        let agent = match options.signing {
            Signing::Agent => Some(keys.keys().copied().find(is_agent).ok_or(BenchError::NoAgent)?),
            Signing::TwoSided | Signing::PerTrade => None,
        };
        let sign_each_confirmation = options.signing == Signing::PerTrade;
        let options = ClientOptions { sign_each_confirmation, ..options.client.clone() };
        let mut members = Self { clients: BTreeMap::new(), readers: BTreeMap::new(), agent };
        for &name in if agent.is_some() { agent.as_slice() } else { parties } {
            let client = match Client::new(chain.clone(), name, get_key(name)?, options.clone()) {
                // Only a rotated key needs the current directory, and therefore a running chain.
                Err(ConfigError::WrongKey { .. }) => {
                    Client::connect(chain.clone(), name, get_key(name)?, options.clone()).await
                }
                result => result,
            }?;
            members.clients.insert(name, client);
        }
        for &name in parties {
            let create_credentials = || get_key(name).map(|key| Credentials::Key { name, key });
            let reader = match ChainReader::new(chain.clone(), create_credentials()?, &options) {
                Err(ConfigError::WrongKey { .. }) => {
                    ChainReader::connect(chain.clone(), create_credentials()?, &options).await
                }
                result => result,
            }?;
            members.readers.insert(name, reader);
        }
        let clients = members.clients.values();
        timeout(READY_TIMEOUT, join_all(clients.map(Client::wait_until_ready))).await.ok();
        Ok(members)
    }

    /// Reads every party's proven cash balance at or above `min_height`.
    async fn read_balances(
        &self,
        min_height: Height,
    ) -> Vec<(Name, Result<Verified<Amount>, ReadError>)> {
        let reads = self.readers.iter().map(|(&party, reader)| async move {
            reader.raise_verified_height(min_height);
            let account = reader.get_account(party).await;
            (party, account.map(|a| Verified { height: a.height, value: a.value.cash_balance }))
        });
        join_all(reads).await
    }

    async fn check_balances(&self, balances: &ExpectedBalances, end: Height, report: &mut Report) {
        for (party, balance) in self.read_balances(end).await {
            let Some(expected) = balances.get_balance(party) else { continue };
            match balance {
                Ok(balance) if balance.value == expected => report.checked_account_count += 1,
                Ok(Verified { height, value }) => report.failures.push(format!(
                    "cash_balance of {party} is {value} at height {height}; expected {expected}"
                )),
                Err(error) => report.failures.push(format!("no final balance of {party}: {error}")),
            }
        }
    }
}

/// The part of a run in which the clock runs.
struct Load {
    start: Instant,
    deadline: Instant,
    trade_count: u64,
    tracker: Tracker,
    sample: ReceiptSample,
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
        let pacer = Pacer { start: self.start, submitters, agent: members.agent, row_sender };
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
        let offset = updates.verified_at.duration_since(self.start);
        for &BatchTiming { height, confirmation_count, sent_at, accepted_at } in &updates.batches {
            let [sent, accepted] = [sent_at, accepted_at].map(|at| at.duration_since(self.start));
            self.tracker.trade_times.add_batch(height, confirmation_count, sent, accepted);
        }
        let resolved = updates.resolutions.iter().map(|(tag, resolution)| {
            let (outcome, result) = (resolution.outcome(), resolution.result());
            let (height, block_id) = (result.height(), result.block_id());
            (*tag, Answer::Resolved(ProvenOutcome { outcome, height, block_id }))
        });
        let pending = updates.pending_tags.iter().map(|&tag| (tag, Answer::Pending));
        for (tag, answer) in pending.chain(resolved) {
            let (sequence, signer_index) = decode_tag(tag);
            self.tracker.add_answer(sequence, signer_index, answer, offset);
        }
    }
}

/// A reservoir sample of receipts from the whole run.
#[derive(Default)]
struct ReceiptSample {
    offer_count: usize,
    receipts: Vec<Receipt>,
}

impl ReceiptSample {
    fn offer_receipt(&mut self, updates: &Updates) {
        if updates.resolutions.is_empty() {
            return;
        }
        self.offer_count += 1;
        let (_, resolution) = &updates.resolutions[rand::random_range(..updates.resolutions.len())];
        if self.receipts.len() < RECEIPT_SAMPLE_SIZE {
            self.receipts.push(resolution.result().create_receipt());
        } else if let Some(receipt) = self.receipts.get_mut(rand::random_range(..self.offer_count))
        {
            *receipt = resolution.result().create_receipt();
        }
    }

    fn check_receipts(&self, chain: &Chain, report: &mut Report) {
        for receipt in &self.receipts {
            match receipt.verify(chain) {
                Ok(()) => report.sampled_receipt_count += 1,
                Err(error) => report.failures.push(format!(
                    "the receipt of trade {} does not verify: {error}",
                    receipt.trade.to_identity()
                )),
            }
        }
    }
}
