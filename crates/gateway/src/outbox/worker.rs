//! The thread that owns the outbox's file. It commits the queued commands together, and only then
//! replies to them and sends their trades.

use std::collections::hash_map::Entry;
use std::sync::mpsc::{Receiver, RecvTimeoutError};
use std::time::{Duration, Instant};

use anyhow::Result;
use foldhash::HashMap;
use hinterland_client::ChainReader;
use hinterland_types::{BATCH_LIFETIME, Intent, ResultLocation, Trade};
use tokio::sync::{mpsc, oneshot, watch};

use super::sequencer::{Answer, Sequencer};
use super::store::Store;
use super::submission::{RequestOptions, Status, Submission, SubmissionId, find_repeated_index};
use super::transmitter::Transmitter;
use super::{OutboxCounts, OutboxError, WaitCondition, read_latest_time};

/// New confirmations are refused beyond these numbers of submissions. The second bounds the memory.
const MAX_UNEXECUTED_COUNT: usize = 60_000;
const MAX_OPEN_COUNT: usize = 1_000_000;
/// Each request reads the submissions of its identity, so this bounds its work.
const MAX_HISTORY_LENGTH: usize = 1_000;
/// A transaction takes no further command after this time.
const MAX_TRANSACTION_DURATION: Duration = Duration::from_millis(100);

pub enum Command {
    Accept {
        trades: Vec<Trade>,
        intent: Intent,
        options: RequestOptions,
        caller: Caller,
    },
    Watch {
        id: SubmissionId,
        caller: Caller,
    },
    Record(Vec<(SubmissionId, Answer)>),
    RecordForeignBatch,
    /// The member's pending terms.
    RecordOwnTerms(Vec<Trade>),
}

pub struct Caller {
    pub reply: oneshot::Sender<Result<Vec<Submission>, OutboxError>>,
    pub condition: WaitCondition,
    pub updates: mpsc::UnboundedSender<Update>,
}

/// A later status of the submission at `index` of a reply.
pub struct Update {
    pub index: usize,
    pub status: Status,
    pub location: Option<ResultLocation>,
    pub trade: Option<Box<Trade>>,
}

struct Watcher {
    index: usize,
    condition: WaitCondition,
    updates: mpsc::UnboundedSender<Update>,
}

pub struct Worker {
    store: Store,
    sequencer: Sequencer,
    reader: ChainReader,
    transmitter: Transmitter,
    counts: watch::Sender<OutboxCounts>,
    watchers: HashMap<SubmissionId, Vec<Watcher>>,
}

impl Worker {
    pub fn new(
        store: Store,
        sequencer: Sequencer,
        reader: ChainReader,
        transmitter: Transmitter,
        counts: watch::Sender<OutboxCounts>,
    ) -> Self {
        Self { store, sequencer, reader, transmitter, counts, watchers: HashMap::default() }
    }

    /// Ends at the first storage error, because the file's state is then unknown.
    pub fn run(mut self, commands: Receiver<Command>) -> Result<()> {
        loop {
            self.transmitter.send_dispatches(self.sequencer.take_dispatches(Instant::now()));
            if self.sequencer.take_listing_request() {
                self.transmitter.request_own_terms();
            }
            self.counts.send_replace(OutboxCounts {
                open_count: self.sequencer.count_open(),
                unexecuted_count: self.sequencer.count_unexecuted(),
            });
            let deadline = self.sequencer.find_deadline();
            let timeout = deadline.map_or(Duration::MAX, |d| d.duration_since(Instant::now()));
            let first = match commands.recv_timeout(timeout) {
                Err(RecvTimeoutError::Disconnected) => return Ok(()),
                result => result.ok(),
            };
            self.execute_commands(first.into_iter().chain(commands.try_iter()))?;
        }
    }

