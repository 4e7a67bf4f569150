//! A dispatcher whose clock, replies and blocks the test controls.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use hinterland_ledger::{Ledger, TradeStatus};
use hinterland_types::EpochRegistry;
use hinterland_types::testing::*;
use hinterland_types::*;

use crate::clock::Now;
use crate::dispatcher::{Dispatcher, DispatcherOptions, RequestId};
use crate::probe::Probe;
use crate::refusals::CheckedRefusals;
use crate::resolution::Resolution;
use crate::router::Reply;
use crate::submission::{QueuedTrade, UpdateSink};
use crate::testing::{TaggedUpdates, create_ledger, finalize_results};
use crate::tracker::Duplicate;

pub struct SentBatch {
    pub time_ms: u64,
    pub producer: u16,
    pub request_id: RequestId,
    pub batch: Arc<Batch>,
}

/// The client is `utility-000`. There are 7 producers, and slot 1 is final at the start.
pub struct Harness {
    pub fixture: Fixture,
    /// Milliseconds since genesis.
    pub time_ms: u64,
    /// Each producer's immediate reply. With `None` it is silent.
    pub replies: [Option<Reply>; 7],
    /// The rank of the producer of the next blocks.
    pub is_system_time_ahead: bool,
    pub producer_rank: u16,
    /// The `attempt` of the next blocks.
    pub attempt: u32,
    pub sent: Vec<SentBatch>,
    pub resolutions: BTreeMap<u64, Resolution>,
    pub pending_tags: Vec<u64>,
    pub duplicates: Vec<Duplicate<u64>>,
    pub searched_tags: Vec<u64>,
    /// The answer to a read of the open items.
    pub open_trades: Vec<Trade>,
    pub open_item_read_count: usize,
    pub dispatcher: Dispatcher<u64>,
    pub epochs: EpochRegistry,
    /// The acknowledgement times that the dispatcher sees. The clock does not advance by them.
    round_trips: [Duration; 7],
    ledger: Ledger,
    origin: Instant,
}

impl Harness {
    pub fn new() -> Self {
        Self::with_parameters(500, MAX_BATCH_CONFIRMATIONS)
    }

    pub fn with_parameters(block_interval_ms: u64, max_batch_size: usize) -> Self {
        let parameters = Parameters { block_interval_ms, ..Parameters::default() };
        let options = DispatcherOptions { max_batch_size, ..Default::default() };
        Self::with_config(FixtureConfig { parameters, ..Default::default() }, options)
    }

    pub fn with_config(config: FixtureConfig, options: DispatcherOptions) -> Self {
        let mut harness = Self::without_block(config, options);
        harness.finalize_block(1, &[]);
        harness
    }

    pub fn without_block(config: FixtureConfig, options: DispatcherOptions) -> Self {
        let block_interval_ms = config.parameters.block_interval_ms;
        let fixture = Fixture::new(&FixtureConfig { producer_count: 7, ..config });
        let epochs = EpochRegistry::new(fixture.chain.clone());
        let name = get_utility_name(0);
        let key = fixture.member_keys[&name].clone();
        Self {
            time_ms: block_interval_ms,
            replies: [Some(Reply::Accepted); 7],
            is_system_time_ahead: false,
            producer_rank: 0,
            attempt: 0,
            sent: Vec::new(),
            resolutions: BTreeMap::new(),
            pending_tags: Vec::new(),
            duplicates: Vec::new(),
            searched_tags: Vec::new(),
            open_trades: Vec::new(),
            open_item_read_count: 0,
            dispatcher: Dispatcher::new(epochs.clone(), name, key, options, &mut rand::rng()),
            epochs,
            round_trips: Default::default(),
            ledger: create_ledger(&fixture),
            origin: Instant::now(),
            fixture,
        }
    }

    pub fn create_trade(&self, trade_id: &str, price: i64) -> Trade {
        Trade { price_per_mwh: Price(price), ..self.fixture.create_trade(trade_id, 0, 1) }
    }

    /// Returns a batch in which the seller confirms `trade`.
    pub fn sign_as_seller(&self, trade: Trade) -> Arc<Batch> {
        self.fixture.sign_batch(trade.seller, Slot(100), vec![trade])
    }

    pub fn submit_trade(&mut self, trade: Trade, tag: u64) {
        self.submit_with_intent(trade, Intent::Confirm, tag);
    }

    pub fn submit_with_intent(&mut self, trade: Trade, intent: Intent, tag: u64) {
        let called_at = self.read_clock().instant;
        self.dispatcher.insert_trade(QueuedTrade { trade, intent, called_at, recipient: tag });
        self.exchange_requests();
    }

    /// Submits one distinct trade per tag, all at once.
    pub fn submit_trades(&mut self, tags: std::ops::Range<u64>) {
        for tag in tags {
            let trade = self.create_trade(&tag.to_string(), 100);
            let (intent, called_at) = (Intent::Confirm, self.read_clock().instant);
            self.dispatcher.insert_trade(QueuedTrade { trade, intent, called_at, recipient: tag });
        }
        self.exchange_requests();
    }

    /// Records probes of 2 ms for the `near` producers, and of 80 ms for the others.
    pub fn set_near_producers(&mut self, near: &[u16]) {
        for index in 0..7 {
            let round_trip = Duration::from_millis(if near.contains(&index) { 2 } else { 80 });
            let probe = Probe { round_trip, ..Probe::default() };
            self.dispatcher.router.record_probe(ProducerIndex(index), probe);
            self.round_trips[usize::from(index)] = round_trip;
        }
    }

