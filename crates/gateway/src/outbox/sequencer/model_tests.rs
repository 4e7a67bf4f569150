//! Compares the sequencer, on top of the real tracker, with the client core's sequential model. It runs
//! all sequences of up to four calls on one identity, from the gateway alone or with a second process,
//! with a fault between each two points.

use hinterland_client_core::testing::check_sequences;
use hinterland_client_core::testing::contract::{Answer, Call, MISTYPED, TradeState, check_calls};
use hinterland_client_core::testing::network::{Network, UNRELATED, create_trade, get_terms};
use hinterland_client_core::testing::process::{Link, Process};
use hinterland_types::Intent::{Confirm, RepeatConfirm, Replace, Withdraw};
use hinterland_types::{Height, Outcome, Slot};

use super::model_gateway::{Gateway, has_own_terms};
use crate::outbox::submission::{Status, Submission};

/// Calls are 6 s apart, which exceeds the tolerance of the order between processes.
const BLOCKS_PER_CALL: usize = 3;
const BATCH_LIFETIME_BLOCKS: usize = 15;
const UNRELATED_TAG: u64 = u64::MAX;
/// The index of the gateway among the processes.
const GATEWAY: usize = 0;

/// It affects the gateway.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Fault {
    Link(Link),
    /// The link drops its batches until they have expired.
    Outage,
    /// No archive answers, so no id is checked and no overtaken terms are looked up.
    SilentArchives,
    /// The same, and the gateway restarts at the end.
    SilentArchivesAndRestart,
    /// The calls are one block apart.
    Burst,
    FullQuota,
    /// The first call meets a suspension, and the check of its refusal is slow.
    SlowCheck,
    /// The gateway restarts at the end. Its delayed batches arrive after the next call.
    Restart(Link),
    /// The key is rotated at the end, which cancels the pending terms.
    Rotation(Link),
    /// A restore at the end abandons the blocks since the start.
    Restore,
}

const FAULTS: [Fault; 15] = [
    Fault::Link(Link::Down),
    Fault::Link(Link::Dropping),
    Fault::Link(Link::Delaying),
    Fault::Outage,
    Fault::SilentArchives,
    Fault::SilentArchivesAndRestart,
    Fault::Burst,
    Fault::FullQuota,
    Fault::SlowCheck,
    Fault::Restart(Link::Up),
    Fault::Restart(Link::Down),
    Fault::Restart(Link::Delaying),
    Fault::Rotation(Link::Up),
    Fault::Rotation(Link::Down),
    Fault::Restore,
];

struct Run {
    network: Network,
    gateway: Gateway,
    other_process: Option<Process>,
    calls: Vec<Call>,
    /// The index in `calls` of each submission of the gateway.
    call_indexes: Vec<usize>,
    /// The state from which the model starts. A rotation or a restore starts it again.
    first_state: TradeState,
    /// The calls that had ended by then, which the model omits.
    omitted_indexes: Vec<usize>,
    /// The number of calls before the gateway's restart.
    earlier_count: usize,
    /// The calls that were sent before their first answer only to follow what the ledger had.
    follower_indexes: Vec<usize>,
}

impl Run {
    fn run_blocks(&mut self, block_count: usize) {
        for _ in 0..block_count {
            self.gateway.send_batches(&mut self.network);
            let is_occupied = matches!(
                self.network.identity.state,
                TradeState::Pending(_) | TradeState::Final(..)
            );
            for (id, intent) in self.gateway.process.signed_tags.drain(..) {
                let Some(&index) = self.call_indexes.get(id as usize) else { continue };
                if !is_occupied || intent != RepeatConfirm(Slot(0)) {
                    self.calls[index].last_signed_at = Some(self.calls.len());
                } else if self.calls[index].answers.is_empty() {
                    self.follower_indexes.push(index);
                }
            }
            self.other_process.iter_mut().for_each(|other| other.send_batches(&mut self.network));
            self.network.finalize_block();
            self.other_process.iter_mut().for_each(|other| other.receive_blocks(&self.network));
            self.gateway.receive_blocks(&self.network);
            self.record_answers();
        }
    }

    fn record_answers(&mut self) {
        let time = self.calls.len();
        for (id, status) in self.gateway.reported_statuses.drain(..) {
            let answer = convert_status(status);
            self.calls[self.call_indexes[id as usize]].answers.push((time, answer));
        }
        for (tag, answer) in self.other_process.iter_mut().flat_map(Process::take_answers) {
            self.calls[tag as usize].answers.push((time, answer));
        }
    }

