//! Compares the tracker with `testing::contract`, for all sequences of up to four calls on one
//! identity, from one process or two, with a fault between each two points.

use std::mem::discriminant;
use std::sync::Arc;
use std::time::Duration;

use hinterland_ledger::BlockTemplate;
use hinterland_types::Intent::{Confirm, RepeatConfirm, RepeatReplace, Replace, Withdraw};
use hinterland_types::*;

use crate::testing::contract::{Answer, Call, MISTYPED, Terms, TradeState, check_calls};
use crate::testing::network::*;
use crate::testing::process::{Link, Process};
use crate::testing::{check_sequences, create_ledger};

/// Calls are 6 s apart, which exceeds the tolerance of the order between processes.
const BLOCKS_PER_CALL: usize = 3;
const BATCH_LIFETIME_BLOCKS: usize = 15;
const STALL_DURATION: Duration = Duration::from_secs(20);
const UNRELATED_TAG: u64 = u64::MAX;

/// It affects process 0.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Fault {
    Link(Link),
    /// The link drops its batches until they have expired.
    Outage,
    /// The calls are one block apart.
    Burst,
    FullQuota,
    /// The first call meets a suspension, and the check of its refusal is slow.
    SlowCheck,
    /// The batches are delayed. The client is closed at the end, and they arrive after the next call.
    Close,
    /// The same, but they never arrive.
    CloseAndLoss,
    /// At each call, the client has seen only blocks from before a stall.
    StaleClock,
}

const FAULTS: [Fault; 10] = [
    Fault::Link(Link::Down),
    Fault::Link(Link::Dropping),
    Fault::Link(Link::Delaying),
    Fault::Outage,
    Fault::Burst,
    Fault::FullQuota,
    Fault::SlowCheck,
    Fault::Close,
    Fault::CloseAndLoss,
    Fault::StaleClock,
];

struct Run {
    network: Network,
    processes: Vec<Process>,
    calls: Vec<Call>,
    may_supersede: bool,
}

impl Run {
    fn start_process(&self) -> Process {
        let mut process = Process::new(&self.network);
        if self.may_supersede {
            process.tracker.may_supersede = |_| true;
        }
        process
    }

    fn run_blocks(&mut self, block_count: usize) {
        for _ in 0..block_count {
            self.processes.iter_mut().for_each(|process| process.send_batches(&mut self.network));
            self.network.finalize_block();
            self.processes.iter_mut().for_each(|process| process.receive_blocks(&self.network));
            self.record_answers();
        }
    }

    fn record_answers(&mut self) {
        let time = self.calls.len();
        for process in &mut self.processes {
            for (tag, _) in process.signed_tags.drain(..).filter(|&(tag, _)| tag != UNRELATED_TAG) {
                self.calls[tag as usize].last_signed_at = Some(time);
            }
            for (tag, answer) in process.take_answers() {
                if tag != UNRELATED_TAG {
                    self.calls[tag as usize].answers.push((time, answer));
                }
            }
        }
    }

    fn start_fault(&mut self, fault: Fault) {
        self.processes[0].link = match fault {
            Fault::Link(link) => link,
            Fault::Outage => Link::Dropping,
            Fault::Close | Fault::CloseAndLoss => Link::Delaying,
            Fault::SlowCheck => Link::SlowReads,
            Fault::Burst | Fault::FullQuota | Fault::StaleClock => Link::Up,
        };
        self.network.is_suspended = fault == Fault::SlowCheck;
        if fault == Fault::FullQuota {
            // A client keeps a refused trade only while another one can release quota.
            let trade = create_trade(UNRELATED);
            self.processes[0].submit_trade(&self.network, trade, Confirm, UNRELATED_TAG);
            self.network.is_quota_full = true;
        }
    }

    fn end_fault(&mut self, fault: Fault) {
        match fault {
            Fault::Outage => self.run_blocks(BATCH_LIFETIME_BLOCKS),
            Fault::Close | Fault::CloseAndLoss => {
                let mut process = self.start_process();
                process.tracker.insert_abandoned(self.processes[0].list_abandoned_trades());
                self.processes[0] = process;
                let time = self.calls.len();
                for call in self.calls.iter_mut().filter(|call| call.process == 0) {
                    call.answers.push((time, Answer::Unknown));
                }
                if fault == Fault::CloseAndLoss {
                    self.network.delayed_batches.clear();
                }
            }
            _ => self.network.release_batches(),
        }
        (self.processes[0].link, self.network.is_quota_full) = (Link::Up, false);
    }

    fn is_complete(&self) -> bool {
        self.processes.iter().all(Process::is_idle)
            && self.calls.iter().all(|call| !call.answers.is_empty())
    }
}

