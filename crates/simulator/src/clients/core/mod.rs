//! Drives the product's client core in virtual time, one client per signer.

mod feed;
mod requests;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use foldhash::{HashMap, HashSet};
use hinterland_client_core::clock::{ChainClock, Now};
use hinterland_client_core::dispatcher::{Dispatcher, DispatcherOptions, RequestId};
use hinterland_client_core::router::Reply;
use hinterland_client_core::submission::QueuedTrade;
use hinterland_types::testing::{FIXTURE_GENESIS_TIME, get_utility_name, parse_name};
use hinterland_types::{BatchId, EpochRegistry, Intent, Name};

use self::feed::{Feed, FeedBlock};
use self::requests::OpenRequest;
use super::ClientEvent;
use crate::Cluster;

/// That of the library's timers.
const TIMER_RESOLUTION: Duration = Duration::from_millis(1);

pub enum CoreEvent {
    Poll { participant: u16 },
    Reply { request_id: u64, reply: Reply },
    Unreachable { participant: u16, id: RequestId },
    Block { participant: u16, block: Arc<FeedBlock> },
}

#[derive(Default)]
pub(super) struct CoreClients {
    participants: BTreeMap<u16, CoreClient>,
    requests: HashMap<u64, OpenRequest>,
    feed: Feed,
}

struct CoreClient {
    name: Name,
    /// The recipient of a submission is the index of its trade.
    dispatcher: Dispatcher<u64>,
    epochs: EpochRegistry,
    clock: ChainClock,
    /// When the last block that has been sent to the client arrives.
    feed_arrival: Duration,
    /// The batches that have been sent and not executed, except those last refused for overload.
    sent_batches: HashSet<BatchId>,
    /// The instant of genesis. Only differences between instants have an effect.
    origin: Instant,
    /// The time of the one [`CoreEvent::Poll`] that is not obsolete.
    poll_at: Option<Duration>,
    /// The number of further trades after which the dispatcher must be polled.
    wake_threshold: usize,
}

impl CoreClient {
    fn read_clock(&self, now: Duration) -> Now {
        self.clock.read_at(self.origin + now, Duration::from_millis(FIXTURE_GENESIS_TIME.0) + now)
    }
}

impl Cluster {
    pub(super) fn handle_core_event(&mut self, event: CoreEvent) {
        match event {
            CoreEvent::Poll { participant } => self.handle_poll_timer(participant),
            CoreEvent::Reply { request_id, reply } => self.receive_reply(request_id, reply),
            CoreEvent::Unreachable { participant, id } => {
                self.deliver_reply(participant, id, Reply::Failed)
            }
            CoreEvent::Block { participant, block } => self.receive_block(participant, &block),
        }
    }

    fn schedule_core_event(&mut self, delay: Duration, event: CoreEvent) {
        self.schedule_client(delay, ClientEvent::Core(event));
    }

    fn get_core_client(&mut self, index: u16) -> &mut CoreClient {
        self.clients.core.participants.get_mut(&index).expect("the client has started")
    }

    /// Starts a client that has already probed the producers and read the latest block.
    fn start_participant(&mut self, index: u16) {
        let is_agent = index == self.get_agent_index();
        let name = if is_agent { parse_name("exchange") } else { get_utility_name(index) };
        let key = self.fixture.member_keys[&name].clone();
        let options = DispatcherOptions::default();
        let epochs = EpochRegistry::new(self.checker.chain.clone());
        let dispatcher = Dispatcher::new(epochs.clone(), name, key, options, &mut self.random);
        let producers = dispatcher.router.list_producers();
        let participant = CoreClient {
            name,
            dispatcher,
            epochs,
            clock: ChainClock::new(self.chain().parameters().block_interval()),
            feed_arrival: Duration::ZERO,
            sent_batches: HashSet::default(),
            origin: Instant::now(),
            poll_at: None,
            wake_threshold: 1,
        };
        self.clients.core.participants.insert(index, participant);
        producers.into_iter().for_each(|producer| self.probe_producer(index, producer));
        if let Some(block) = self.clients.core.feed.get_latest() {
            self.receive_block(index, &block);
        }
    }

    pub(super) fn submit_trade(&mut self, index: u16, trade_index: usize) {
        if !self.clients.core.participants.contains_key(&index) {
            self.start_participant(index);
        }
        let trade = self.clients.trades[trade_index].to_trade(self.fixture, trade_index);
        self.clients.statistics.submission_count += 1;
        let time = self.now();
        let client = self.get_core_client(index);
        let (intent, called_at) = (Intent::Confirm, client.read_clock(time).instant);
        let recipient = trade_index as u64;
        client.dispatcher.insert_trade(QueuedTrade { trade, intent, called_at, recipient });
        client.wake_threshold = client.wake_threshold.saturating_sub(1);
        if client.wake_threshold == 0 {
            self.schedule_poll(index, self.now());
        }
    }

    fn handle_poll_timer(&mut self, index: u16) {
        let now = self.now();
        if self.get_core_client(index).poll_at.take_if(|&mut poll_at| poll_at == now).is_some() {
            self.poll_participant(index);
        }
    }

    /// Sends the requests that are due, and sets the timer.
    fn poll_participant(&mut self, index: u16) {
        let time = self.now();
        let client =
            self.clients.core.participants.get_mut(&index).expect("the client has started");
        let now = client.read_clock(time);
        let mut requests = Vec::new();
        client.dispatcher.poll_requests(now, |request| requests.push(request));
        client.wake_threshold = client.dispatcher.get_wake_threshold();
        if let Some(deadline) = client.dispatcher.get_deadline(now) {
            let delay = deadline.saturating_duration_since(now.instant);
            self.schedule_poll(index, time + delay.max(TIMER_RESOLUTION));
        }
        requests.into_iter().for_each(|request| self.send_core_request(index, request));
    }

    fn schedule_poll(&mut self, participant: u16, time: Duration) {
        let poll_at = &mut self.get_core_client(participant).poll_at;
        if poll_at.is_none_or(|earlier| time < earlier) {
            *poll_at = Some(time);
            self.schedule_core_event(time - self.now(), CoreEvent::Poll { participant });
        }
    }
}
