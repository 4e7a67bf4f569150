//! The trades that clients create, and what becomes of them. `load` submits a [`Load`] without regard
//! to distance or congestion, and the clients of a [`Market`] are those of `participants` or of `core`.

mod core;
mod load;
mod market;
mod participants;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use foldhash::HashSet;
use hinterland_consensus::Event;
use hinterland_types::testing::{FIXTURE_GENESIS_TIME, Fixture};
use hinterland_types::{
    Amount, Batch, BatchContent, BatchId, Block, Name, NodeId, Nonce, Price, ProducerIndex,
    SessionId, Slot, SubmissionError, Trade, TradeId,
};
use rand::RngExt;
use rand::seq::IteratorRandom;

use self::core::{CoreClients, CoreEvent};
pub use self::market::Market;
use self::market::MarketState;
pub use self::participants::ClientProfile;
use self::participants::{Participant, Request};
use crate::Load;
use crate::cluster::{Cluster, Scheduled};
use crate::host::Input;

#[derive(Debug, Clone, Default)]
pub struct ClientStatistics {
    pub trade_count: usize,
    pub accepted_count: usize,
    /// The refusals because of overload, by signer.
    pub overload_counts: BTreeMap<Name, usize>,
    pub stall_refusal_count: usize,
    /// The batches of a [`Market`] that were sent again after a failed connection or a timeout.
    pub resend_count: usize,
    /// The trades that were passed to a client core, and those that it has reported as settled.
    pub submission_count: usize,
    pub settled_submission_count: usize,
    /// For each settled trade, the time from its creation until its block was first published.
    pub latencies: Vec<Duration>,
}

impl ClientStatistics {
    pub fn compute_p99_latency(&self) -> Duration {
        compute_p99(self.latencies.clone())
    }
}

fn compute_p99(mut latencies: Vec<Duration>) -> Duration {
    let index = latencies.len() * 99 / 100;
    *latencies.select_nth_unstable(index).1
}

/// A trade that the clients have created. Its `trade_id` contains its number, counted from 1.
#[derive(Debug, Clone, Copy)]
pub struct TradeRecord {
    /// The indexes of the two utilities.
    pub buyer: u16,
    pub seller: u16,
    pub created_at: Duration,
    /// When its block was first published.
    pub settled_at: Option<Duration>,
    price: Price,
    /// The least length of its `trade_id`.
    id_length: usize,
}

impl TradeRecord {
    fn to_trade(self, fixture: &Fixture, index: usize) -> Trade {
        let mut trade_id = format!("trade-{}", index + 1);
        trade_id.extend(std::iter::repeat_n('.', self.id_length.saturating_sub(trade_id.len())));
        let mut trade = fixture.create_trade(&trade_id, self.buyer, self.seller);
        // A snapshot has one hash chain per delivery.
        trade.delivery_start.0 += ((index + 1) % 12) as u32;
        trade.price_per_mwh = self.price;
        trade
    }
}

/// Returns `None` for a trade that a test has created itself.
fn parse_trade_index(trade_id: &TradeId) -> Option<usize> {
    let number = trade_id.as_str().strip_prefix("trade-")?.trim_end_matches('.');
    number.parse::<usize>().ok()?.checked_sub(1)
}

pub enum ClientEvent {
    CreateTrades,
    Resend { request_id: u64 },
    CreateMarketTrades { market_index: usize },
    Flush { participant: u16 },
    Answer { request_id: u64, result: Result<(), SubmissionError> },
    Timeout { request_id: u64 },
    Core(CoreEvent),
}

pub struct Clients {
    pub load: Load,
    pub statistics: ClientStatistics,
    trades: Vec<TradeRecord>,
    request_count: u64,
    nonce_counts: BTreeMap<Name, u16>,
    /// The latest request of each batch of the `load` that may need to be resent.
    submissions: foldhash::HashMap<u64, load::Submission>,
    markets: Vec<MarketState>,
    participants: BTreeMap<u16, Participant>,
    /// The latest request of each of the participants' batches that may need to be resent.
    requests: foldhash::HashMap<u64, Request>,
    /// The participants' batches that no final block has executed.
    unexecuted_batches: HashSet<BatchId>,
    core: CoreClients,
}

impl Clients {
    pub fn new(load: Load) -> Self {
        Self {
            load,
            statistics: ClientStatistics::default(),
            trades: Vec::new(),
            request_count: 0,
            nonce_counts: BTreeMap::new(),
            submissions: Default::default(),
            markets: Vec::new(),
            participants: BTreeMap::new(),
            requests: Default::default(),
            unexecuted_batches: HashSet::default(),
            core: CoreClients::default(),
        }
    }

    pub fn count_unsettled_trades(&self) -> usize {
        self.statistics.trade_count - self.statistics.latencies.len()
    }

    pub fn record_final_block(&mut self, now: Duration, block: &Block, settled: &[TradeId]) {
        for batch in block.batches() {
            self.unexecuted_batches.remove(&batch.id());
        }
        for index in settled.iter().filter_map(parse_trade_index) {
            self.trades[index].settled_at = Some(now);
            self.statistics.latencies.push(now - self.trades[index].created_at);
        }
    }

    /// Returns the cash balances once every created trade has settled.
    pub fn compute_expected_balances(&self, fixture: &Fixture) -> BTreeMap<Name, Amount> {
        let mut balances = BTreeMap::new();
        for (index, record) in self.trades.iter().enumerate() {
            let trade = record.to_trade(fixture, index);
            for (party, sign) in [(trade.buyer, -1), (trade.seller, 1)] {
                balances.entry(party).or_insert(Amount(0)).0 += sign * trade.compute_amount().0;
            }
        }
        balances
    }
}

