//! Participants that submit trades and resend them until they settle.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use foldhash::HashMap;
use hinterland_consensus::Event;
use hinterland_types::testing::{FIXTURE_GENESIS_TIME, parse_name};
use hinterland_types::{
    Amount, Batch, BatchContent, Name, Nonce, Price, ProducerIndex, Role, Slot, SubmissionError,
    Trade, TradeId,
};
use rand::RngExt;
use rand::seq::IteratorRandom;

use crate::cluster::{Cluster, Scheduled};
use crate::config::PARTICIPANT_COUNT;
use crate::host::Input;
use crate::{Load, Random};

const RESEND_TIMEOUT: Duration = Duration::from_millis(1_200);
const REFUSAL_BACKOFF: Duration = Duration::from_millis(300);
const BATCH_LIFETIME_SLOTS: u64 = 20;

#[derive(Debug, Clone, Default)]
pub struct ClientStatistics {
    pub trade_count: usize,
    pub accepted_count: usize,
    /// The refusals because of overload, by signer.
    pub overload_counts: BTreeMap<Name, usize>,
    pub stall_refusal_count: usize,
    /// For each settled trade, the time from its creation until its block was first published.
    pub latencies: Vec<Duration>,
}

impl ClientStatistics {
    pub fn compute_p99_latency(&self) -> Duration {
        let mut latencies = self.latencies.clone();
        *latencies.select_nth_unstable(self.latencies.len() * 99 / 100).1
    }
}

pub enum ClientEvent {
    CreateTrades,
    Resend { request_id: u64 },
}

struct Submission {
    batch: Arc<Batch>,
    producer: ProducerIndex,
}

pub struct Clients {
    pub load: Load,
    pub statistics: ClientStatistics,
    /// The cash balances once every created trade has settled.
    pub expected_balances: BTreeMap<Name, Amount>,
    /// The creation times of the unsettled trades.
    unsettled: HashMap<TradeId, Duration>,
    /// The latest request of each batch that may need to be resent.
    submissions: HashMap<u64, Submission>,
    request_count: u64,
}

impl Clients {
    pub fn new(load: Load) -> Self {
        Self {
            load,
            statistics: ClientStatistics::default(),
            expected_balances: BTreeMap::new(),
            unsettled: HashMap::default(),
            submissions: HashMap::default(),
            request_count: 0,
        }
    }

    pub fn count_unsettled_trades(&self) -> usize {
        self.unsettled.len()
    }

    pub fn record_settlements(&mut self, now: Duration, settled: &[TradeId]) {
        let creation_times = settled.iter().filter_map(|trade_id| self.unsettled.remove(trade_id));
        self.statistics.latencies.extend(creation_times.map(|created_at| now - created_at));
    }
}

fn choose_parties(random: &mut Random) -> (u16, u16) {
    let buyer = random.random_range(0..PARTICIPANT_COUNT);
    (buyer, (buyer + random.random_range(1..PARTICIPANT_COUNT)) % PARTICIPANT_COUNT)
}

impl Cluster {
    pub fn set_load(&mut self, load: Load) {
        self.clients.load = load;
    }

    pub(crate) fn handle_client_event(&mut self, event: ClientEvent) {
        match event {
            ClientEvent::CreateTrades => {
                if self.clients.load.trade_count > 0 {
                    self.submit_new_trades();
                }
                self.schedule_client(self.clients.load.interval, ClientEvent::CreateTrades);
            }
            ClientEvent::Resend { request_id } => {
                if let Some(submission) = self.clients.submissions.remove(&request_id) {
                    self.resend_batch(submission);
                }
            }
        }
    }

    pub(crate) fn handle_answer(&mut self, request_id: u64, result: Result<(), SubmissionError>) {
        let statistics = &mut self.clients.statistics;
        match result {
            Ok(()) => return statistics.accepted_count += 1,
            Err(SubmissionError::Stalled { .. }) => statistics.stall_refusal_count += 1,
            Err(SubmissionError::Overloaded { signer, .. }) => {
                *statistics.overload_counts.entry(signer).or_default() += 1;
            }
            Err(_) => {}
        }
        self.schedule_client(REFUSAL_BACKOFF, ClientEvent::Resend { request_id });
    }