    fn make_call(&mut self, call: &Call) {
        let (trade, index) = (create_trade(call.terms), self.calls.len());
        let mut call = call.clone();
        call.may_be_refused = self.network.is_suspended || self.network.is_quota_full;
        if call.process == GATEWAY {
            let history = &self.gateway.history;
            call.has_any_terms = call.intent == Withdraw
                && history.iter().any(|submission| submission.intent != Withdraw);
            self.call_indexes.push(index);
            self.gateway.accept_trade(&self.network, trade, call.intent);
        } else {
            call.may_supersede = false;
            let process = self.other_process.as_mut().expect("the run has two processes");
            process.submit_trade(&self.network, trade, call.intent, index as u64);
        }
        self.calls.push(call);
        self.record_answers();
    }

    fn start_fault(&mut self, fault: Fault) {
        self.gateway.process.link = match fault {
            Fault::Link(link) | Fault::Restart(link) | Fault::Rotation(link) => link,
            Fault::Outage => Link::Dropping,
            Fault::SlowCheck => Link::SlowReads,
            _ => Link::Up,
        };
        self.gateway.has_archives =
            !matches!(fault, Fault::SilentArchives | Fault::SilentArchivesAndRestart);
        self.network.is_suspended = fault == Fault::SlowCheck;
        if fault == Fault::FullQuota {
            // The library keeps a refused trade only while another one can release quota.
            let trade = create_trade(UNRELATED);
            self.gateway.process.submit_trade(&self.network, trade, Confirm, UNRELATED_TAG);
            self.network.is_quota_full = true;
        }
    }

    /// `kept_height` is the last height that a restore keeps.
    fn restart_model(&mut self, kept_height: Option<Height>) {
        (self.first_state, self.earlier_count) = (self.network.identity.state, self.calls.len());
        self.network.batches.clear();
        self.other_process.iter_mut().for_each(|other| *other = Process::new(&self.network));
        if let Some(height) = kept_height {
            self.gateway.reopen_submissions(&self.network, height);
        }
        self.omitted_indexes = Vec::from_iter(0..self.calls.len());
        for (id, submission) in self.gateway.history.iter().enumerate() {
            if id == self.call_indexes.len() {
                self.call_indexes.push(self.calls.len());
                let call = Call::new(GATEWAY, Withdraw, get_terms(&submission.trade));
                self.calls.push(Call { has_any_terms: true, ..call });
            }
            if submission.status.is_open() {
                let index = self.call_indexes[id];
                self.omitted_indexes.retain(|&other| other != index);
                let call = &mut self.calls[index];
                (call.answers, call.last_signed_at) = (Vec::new(), None);
                call.terms = get_terms(&submission.trade);
                call.has_any_terms |= call.intent == Withdraw && submission.was_executed;
            }
        }
        self.gateway.restart(&self.network);
        // A status that has not changed is not reported again.
        self.gateway.reports_pending_again = true;
    }

    fn is_complete(&self) -> bool {
        self.gateway.is_idle() && self.other_process.iter().all(Process::is_idle)
    }

    /// Lists the calls since the model's start, with times that count only those.
    fn list_model_calls(&self) -> Vec<Call> {
        let is_kept = |index: &usize| !self.omitted_indexes.contains(index);
        let convert_time = |time: usize| (0..time).filter(is_kept).count();
        let convert_call = |index: usize| {
            let mut call = self.calls[index].clone();
            call.last_signed_at = call.last_signed_at.map(convert_time);
            // Terms that only follow what another call has made pending get their status from that.
            let is_follower = self.follower_indexes.contains(&index);
            if let Some((_, answer @ Answer::Outcome(Outcome::Pending))) = call.answers.first_mut()
                && is_follower
            {
                *answer = Answer::Unknown;
            }
            for (time, answer) in &mut call.answers {
                *time = convert_time(*time);
                // It may have executed unseen, or an omitted call may have corrected it.
                // `check_statuses` and `check_recovery` cover those cases.
                if index < self.earlier_count && *answer == Answer::Superseded {
                    *answer = Answer::Unknown;
                }
            }
            call
        };
        (0..self.calls.len()).filter(is_kept).map(convert_call).collect()
    }