impl Cluster {
    pub fn client_statistics(&self) -> &ClientStatistics {
        &self.clients.statistics
    }

    pub fn trade_records(&self) -> &[TradeRecord] {
        &self.clients.trades
    }

    /// Returns the 99th percentile of the latencies of the trades that `is_included`. An unsettled
    /// one counts with its age.
    pub fn compute_p99_latency(&self, is_included: impl Fn(&TradeRecord) -> bool) -> Duration {
        let trades = self.clients.trades.iter().filter(|trade| is_included(trade));
        compute_p99(trades.map(|t| t.settled_at.unwrap_or(self.now()) - t.created_at).collect())
    }

    /// Creates no further trades. The clients still submit the existing ones.
    pub fn stop_load(&mut self) {
        self.clients.load.trade_count = 0;
        self.stop_markets();
    }

    /// Offers `batch` to `producer` once, whatever the answer.
    pub fn submit_batch(&mut self, producer: ProducerIndex, batch: Arc<Batch>) {
        self.send_request(producer, batch, Self::sample_delay);
    }

    pub fn get_current_slot(&self) -> Slot {
        self.chain().get_slot_at(FIXTURE_GENESIS_TIME + self.now())
    }

    pub(crate) fn handle_client_event(&mut self, event: ClientEvent) {
        match event {
            ClientEvent::CreateTrades => self.submit_new_trades(),
            ClientEvent::Resend { request_id } => self.resend_submission(request_id),
            ClientEvent::CreateMarketTrades { market_index } => {
                self.create_market_trades(market_index);
            }
            ClientEvent::Flush { participant } => self.handle_flush_timer(participant),
            ClientEvent::Answer { request_id, result } => self.receive_answer(request_id, result),
            ClientEvent::Timeout { request_id } => self.handle_request_timeout(request_id),
            ClientEvent::Core(event) => self.handle_core_event(event),
        }
    }

    pub(crate) fn handle_answer(&mut self, request_id: u64, result: Result<(), SubmissionError>) {
        let statistics = &mut self.clients.statistics;
        match result {
            Ok(()) => statistics.accepted_count += 1,
            Err(SubmissionError::Stalled { .. }) => statistics.stall_refusal_count += 1,
            Err(SubmissionError::Overloaded { signer, .. }) => {
                *statistics.overload_counts.entry(signer).or_default() += 1;
            }
            Err(_) => {}
        }
        if self.forward_answer(request_id, &result) {
            return;
        }
        if let Some(&Request { is_remote, .. }) = self.clients.requests.get(&request_id) {
            let delay = self.sample_distance(is_remote);
            self.schedule_client(delay, ClientEvent::Answer { request_id, result });
        } else if result.is_err() {
            self.schedule_client(load::REFUSAL_BACKOFF, ClientEvent::Resend { request_id });
        }
    }

    /// Returns the index of a new trade at a random price.
    fn create_trade(&mut self, (buyer, seller): (u16, u16), id_length: usize) -> usize {
        let created_at = self.now();
        let price = Price(self.random.random_range(-1_000..10_000));
        let record = TradeRecord { buyer, seller, created_at, settled_at: None, price, id_length };
        self.clients.trades.push(record);
        self.clients.statistics.trade_count += 1;
        self.clients.trades.len() - 1
    }

    fn sign_trades(
        &mut self,
        signer: Name,
        trade_indexes: &[usize],
        lifetime_ms: u64,
    ) -> Arc<Batch> {
        let to_trade = |&index: &usize| self.clients.trades[index].to_trade(self.fixture, index);
        let trades = trade_indexes.iter().map(to_trade).collect();
        let lifetime_slots = lifetime_ms / u64::from(self.config.block_interval_ms);
        let expiry_slot = Slot(self.get_current_slot().0 + lifetime_slots);
        let mut nonce = Nonce(self.random.random());
        if self.config.numbers_batches {
            let nonce_count = self.clients.nonce_counts.entry(signer).or_default();
            *nonce_count = nonce_count.wrapping_add(1);
            nonce = nonce.with_sequence_number(SessionId([1; 8]), *nonce_count);
        }
        let content = BatchContent { signer, nonce, expiry_slot, trades };
        Arc::new(Batch::sign(&self.fixture.chain, &self.fixture.member_keys[&signer], content))
    }

    /// Sends `batch` to a running host of `producer`, if there is one, and returns the request's id.
    fn send_request(
        &mut self,
        producer: ProducerIndex,
        batch: Arc<Batch>,
        sample_delay: impl FnOnce(&mut Self) -> Duration,
    ) -> u64 {
        self.clients.request_count += 1;
        let request_id = self.clients.request_count;
        let hosts = self.find_hosts(producer.into());
        let running_hosts = hosts.clone().filter(|&host| self.hosts[host].process.is_some());
        let host = running_hosts.choose(&mut self.random).unwrap_or(hosts.start);
        let arrival = self.now() + sample_delay(self);
        self.schedule_input(
            arrival,
            host,
            Input::Event(Event::BatchSubmitted { request_id, batch }),
        );
        request_id
    }

    fn is_running(&self, node: NodeId) -> bool {
        self.find_hosts(node).any(|host| self.hosts[host].process.is_some())
    }

    fn schedule_client(&mut self, delay: Duration, event: ClientEvent) {
        self.queue.schedule_event(self.now() + delay, Scheduled::Client(event));
    }
}
