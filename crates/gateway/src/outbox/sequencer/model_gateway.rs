//! A gateway on the client core's model of the network: the real sequencer and tracker, with a list in
//! place of the file, and reads that the test can block.

use std::time::{Duration, Instant};

use hinterland_client_core::testing::contract::TradeState;
use hinterland_client_core::testing::network::{Network, get_terms};
use hinterland_client_core::testing::process::{Link, Process};
use hinterland_types::{DateTime, Height, Intent, Slot, Timestamp, Trade};

use super::{Action, Answer, Dispatch, Sequencer};
use crate::outbox::reopening::Reopening;
use crate::outbox::submission::{RequestOptions, Status, Submission, SubmissionId};

const RECOVERY_DURATION: Duration = Duration::from_secs(37);

pub struct Gateway {
    pub process: Process,
    sequencer: Sequencer,
    /// A submission's id is its index.
    pub history: Vec<Submission>,
    pub reported_statuses: Vec<(SubmissionId, Status)>,
    /// Whether `reported_statuses` also gets `Pending` for a submission that has that status.
    pub reports_pending_again: bool,
    pub has_archives: bool,
    has_extended_gate: bool,
    reads: Vec<Dispatch>,
    needs_own_terms: bool,
}

pub fn has_own_terms(network: &Network, trade: &Trade) -> bool {
    matches!(network.identity.state,
        TradeState::Pending(terms) | TradeState::Final(terms, _) if terms == get_terms(trade))
}

fn create_sequencer(now: Instant, has_extended_gate: bool) -> Sequencer {
    Sequencer::new(now + RECOVERY_DURATION, move |_, _| !has_extended_gate)
}

impl Gateway {
    pub fn new(network: &Network, has_extended_gate: bool) -> Self {
        Self {
            process: Process::new(network),
            sequencer: create_sequencer(network.read_clock().instant, has_extended_gate),
            history: Vec::new(),
            reported_statuses: Vec::new(),
            reports_pending_again: false,
            has_archives: true,
            has_extended_gate,
            reads: Vec::new(),
            needs_own_terms: false,
        }
    }

    pub fn restart(&mut self, network: &Network) {
        self.process = Process::new(network);
        self.sequencer = create_sequencer(network.read_clock().instant, self.has_extended_gate);
        self.reads.clear();
        for submission in self.history.iter().filter(|submission| submission.status.is_open()) {
            self.sequencer.recover_submission(submission, &self.history);
        }
    }

    pub fn reopen_submissions(&mut self, network: &Network, kept_height: Height) {
        let mut reopening = Reopening::default();
        reopening.add_history(&self.history, kept_height);
        let kept =
            reopening.replaced_terms.iter().filter(|(_, trade)| has_own_terms(network, trade));
        for &id in reopening.ids.iter().chain(kept.map(|(id, _)| id)) {
            let submission = &mut self.history[id as usize];
            (submission.status, submission.height) = (Status::Accepted, None);
        }
        for (trade, first_expiry) in reopening.withdrawals {
            self.insert_submission(trade, Intent::Withdraw, first_expiry);
        }
    }

    /// Each request has its own idempotency key.
    pub fn accept_trade(&mut self, network: &Network, trade: Trade, intent: Intent) {
        let slot = self.process.tracker.compute_expiry_slot(network.read_clock(), Duration::ZERO);
        let first_expiry = self.sequencer.select_first_expiry(slot, self.history.last());
        self.insert_submission(trade, intent, first_expiry);
        let (submission, earlier) = self.history.split_last().expect("it has been inserted");
        self.sequencer.insert_submission(submission, earlier);
    }

    fn insert_submission(&mut self, trade: Trade, intent: Intent, first_expiry: Slot) {
        self.history.push(Submission {
            id: self.history.len() as u64,
            status: Status::Accepted,
            height: None,
            intent,
            trade,
            accepted_at: DateTime(Timestamp(0)),
            first_expiry,
            leaf_index: None,
            was_executed: false,
            recorded_height: None,
            options: RequestOptions::default(),
        });
    }