    fn execute_commands(&mut self, commands: impl Iterator<Item = Command>) -> Result<()> {
        let now = Instant::now();
        let mut replies = Vec::new();
        self.store.begin_transaction()?;
        for command in commands {
            match command {
                Command::Accept { trades, intent, options, caller } => {
                    replies.push((self.accept_trades(trades, intent, &options)?, caller));
                }
                Command::Watch { id, caller } => {
                    replies.push((Ok(Vec::from_iter(self.store.find_submission(id)?)), caller));
                }
                Command::Record(answers) => {
                    let time = read_latest_time(&self.reader);
                    for (id, answer) in answers {
                        self.sequencer.handle_answer((now, time), id, answer);
                    }
                }
                Command::RecordForeignBatch => self.sequencer.record_foreign_batch(),
                Command::RecordOwnTerms(trades) => self.sequencer.handle_own_terms(&trades),
            }
            if now.elapsed() > MAX_TRANSACTION_DURATION {
                break;
            }
        }
        self.sequencer.handle_timers(now);
        let changes = self.sequencer.take_changes();
        let (chain, height) = (self.reader.chain(), self.reader.get_verified_height());
        self.store.record_changes(&changes, &chain, height)?;
        self.store.commit_transaction()?;

        // The replies were read before `changes` were stored, so their watchers get those too.
        replies.into_iter().for_each(|(reply, caller)| self.send_reply(reply, caller));
        for change in changes {
            let Some(mut watchers) = self.watchers.remove(&change.id) else { continue };
            let (status, location) = (change.status, change.find_location());
            watchers.retain(|&Watcher { index, condition, ref updates }| {
                let update = Update { index, status, location, trade: change.trade.clone() };
                updates.send(update).is_ok() && !condition.is_met(status)
            });
            if !watchers.is_empty() {
                self.watchers.insert(change.id, watchers);
            }
        }
        Ok(())
    }

    /// Accepts all of `trades` or none.
    fn accept_trades(
        &mut self,
        trades: Vec<Trade>,
        intent: Intent,
        options: &RequestOptions,
    ) -> Result<Result<Vec<Submission>, OutboxError>> {
        let unexecuted_count = self.sequencer.count_unexecuted() + trades.len();
        let open_count = self.sequencer.count_open() + trades.len();
        // A withdrawal reduces the open submissions, and a backlog must not prevent it.
        let factor = if intent == Intent::Withdraw { 2 } else { 1 };
        if unexecuted_count > factor * MAX_UNEXECUTED_COUNT {
            return Ok(Err(OutboxError::Full { state: "unexecuted", limit: MAX_UNEXECUTED_COUNT }));
        }
        if open_count > factor * MAX_OPEN_COUNT {
            return Ok(Err(OutboxError::Full { state: "open", limit: MAX_OPEN_COUNT }));
        }
        let mut histories = HashMap::default();
        for trade in &trades {
            let (history, request_count) = match histories.entry(trade.to_identity()) {
                Entry::Occupied(entry) => entry.into_mut(),
                Entry::Vacant(entry) => {
                    let history = self.store.list_history(entry.key())?;
                    entry.insert((history, 0))
                }
            };
            *request_count += 1;
            if history.len() + *request_count > factor * MAX_HISTORY_LENGTH {
                let identity = trade.to_identity();
                return Ok(Err(OutboxError::LongHistory { identity, limit: MAX_HISTORY_LENGTH }));
            }
        }
        let expiry_slot =
            self.reader.chain().get_slot_at(self.reader.get_chain_time() + BATCH_LIFETIME);
        let time = read_latest_time(&self.reader);
        let is_retained_at = |trade: &Trade, time| self.reader.is_retained_at(trade, time);
        let mut submissions = Vec::with_capacity(trades.len());
        for trade in trades {
            let (history, _) = histories.get_mut(&trade.to_identity()).expect("it has been read");
            let key = options.idempotency_key.as_deref();
            if let Some(index) =
                find_repeated_index(history, &trade, intent, key, time, is_retained_at)
            {
                submissions.push(history[index].clone());
                continue;
            }
            let first_expiry = self.sequencer.select_first_expiry(expiry_slot, history.last());
            let submission =
                self.store.insert_submission(trade, intent, options.clone(), first_expiry)?;
            self.sequencer.insert_submission(&submission, history);
            history.reserve_exact(1);
            history.push(submission.clone());
            submissions.push(submission);
        }
        Ok(Ok(submissions))
    }

    fn send_reply(&mut self, reply: Result<Vec<Submission>, OutboxError>, caller: Caller) {
        let Caller { condition, updates, .. } = &caller;
        for (index, submission) in reply.iter().flatten().enumerate() {
            if !condition.is_met(submission.status) {
                let watchers = self.watchers.entry(submission.id).or_default();
                watchers.retain(|watcher| !watcher.updates.is_closed());
                watchers.push(Watcher { index, condition: *condition, updates: updates.clone() });
            }
        }
        let _ = caller.reply.send(reply);
    }
}
