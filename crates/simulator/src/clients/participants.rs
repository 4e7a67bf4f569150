//! A model of a client that a member writes from the API's description, one per signer. It flushes
//! steadily to a near producer, spreads a backlog over all producers, backs off after a refusal, and resends what stays unexecuted.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use hinterland_types::testing::{FIXTURE_GENESIS_TIME, get_utility_name, parse_name};
use hinterland_types::{
    Batch, MAX_BATCH_CONFIRMATIONS, NodeId, ProducerIndex, Role, SubmissionError,
};
use rand::seq::IndexedRandom;

use super::ClientEvent;
use crate::Cluster;

const BATCH_LIFETIME_MS: u64 = 30_000;
const FLUSH_PERIOD: Duration = Duration::from_millis(100);
/// How long before a slot a client flushes to its primary, if that is near.
const LAST_FLUSH_MARGIN: Duration = Duration::from_millis(10);
const MIN_BACKOFF: Duration = Duration::from_millis(50);
const MAX_BACKOFF: Duration = Duration::from_secs(1);
/// How long a request may stay unanswered once it has been sent.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(1);
/// How long an accepted batch may stay unexecuted. In a congestion it is twice as long after a resend.
const RESEND_TIMEOUT: Duration = Duration::from_secs(2);
/// How long a batch prefers other producers to one that has refused it for overload.
const REFUSAL_AVOIDANCE_TIME: Duration = Duration::from_secs(4);
/// How long a producer is not used after a failed connection.
const AVOIDANCE_TIME: Duration = Duration::from_secs(2);

#[derive(Debug, Clone)]
pub struct ClientProfile {
    /// By default, participant i is in region i modulo `region_count`.
    pub region: Option<u16>,
    /// The only producers that the client knows. By default it knows all.
    pub producers: Option<Vec<ProducerIndex>>,
    /// The client core ignores this and `max_request_count`.
    pub max_batch_size: usize,
    /// The limit on unanswered requests.
    pub max_request_count: usize,
}

impl Default for ClientProfile {
    fn default() -> Self {
        // 900 trades with the longest `trade_id` are within `MAX_BATCH_BYTES`.
        Self { region: None, producers: None, max_batch_size: 900, max_request_count: 8 }
    }
}

struct SignedTrades {
    batch: Arc<Batch>,
    trade_indexes: Vec<usize>,
    /// The producers that have failed to get them executed. Each is tried again last.
    failed_producers: Vec<ProducerIndex>,
    /// Until when it avoids each producer that has refused it for overload.
    avoided_until: BTreeMap<ProducerIndex, Duration>,
}

impl SignedTrades {
    fn record_failure(&mut self, producer: ProducerIndex) {
        self.failed_producers.retain(|&failed| failed != producer);
        self.failed_producers.push(producer);
    }
}

pub(super) struct Request {
    participant: u16,
    producer: ProducerIndex,
    pub is_remote: bool,
    trades: SignedTrades,
    /// When the batch is sent again, once the producer has accepted it.
    resend_at: Option<Duration>,
}

#[derive(Default)]
struct Connection {
    busy_until: Duration,
    avoided_until: Duration,
    /// The producer counts as congested for `RESEND_TIMEOUT` after a refusal for overload.
    congested_until: Duration,
}

#[derive(Default)]
pub(super) struct Participant {
    profile: ClientProfile,
    /// The indexes of the trades that are in no batch yet.
    backlog: VecDeque<usize>,
    /// The batches to send again, oldest first and before any new one.
    retries: VecDeque<SignedTrades>,
    connections: BTreeMap<ProducerIndex, Connection>,
    request_count: usize,
    backoff: Duration,
    backoff_until: Duration,
    /// The offset of its flushes within `FLUSH_PERIOD`.
    phase: Duration,
    has_flush_timer: bool,
}

impl Participant {
    fn insert_retry(&mut self, trades: SignedTrades) {
        let is_older = |other: &SignedTrades| other.trade_indexes < trades.trade_indexes;
        self.retries.insert(self.retries.partition_point(is_older), trades);
    }

    fn has_backlog(&self) -> bool {
        !self.retries.is_empty() || self.backlog.len() >= self.profile.max_batch_size
    }
}

impl Cluster {
    pub fn set_client_profile(&mut self, participant: u16, profile: ClientProfile) {
        self.get_participant(participant).profile = profile;
    }

    /// Returns the index that stands for the agent `exchange` among the utilities' indexes.
    pub fn get_agent_index(&self) -> u16 {
        self.config.participant_count
    }

    fn get_participant(&mut self, index: u16) -> &mut Participant {
        if !self.clients.participants.contains_key(&index) {
            let phase = self.sample_duration(Duration::ZERO, FLUSH_PERIOD);
            self.clients.participants.insert(index, Participant { phase, ..Default::default() });
        }
        self.clients.participants.get_mut(&index).expect("the participant has been inserted")
    }