    pub fn is_idle(&self) -> bool {
        self.process.is_idle()
            && self.sequencer.count_unexecuted() == 0
            && self.history.iter().all(|submission| submission.status != Status::Accepted)
    }

    pub fn send_batches(&mut self, network: &mut Network) {
        self.run_sequencer(network);
        self.process.send_batches(network);
    }

    /// The next steps wait for `send_batches`, so that a request or a fault can come first.
    pub fn receive_blocks(&mut self, network: &Network) {
        self.process.receive_blocks(network);
        self.forward_updates(network);
        if std::mem::take(&mut self.process.has_foreign_batch) {
            self.sequencer.record_foreign_batch();
        }
        self.sequencer.handle_timers(network.read_clock().instant);
        self.store_changes(network);
    }

    fn run_sequencer(&mut self, network: &Network) {
        loop {
            let dispatches = self.sequencer.take_dispatches(network.read_clock().instant);
            let mut has_progress = !dispatches.is_empty();
            for Dispatch { id, trade, action } in dispatches {
                match action {
                    Action::Send(intent) => self.process.submit_trade(network, trade, intent, id),
                    Action::Stop => self.process.tracker.stop_trade(&trade, |&tag| tag == id),
                    _ => self.reads.push(Dispatch { id, trade, action }),
                }
            }
            self.needs_own_terms |= self.sequencer.take_listing_request();
            self.forward_updates(network);
            has_progress |= self.process.link != Link::Down && self.answer_reads(network);
            if !has_progress {
                return self.store_changes(network);
            }
        }
    }

    /// Returns whether it has answered any.
    fn answer_reads(&mut self, network: &Network) -> bool {
        let is_answered =
            |read: &mut Dispatch| self.has_archives || read.action == Action::FindPendingTerms;
        let reads = Vec::from_iter(self.reads.extract_if(.., is_answered));
        let has_answer = self.needs_own_terms || !reads.is_empty();
        if std::mem::take(&mut self.needs_own_terms) {
            self.sequencer.handle_own_terms(network.find_pending_trade().as_slice());
        }
        for Dispatch { id, trade, action } in reads {
            let answer = match action {
                Action::Screen => Answer::Screened(None),
                Action::CheckTerms => Answer::HasTerms(has_own_terms(network, &trade)),
                _ => Answer::PendingTerms(network.find_pending_trade().map(Box::new)),
            };
            self.handle_answer(network, id, answer);
        }
        has_answer
    }

    fn forward_updates(&mut self, network: &Network) {
        let updates = std::mem::take(&mut self.process.updates);
        for id in updates.over_quota_tags {
            self.handle_answer(network, id, Answer::OverQuota);
        }
        for id in updates.pending_tags {
            let is_pending = |submission: &Submission| submission.status == Status::Pending;
            if self.reports_pending_again && self.history.get(id as usize).is_some_and(is_pending) {
                self.reported_statuses.push((id, Status::Pending));
            }
            self.handle_answer(network, id, Answer::Status(Status::Pending, None));
        }
        for queued in self.process.tracker.take_superseded() {
            self.handle_answer(network, queued.recipient, Answer::Stopped);
        }
        for (id, resolution) in updates.resolutions {
            self.handle_answer(network, id, resolution.into());
        }
    }

    fn handle_answer(&mut self, network: &Network, id: SubmissionId, answer: Answer) {
        self.sequencer.handle_answer((network.read_clock().instant, Timestamp(0)), id, answer);
    }

    fn store_changes(&mut self, network: &Network) {
        for change in self.sequencer.take_changes() {
            let submission = &mut self.history[change.id as usize];
            submission.status = change.status;
            submission.height = change.find_location().map(|location| location.height);
            submission.recorded_height = Some(network.get_height());
            submission.was_executed |= change.status == Status::Pending || change.result.is_some();
            if let Some(trade) = change.trade {
                submission.trade = *trade;
            }
            self.reported_statuses.push((change.id, change.status));
        }
    }
}