    /// Checks that a correction takes effect at once, whatever the gateway's other submissions wait for.
    fn check_progress(&self, earlier_state: TradeState) -> Result<(), &'static str> {
        let call = self.calls.last().expect("a call has been made");
        let TradeState::Pending(_) = earlier_state else { return Ok(()) };
        let TradeState::Pending(terms) = self.network.identity.state else { return Ok(()) };
        let has_withdrawal = self.gateway.history.iter().any(|s| s.intent == Withdraw);
        let may_replace = self.gateway.has_archives && !call.may_be_refused && !has_withdrawal;
        match call.intent {
            Withdraw if call.has_any_terms => Err("a withdrawal waits"),
            Replace if may_replace && ![terms, MISTYPED].contains(&call.terms) => {
                Err("a replacement waits")
            }
            _ => Ok(()),
        }
    }

    /// Checks that a rotation or a restore without later calls has neither lost nor undone a correction.
    fn check_recovery(
        &self,
        state: TradeState,
        history: &[Submission],
    ) -> Result<(), &'static str> {
        let has_status = |status| history.iter().any(|submission| submission.status == status);
        let has_withdrawal = history.iter().any(|submission| submission.intent == Withdraw);
        let last_state = self.network.identity.state;
        let is_correct = match state {
            TradeState::Final(_, Outcome::Withdrawn) if has_status(Status::Withdrawn) => !matches!(
                last_state,
                TradeState::Pending(_) | TradeState::Final(_, Outcome::Settled)
            ),
            // A withdrawal that came too late or was refused is sent again, and goes first.
            TradeState::Final(..) if has_withdrawal => true,
            _ if has_withdrawal
                && matches!(last_state, TradeState::Final(_, Outcome::Withdrawn)) =>
            {
                true
            }
            _ if self.other_process.is_none() => last_state == state,
            // The other process's calls are lost, and the gateway's refusals stay.
            _ => [state, self.first_state].contains(&last_state),
        };
        is_correct.then_some(()).ok_or("the recovery has changed the trade")
    }

    fn check_statuses(&self) -> Result<(), &'static str> {
        let state = self.network.identity.state;
        let is_true = |Submission { status, trade, .. }: &Submission| match convert_status(*status)
        {
            Answer::Unknown => false,
            Answer::Superseded => {
                let has_terms =
                    |call: &&Call| call.terms == get_terms(trade) && call.intent != Withdraw;
                !has_own_terms(&self.network, trade)
                    || self.calls.iter().filter(has_terms).count() > 1
            }
            Answer::Outcome(Outcome::Pending) => state == TradeState::Pending(get_terms(trade)),
            Answer::Outcome(outcome) if outcome.is_final() => {
                state == TradeState::Final(get_terms(trade), outcome)
            }
            _ => true,
        };
        self.gateway.history.iter().all(is_true).then_some(()).ok_or("a status is not true")
    }

    /// `fault` lasts from before the call at `start` until before that at `end`.
    fn run_calls(
        &mut self,
        calls: &[Call],
        (fault, start, end): (Fault, usize, usize),
    ) -> Result<(), &'static str> {
        let (mut backup, mut before_recovery) = (None, None);
        for index in 0..=calls.len() {
            if index == start {
                self.start_fault(fault);
                backup = Some((self.network.identity, self.network.get_height()));
            }
            if index == end {
                if end == calls.len() && matches!(fault, Fault::Rotation(Link::Up) | Fault::Restore)
                {
                    before_recovery =
                        Some((self.network.identity.state, self.gateway.history.clone()));
                }
                match fault {
                    Fault::Outage => self.run_blocks(BATCH_LIFETIME_BLOCKS),
                    Fault::Restart(_) | Fault::SilentArchivesAndRestart => {
                        self.earlier_count = self.calls.len();
                        self.gateway.restart(&self.network);
                    }
                    Fault::Rotation(_) => {
                        if let TradeState::Pending(_) = self.network.identity.state {
                            self.network.identity = Network::new(TradeState::Free).identity;
                        }
                        self.restart_model(None);
                    }
                    Fault::Restore => {
                        let (identity, height) = backup.expect("the fault has started");
                        self.network.identity = identity;
                        self.restart_model(Some(height));
                    }
                    _ => self.network.release_batches(),
                }
                (self.gateway.process.link, self.gateway.has_archives) = (Link::Up, true);
                self.network.is_quota_full = false;
            }
            let Some(call) = calls.get(index) else { break };
            let earlier_state = self.network.identity.state;
            self.make_call(call);
            let is_burst = fault == Fault::Burst && (start..end).contains(&index);
            self.run_blocks(if is_burst { 1 } else { BLOCKS_PER_CALL });
            let is_reachable = self.gateway.process.link == Link::Up && !is_burst;
            if is_reachable && call.process == GATEWAY && self.other_process.is_none() {
                self.check_progress(earlier_state)?;
            }
            self.network.is_suspended = false;
            if index == end {
                self.network.release_batches();
            }
        }
        if end == calls.len() {
            self.run_blocks(BLOCKS_PER_CALL);
            self.network.release_batches();
        }
        for _ in 0..4 * BATCH_LIFETIME_BLOCKS {
            self.run_blocks(1);
            if self.is_complete() {
                break;
            }
        }
        self.check_statuses()?;
        if let Some((state, history)) = before_recovery {
            self.check_recovery(state, &history)?;
        }
        check_calls(self.first_state, &self.list_model_calls(), self.network.identity.state)
    }
}