    pub(super) fn append_to_backlog(&mut self, participant: u16, trade_index: usize) {
        self.get_participant(participant).backlog.push_back(trade_index);
        self.arm_flush_timer(participant);
    }

    fn get_time_to_next_slot(&self) -> Duration {
        let slot_start = self.chain().get_slot_start(self.get_current_slot().next());
        slot_start.duration_since(FIXTURE_GENESIS_TIME) - self.now()
    }

    fn arm_flush_timer(&mut self, participant: u16) {
        if std::mem::replace(&mut self.get_participant(participant).has_flush_timer, true) {
            return;
        }
        let elapsed = (self.now() + self.get_participant(participant).phase).as_nanos();
        let delay = FLUSH_PERIOD - Duration::from_nanos_u128(elapsed % FLUSH_PERIOD.as_nanos());
        let last_delay = self.get_time_to_next_slot().saturating_sub(LAST_FLUSH_MARGIN);
        let delay = if last_delay.is_zero() { delay } else { delay.min(last_delay) };
        self.schedule_client(delay, ClientEvent::Flush { participant });
    }

    pub(super) fn handle_flush_timer(&mut self, participant: u16) {
        self.get_participant(participant).has_flush_timer = false;
        self.flush_backlog(participant, true);
    }

    /// Sends the retries and the full batches, and with `includes_partial` the rest.
    fn flush_backlog(&mut self, participant: u16, includes_partial: bool) {
        let now = self.now();
        let is_spread = self.get_participant(participant).has_backlog();
        while let client = self.get_participant(participant)
            && now >= client.backoff_until
            && client.request_count < client.profile.max_request_count
            && (client.has_backlog() || (includes_partial && !client.backlog.is_empty()))
        {
            if let Some(trades) = self.take_batch(participant) {
                let producer = self.select_producer(participant, &trades, is_spread);
                self.send_batch(participant, producer, trades);
            }
        }
        let client = self.get_participant(participant);
        if !client.backlog.is_empty() || !client.retries.is_empty() {
            self.arm_flush_timer(participant);
        }
    }

    /// Returns `None` if the next retry has been executed meanwhile.
    fn take_batch(&mut self, participant: u16) -> Option<SignedTrades> {
        let slot = self.get_current_slot();
        let is_agent = participant == self.get_agent_index();
        let client = self.get_participant(participant);
        let (trade_indexes, failed_producers) = match client.retries.pop_front() {
            None => {
                let count = client.backlog.len().min(client.profile.max_batch_size);
                (client.backlog.drain(..count).collect(), Vec::new())
            }
            Some(retry) if !self.clients.unexecuted_batches.contains(&retry.batch.id()) => {
                return None;
            }
            Some(retry) if retry.batch.expiry_slot() > slot => return Some(retry),
            Some(retry) => (retry.trade_indexes, retry.failed_producers),
        };
        let signer = if is_agent { parse_name("exchange") } else { get_utility_name(participant) };
        let batch = self.sign_trades(signer, &trade_indexes, BATCH_LIFETIME_MS);
        self.clients.unexecuted_batches.insert(batch.id());
        Some(SignedTrades {
            batch,
            trade_indexes,
            failed_producers,
            avoided_until: BTreeMap::new(),
        })
    }

    fn find_profile(&self, participant: u16) -> Option<&ClientProfile> {
        self.clients.participants.get(&participant).map(|client| &client.profile)
    }

    pub(super) fn knows_producer(&self, participant: u16, producer: ProducerIndex) -> bool {
        let producers =
            self.find_profile(participant).and_then(|profile| profile.producers.as_ref());
        producers.is_none_or(|producers| producers.contains(&producer))
    }

    pub(super) fn is_remote_producer(&self, participant: u16, producer: ProducerIndex) -> bool {
        let region = self.find_profile(participant).and_then(|profile| profile.region);
        region.unwrap_or(participant % self.config.region_count)
            != self.config.get_region(producer.into())
    }