/// `fault` lasts from before the call at `start` until before that at `end`.
fn run_calls(
    calls: &[Call],
    first_state: TradeState,
    (fault, start, end): (Fault, usize, usize),
    may_supersede: bool,
) {
    let network = Network::new(first_state);
    let mut run = Run { network, processes: Vec::new(), calls: Vec::new(), may_supersede };
    let process_count = calls.iter().map(|call| call.process + 1).fold(1, usize::max);
    run.processes = (0..process_count).map(|_| run.start_process()).collect();
    for (index, call) in calls.iter().enumerate() {
        if index == start {
            run.start_fault(fault);
        } else if index == end {
            run.end_fault(fault);
        }
        let trade = create_trade(call.terms);
        run.processes[call.process].submit_trade(&run.network, trade, call.intent, index as u64);
        let may_be_refused = run.network.is_suspended || run.network.is_quota_full;
        run.calls.push(Call { may_supersede, may_be_refused, ..call.clone() });
        run.record_answers();
        if (fault, call.process) == (Fault::StaleClock, 0) && (start..end).contains(&index) {
            run.processes[0].clock_lag = STALL_DURATION;
        }
        let is_burst = fault == Fault::Burst && (start..end).contains(&index);
        run.run_blocks(if is_burst { 1 } else { BLOCKS_PER_CALL });
        run.network.is_suspended = false;
        if index == end {
            run.network.release_batches();
        }
    }
    if end == calls.len() {
        run.end_fault(fault);
        run.network.release_batches();
    }
    for _ in 0..4 * BATCH_LIFETIME_BLOCKS {
        run.run_blocks(1);
        if run.is_complete() {
            break;
        }
    }
    let last_state = run.network.identity.state;
    if let Err(rule) = check_calls(first_state, &run.calls, last_state) {
        let calls = Vec::from_iter(run.calls.iter().map(|call| format!("{call:?}\n"))).concat();
        panic!("{rule}: {fault:?} in {start}..{end}, {first_state:?} to {last_state:?}\n{calls}");
    }
}

#[test]
fn calls_on_one_identity_follow_the_sequential_model() {
    let mut alphabet = Vec::new();
    for (process, terms) in (0..2).flat_map(|process| (0..3).map(move |terms| (process, terms))) {
        alphabet.extend([Confirm, Replace, Withdraw].map(|i| Call::new(process, i, terms)));
    }
    check_sequences(&alphabet, |calls| {
        let is_one_process = calls.iter().all(|call| call.process == 0);
        // A fault changes nothing before the first call that it affects.
        let starts = (0..calls.len()).filter(|&start| calls[start].process == 0);
        for (start, end) in starts.flat_map(|s| (s + 1..=calls.len()).map(move |end| (s, end))) {
            for fault in FAULTS.into_iter().filter(|&f| is_one_process || f != Fault::Burst) {
                let fault = (fault, start, end);
                run_calls(calls, TradeState::Free, fault, true);
                if is_one_process {
                    run_calls(calls, TradeState::Free, fault, false);
                    run_calls(calls, TradeState::Awaiting(0), fault, true);
                    run_calls(calls, TradeState::Awaiting(1), fault, true);
                }
            }
        }
    });
}

/// Each sequence of three batches has its own identity, so that many share a block.
#[test]
fn network_of_the_model_agrees_with_the_ledger() {
    let mut alphabet: Vec<(Intent, Slot, Terms)> = Vec::new();
    for (slot, terms) in [20, 21].into_iter().flat_map(|s| [0, 1, MISTYPED].map(|t| (Slot(s), t))) {
        alphabet.extend([Confirm, Replace, Withdraw].map(|intent| (intent, slot, terms)));
        alphabet.extend([RepeatConfirm(slot), RepeatReplace(slot)].map(|i| (i, Slot(22), terms)));
    }
    let Trade { buyer, seller, .. } = create_trade(0);
    let sign_batch = |index: usize, signer, (intent, expiry_slot, terms), nonce| {
        let trade = Trade { trade_id: index.to_string().parse().unwrap(), ..create_trade(terms) };
        let nonce = Nonce([nonce; 16]);
        let content = BatchContent { signer, nonce, expiry_slot, trades: vec![trade] };
        let key = &FIXTURE.member_keys[&signer];
        Arc::new(Batch::sign_with_intent(&FIXTURE.chain, key, content, intent))
    };
    let pairs =
        Vec::from_iter(alphabet.iter().flat_map(|&a| alphabet.iter().map(move |&b| [a, b])));
    for (&last, first_state) in
        alphabet.iter().flat_map(|last| [(last, TradeState::Free), (last, TradeState::Awaiting(0))])
    {
        let (mut batches, mut expected) = (Vec::new(), Vec::new());
        for (index, &[first, second]) in pairs.iter().enumerate() {
            let mut network = Network::new(first_state);
            if first_state != TradeState::Free {
                batches.push(sign_batch(index, seller, (Confirm, Slot(20), 0), 0));
                expected.push(Outcome::Pending);
            }
            for (request @ (intent, slot, terms), nonce) in
                [first, second, last].into_iter().zip(0..)
            {
                batches.push(sign_batch(index, buyer, request, nonce));
                let location = ResultLocation { height: Height(1), leaf_index: 0 };
                expected.push(network.execute_trade(terms, intent, slot, location));
            }
        }
        let mut ledger = create_ledger(&FIXTURE);
        let (parent, producer) = (ledger.get_view().block(), ProducerIndex(0));
        let template =
            BlockTemplate { parent, slot: Slot(1), producer, attempt: 0, size_limit: 6_000 };
        let key = FIXTURE.node_keys[&producer.into()].producer_key.as_ref().unwrap();
        let block = ledger.build_block(&template, &batches, key).unwrap();
        let tree = ledger.finalize_block(block.id()).tree;
        let list_kinds = |outcomes: &[Outcome]| Vec::from_iter(outcomes.iter().map(discriminant));
        assert!(list_kinds(&tree.results().outcomes) == list_kinds(&expected), "{last:?}");
    }
}