fn convert_status(status: Status) -> Answer {
    Answer::Outcome(match status {
        Status::Pending => Outcome::Pending,
        Status::Settled => Outcome::Settled,
        Status::Withdrawn => Outcome::Withdrawn,
        Status::Conflict => Outcome::Conflict,
        Status::Mismatch => Outcome::Mismatch,
        Status::NotPending => Outcome::NotPending,
        Status::OutsideWindow => Outcome::OutsideWindow,
        Status::QuotaExceeded => Outcome::QuotaExceeded,
        Status::Suspended => Outcome::Suspended,
        Status::Superseded | Status::Retracted => return Answer::Superseded,
        _ => return Answer::Unknown,
    })
}

/// Under an extended gate, the delivery has long started, so no result seems to be retained.
fn check_run(
    calls: &[Call],
    first_state: TradeState,
    fault: (Fault, usize, usize),
    has_extended_gate: bool,
) {
    let network = Network::new(first_state);
    let has_other_process = calls.iter().any(|call| call.process != GATEWAY);
    let mut run = Run {
        gateway: Gateway::new(&network, has_extended_gate),
        other_process: has_other_process.then(|| Process::new(&network)),
        network,
        calls: Vec::new(),
        call_indexes: Vec::new(),
        first_state,
        omitted_indexes: Vec::new(),
        earlier_count: 0,
        follower_indexes: Vec::new(),
    };
    if let Err(rule) = run.run_calls(calls, fault) {
        let calls = Vec::from_iter(run.calls.iter().map(|call| format!("{call:?}\n"))).concat();
        let last_state = run.network.identity.state;
        panic!(
            "{rule}: {fault:?}, has_extended_gate {has_extended_gate}, {first_state:?} to \
             {last_state:?}\n{calls}"
        );
    }
}

/// Lists each fault with each interval that starts at a call of the gateway, or that has no call.
fn list_faults(calls: &[Call]) -> Vec<(Fault, usize, usize)> {
    let intervals = (0..=calls.len()).flat_map(|s| (s..=calls.len()).map(move |end| (s, end)));
    let faults = intervals.flat_map(|(start, end)| FAULTS.map(|fault| (fault, start, end)));
    let is_distinct = |&(fault, start, end): &(Fault, usize, usize)| match fault {
        Fault::Restart(Link::Up) | Fault::Rotation(Link::Up) => start == end && start > 0,
        Fault::Restore => start < end,
        _ => start < end && calls[start].process == GATEWAY,
    };
    faults.filter(is_distinct).collect()
}

fn list_calls(process: usize, terms: &[u8]) -> Vec<Call> {
    let create_calls = |&terms| [Confirm, Replace, Withdraw].map(|i| Call::new(process, i, terms));
    // A mistyped confirmation is refused as a mistyped replacement is, and overtakes nothing.
    let is_distinct = |call: &Call| (call.intent, call.terms) != (Confirm, MISTYPED);
    terms.iter().flat_map(create_calls).filter(is_distinct).collect()
}

#[test]
fn requests_on_one_identity_follow_the_sequential_model() {
    check_sequences(&list_calls(GATEWAY, &[0, 1, 2, MISTYPED]), |calls| {
        for fault in list_faults(calls) {
            for state in [TradeState::Free, TradeState::Awaiting(0), TradeState::Awaiting(1)] {
                check_run(calls, state, fault, false);
            }
            check_run(calls, TradeState::Free, fault, true);
        }
    });
}

#[test]
fn requests_and_calls_of_another_process_follow_the_sequential_model() {
    let alphabet = [list_calls(GATEWAY, &[0, 1, MISTYPED]), list_calls(1, &[0, 1])].concat();
    check_sequences(&alphabet, |calls| {
        if calls.iter().any(|call| call.process != calls[0].process) {
            for fault in list_faults(calls).into_iter().filter(|fault| fault.0 != Fault::Burst) {
                check_run(calls, TradeState::Free, fault, false);
            }
        }
    });
}