    fn select_producer(
        &mut self,
        participant: u16,
        trades: &SignedTrades,
        is_spread: bool,
    ) -> ProducerIndex {
        let now = self.now();
        let client = &self.clients.participants[&participant];
        let chain = self.get_current_epoch();
        let list_all =
            || chain.iter_node_ids(Role::Producer).filter_map(NodeId::as_producer).collect();
        let mut producers = client.profile.producers.clone().unwrap_or_else(list_all);
        let is_last_flush = self.get_time_to_next_slot() <= LAST_FLUSH_MARGIN;
        let primary = chain.get_producer(self.get_current_slot().next(), 0);
        let get_cost = |producer: &ProducerIndex| {
            let connection = client.connections.get(producer);
            (
                trades.avoided_until.get(producer).filter(|&&until| now < until),
                trades.failed_producers.iter().position(|failed| failed == producer),
                connection.is_some_and(|connection| now < connection.avoided_until),
                connection.map_or(now, |connection| connection.busy_until.max(now)),
                !is_spread && self.is_remote_producer(participant, *producer),
                !is_spread && is_last_flush && *producer != primary,
            )
        };
        let least_cost = producers.iter().map(get_cost).min();
        producers.retain(|producer| Some(get_cost(producer)) == least_cost);
        *producers.choose(&mut self.random).expect("a client knows a producer")
    }

    fn send_batch(&mut self, participant: u16, producer: ProducerIndex, trades: SignedTrades) {
        let now = self.now();
        let length = trades.batch.encoded_length();
        let is_remote = self.is_remote_producer(participant, producer);
        let pacing_time = self.get_pacing_time(is_remote, length);
        let delay = self.sample_distance(is_remote) + self.sample_retransmission(is_remote, length);
        let client = self.get_participant(participant);
        client.request_count += 1;
        let busy_until = &mut client.connections.entry(producer).or_default().busy_until;
        *busy_until = now.max(*busy_until) + pacing_time;
        let delay = *busy_until - now + delay;
        let request_id = self.send_request(producer, trades.batch.clone(), |_| delay);
        let request = Request { participant, producer, is_remote, trades, resend_at: None };
        self.clients.requests.insert(request_id, request);
        // A host without a process refuses the connection.
        let timeout = if self.is_running(producer.into()) { REQUEST_TIMEOUT } else { delay };
        self.schedule_client(delay + timeout, ClientEvent::Timeout { request_id });
    }

    fn may_last_block_be_full(&self) -> bool {
        let base_block_size = self.chain().parameters().base_block_size as usize;
        self.final_blocks().last().is_some_and(|last| {
            last.block.header().confirmation_count as usize + MAX_BATCH_CONFIRMATIONS
                > base_block_size
        })
    }

    pub(super) fn receive_answer(&mut self, request_id: u64, result: Result<(), SubmissionError>) {
        let Some(mut request) = self.clients.requests.remove(&request_id) else { return };
        let now = self.now();
        let participant = request.participant;
        let may_be_full = self.may_last_block_be_full();
        let client = self.get_participant(participant);
        client.request_count -= 1;
        let connection = client.connections.entry(request.producer).or_default();
        let is_overloaded = matches!(result, Err(SubmissionError::Overloaded { .. }));
        if is_overloaded {
            connection.congested_until = now + RESEND_TIMEOUT;
        }
        if result.is_ok() {
            client.backoff = Duration::ZERO;
            let is_congested = may_be_full || now < connection.congested_until;
            let SignedTrades { failed_producers, avoided_until, .. } = &request.trades;
            let is_doubled =
                is_congested && !(failed_producers.is_empty() && avoided_until.is_empty());
            let timeout = RESEND_TIMEOUT * (1 << u32::from(is_doubled));
            request.resend_at = Some(now + timeout);
            self.clients.requests.insert(request_id, request);
            self.schedule_client(timeout, ClientEvent::Timeout { request_id });
        } else {
            if is_overloaded {
                request.trades.avoided_until.insert(request.producer, now + REFUSAL_AVOIDANCE_TIME);
            } else {
                request.trades.record_failure(request.producer);
            }
            client.insert_retry(request.trades);
            if now >= client.backoff_until {
                client.backoff = (client.backoff * 2).clamp(MIN_BACKOFF, MAX_BACKOFF);
                let backoff = client.backoff;
                let delay = self.sample_duration(backoff / 2, backoff);
                self.get_participant(participant).backoff_until = now + delay;
            }
        }
        self.flush_backlog(participant, false);
    }

    pub(super) fn handle_request_timeout(&mut self, request_id: u64) {
        let now = self.now();
        let requests = &mut self.clients.requests;
        if requests.get(&request_id).is_none_or(|request| request.resend_at > Some(now)) {
            return;
        }
        let Request { participant, producer, mut trades, resend_at, .. } =
            requests.remove(&request_id).expect("the request exists");
        let is_unexecuted = self.clients.unexecuted_batches.contains(&trades.batch.id());
        self.clients.statistics.resend_count += usize::from(is_unexecuted);
        let client = self.get_participant(participant);
        if resend_at.is_none() {
            client.request_count -= 1;
            client.connections.entry(producer).or_default().avoided_until = now + AVOIDANCE_TIME;
        }
        trades.record_failure(producer);
        if is_unexecuted {
            client.insert_retry(trades);
        }
        self.flush_backlog(participant, false);
    }
}