    /// Acknowledges the request at `index` of `sent`, to which the producer was silent so far.
    pub fn acknowledge_request(&mut self, index: usize) {
        let now = self.read_clock();
        self.dispatcher.handle_reply(
            now,
            self.sent[index].request_id,
            Reply::Accepted,
            now.instant,
        );
    }

    /// Advances the clock, and polls the dispatcher only at the deadlines that it names.
    pub fn run_until(&mut self, end_ms: u64) {
        while let Some(deadline) = self.dispatcher.get_deadline(self.read_clock()) {
            let deadline_ms = (deadline - self.origin).as_nanos().div_ceil(1_000_000) as u64;
            if deadline_ms > end_ms {
                break;
            }
            self.time_ms = self.time_ms.max(deadline_ms);
            self.exchange_requests();
        }
        self.time_ms = self.time_ms.max(end_ms);
    }

    /// Finalizes a block of `slot` 10 ms after the slot's start.
    pub fn finalize_block(&mut self, slot: u64, batches: &[Arc<Batch>]) {
        let chain = self.fixture.chain.clone();
        self.run_until(slot * chain.parameters().block_interval_ms + 10);
        let session = self.dispatcher.session.clone();
        let proven = finalize_results(
            &self.fixture,
            &mut self.ledger,
            (Slot(slot), self.producer_rank, self.attempt),
            batches,
            (get_utility_name(0), session.id, true),
        );
        let results = Arc::new(proven.verify(&chain, |id| session.find_batch(id)).unwrap());
        let now = self.read_clock();
        let mut updates = TaggedUpdates::default();
        self.dispatcher.handle_block(now, &results, &mut updates);
        self.answer_reads(&mut updates);
        self.pending_tags.extend(updates.pending_tags);
        for (tag, resolution) in updates.resolutions {
            assert!(self.resolutions.insert(tag, resolution).is_none(), "tag {tag} repeats");
        }
        self.exchange_requests();
    }

    /// Finalizes a block of `others` and then every batch that was sent before `slot`.
    pub fn execute_sent_batches(&mut self, slot: u64, others: &[Arc<Batch>]) {
        self.run_until(slot * self.fixture.chain.parameters().block_interval_ms);
        let own_batches = self.sent.drain(..).map(|sent| sent.batch);
        let batches = Vec::from_iter(others.iter().cloned().chain(own_batches));
        self.finalize_block(slot, &batches);
    }

    /// Lists the time, the producer and the size of each batch that was sent.
    pub fn list_sent(&self) -> Vec<(u64, u16, usize)> {
        self.sent
            .iter()
            .map(|sent| (sent.time_ms, sent.producer, sent.batch.trade_count()))
            .collect()
    }

    pub fn list_outcomes(&self) -> Vec<(u64, Outcome)> {
        self.resolutions.iter().map(|(&tag, resolution)| (tag, resolution.outcome())).collect()
    }

    /// Answers from the ledger, in place of the driver. No trade has a result beyond its retention.
    fn answer_reads(&mut self, updates: &mut TaggedUpdates) {
        let (tracker, view) = (&mut self.dispatcher.tracker, self.ledger.get_view());
        let reads = tracker.take_required_reads();
        self.duplicates.extend(reads.duplicates);
        if reads.needs_open_items {
            self.open_item_read_count += 1;
            tracker.apply_open_items(&self.open_trades, updates);
        }
        let pending_trades = Vec::from_iter(reads.refusals.iter().filter_map(|refusal| {
            match view.find_trade(&refusal.result.trade().to_identity()) {
                TradeStatus::Pending(own) if own.submitter == get_utility_name(0) => {
                    Some(own.trade)
                }
                _ => None,
            }
        }));
        let (chain, height) = (&self.fixture.chain, view.block().height);
        let refusals = CheckedRefusals::new((chain, &[]), reads.refusals, &pending_trades, height);
        tracker.apply_checked_refusals(refusals, updates);
        let checked = tracker.take_required_reads().searches;
        for (queued, resolution) in reads.searches.into_iter().chain(checked) {
            self.searched_tags.push(queued.recipient);
            updates.add_resolution(queued, resolution);
        }
    }

    pub fn read_clock(&self) -> Now {
        let time = Duration::from_millis(FIXTURE_GENESIS_TIME.0 + self.time_ms);
        let instant = self.origin + Duration::from_millis(self.time_ms);
        Now {
            instant,
            estimate: time,
            lower_bound: time,
            is_system_time_ahead: self.is_system_time_ahead,
        }
    }

    fn exchange_requests(&mut self) {
        let now = self.read_clock();
        let mut requests = Vec::new();
        self.dispatcher.poll_requests(now, |request| requests.push(request));
        for request in &requests {
            let batch: Arc<Batch> = Arc::new(borsh::from_slice(&request.body).unwrap());
            batch.verify(&self.fixture.chain, self.fixture.chain.genesis_directory()).unwrap();
            self.sent.push(SentBatch {
                time_ms: self.time_ms,
                producer: request.producer.0,
                request_id: request.id,
                batch,
            });
            if let Some(&Some(reply)) = self.replies.get(usize::from(request.producer.0)) {
                let received_at = now.instant + self.round_trips[usize::from(request.producer.0)];
                self.dispatcher.handle_reply(now, request.id, reply, received_at);
            }
        }
        if !requests.is_empty() {
            self.exchange_requests();
        }
    }
}