    /// Creates trades between two parties, which either the parties or their agent confirm.
    fn submit_new_trades(&mut self) {
        let (buyer, seller) = choose_parties(&mut self.random);
        let mut trades = Vec::new();
        for _ in 0..self.clients.load.trade_count {
            let (now, clients) = (self.queue.now(), &mut self.clients);
            clients.statistics.trade_count += 1;
            let trade_id = format!("trade-{}", clients.statistics.trade_count);
            let mut trade = self.fixture.create_trade(&trade_id, buyer, seller);
            // A snapshot has one hash chain per delivery.
            trade.delivery_start.0 += (clients.statistics.trade_count % 12) as u32;
            trade.price_per_mwh = Price(self.random.random_range(-1_000..10_000));
            for (party, sign) in [(trade.buyer, -1), (trade.seller, 1)] {
                let balance = clients.expected_balances.entry(party).or_insert(Amount(0));
                balance.0 += sign * trade.compute_amount().0;
            }
            clients.unsettled.insert(trade.trade_id.clone(), now);
            trades.push(trade);
        }
        let signers = match self.random.random() {
            true => vec![trades[0].buyer, trades[0].seller],
            false => vec![parse_name("exchange")],
        };
        for signer in signers {
            let batch = self.sign_batch(signer, trades.clone());
            let producer =
                ProducerIndex(self.random.random_range(0..self.config.count_hosts(Role::Producer)));
            self.submit_batch(Submission { batch, producer });
        }
    }

    /// Sends an unsettled batch to the next producer, unchanged or under a new batch id.
    fn resend_batch(&mut self, Submission { mut batch, producer }: Submission) {
        let unsettled = &self.clients.unsettled;
        if !batch.iter_trades().any(|trade| unsettled.contains_key(&trade.to_trade_id())) {
            return;
        }
        if batch.expiry_slot() <= self.get_current_slot() || self.random.random_ratio(1, 8) {
            batch = self.sign_batch(batch.signer(), batch.to_content().trades);
        }
        let producer = ProducerIndex(producer.next().0 % self.config.count_hosts(Role::Producer));
        self.submit_batch(Submission { batch, producer });
    }

    fn sign_batch(&mut self, signer: Name, trades: Vec<Trade>) -> Arc<Batch> {
        let expiry_slot = Slot(self.get_current_slot().0 + BATCH_LIFETIME_SLOTS);
        let content =
            BatchContent { signer, nonce: Nonce(self.random.random()), expiry_slot, trades };
        Arc::new(Batch::sign(&self.fixture.chain, &self.fixture.member_keys[&signer], content))
    }

    fn submit_batch(&mut self, submission: Submission) {
        self.clients.request_count += 1;
        let request_id = self.clients.request_count;
        let hosts = self.find_hosts(submission.producer.into());
        let running_hosts = hosts.clone().filter(|&host| self.hosts[host].process.is_some());
        let host = running_hosts.choose(&mut self.random).unwrap_or(hosts.start);
        let arrival = self.now() + self.sample_delay();
        let event = Event::BatchSubmitted { request_id, batch: submission.batch.clone() };
        self.schedule_input(arrival, host, Input::Event(event));
        self.clients.submissions.insert(request_id, submission);
        self.schedule_client(RESEND_TIMEOUT, ClientEvent::Resend { request_id });
    }

    fn get_current_slot(&self) -> Slot {
        self.chain().get_slot_at(FIXTURE_GENESIS_TIME + self.now())
    }

    fn schedule_client(&mut self, delay: Duration, event: ClientEvent) {
        self.queue.schedule_event(self.now() + delay, Scheduled::Client(event));
    }
}
