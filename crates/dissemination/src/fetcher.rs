//! Requests what is missing, from the node's own group first.
//!
//! In each pass the other components name the items that they lack, and the fetcher forgets the
//! rest. An item's *origins* are the nodes outside the group that should hold it. The members ask
//! them one after another, so that an item which the whole group lacks crosses to it only a few times.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use hinterland_types::clock::Instant;
use hinterland_types::{Hash, NodeId, Role};
use rand::SeedableRng;
use rand::seq::IndexedRandom;
use rand_chacha::ChaCha8Rng;

use crate::context::Context;
use crate::reordering::ReorderingEstimator;
use crate::{DataMessage, Item, Lag};

/// The wait after the first refusal. It doubles with each of the next five.
const INITIAL_BACKOFF: Duration = Duration::from_millis(10);
/// Beyond this many attempts an item probably does not exist, and the later ones of its stream or
/// block wait for it. Otherwise a producer could make every node poll for chunks that it only names.
const MAX_CONCURRENT_ATTEMPTS: u32 = 6;
/// The most peers that are asked for a payload index at once. A third of them may never answer.
const MAX_FAN_OUT: usize = 8;
/// A pass is followed by a pause of 1 ms per this many items. That is about 100 times their processor
/// time, so a node that lags does not lag further by listing what it lacks.
const ITEMS_PER_PAUSE_MS: u64 = 25;
/// What an answer may wait behind the final blocks that fill the link of a lagging node.
const CATCH_UP_QUEUE_DELAY: Duration = Duration::from_millis(300);

#[derive(Default)]
struct Request {
    /// Whether the current pass has named the item.
    is_named: bool,
    missing_since: Instant,
    attempt_count: u32,
    /// The most distinct origins that a demand has listed.
    origin_count: usize,
    origin_attempt_count: usize,
    was_origin_asked_last: bool,
    /// When this member may first ask an origin.
    turn_at: Instant,
    /// The peers that have yet to answer the latest attempt.
    pending_peers: Vec<NodeId>,
    /// When they are overdue or, if there is none, when the next attempt is due.
    due_at: Instant,
    /// The peers that have announced the item and have not been asked.
    announcers: Vec<NodeId>,
    /// Every peer that has announced it. A faulty one must not get each further attempt.
    past_announcers: Vec<NodeId>,
}

impl Request {
    /// A manifest adds its sender to the origins of a chunk. That node is asked at once if the
    /// stream's producer, which may withhold the chunk, has not supplied it.
    fn update_origins(&mut self, now: Instant, origins: &[NodeId]) {
        let origin_count = origins.chunk_by(NodeId::eq).count();
        if origin_count > self.origin_count && self.origin_attempt_count > 0 {
            self.origin_attempt_count = 0;
            self.was_origin_asked_last = false;
            self.pending_peers.clear();
            self.due_at = now;
        }
        self.origin_count = self.origin_count.max(origin_count);
    }
}

/// How to obtain the items of one stream or block.
pub(crate) struct Demand<'a> {
    pub origins: &'a [NodeId],
    /// How long an item may be missing before the first request.
    pub delay: Duration,
    /// The limit on unanswered requests.
    pub max_pending_count: usize,
}

pub(crate) struct Fetcher {
    requests: BTreeMap<Item, Request>,
    /// When a request is due, or the missing items may have changed.
    deadline: Option<Instant>,
    paused_until: Instant,
    pub reordering: ReorderingEstimator,
    /// The peers that have supplied a new chunk or an answer since they last left a request unanswered.
    responsive_peers: BTreeSet<NodeId>,
    random: ChaCha8Rng,
}

impl Fetcher {
    pub fn new(seed: Hash) -> Self {
        Self {
            requests: BTreeMap::new(),
            deadline: None,
            paused_until: Instant::default(),
            reordering: ReorderingEstimator::default(),
            responsive_peers: BTreeSet::new(),
            random: ChaCha8Rng::from_seed(seed.0),
        }
    }

    pub fn record_response(&mut self, sender: NodeId) {
        self.responsive_peers.insert(sender);
    }

    pub fn is_missing(&self, item: &Item) -> bool {
        self.requests.contains_key(item)
    }

    pub fn was_requested(&self, item: &Item) -> bool {
        self.requests.get(item).is_some_and(|request| request.attempt_count > 0)
    }

    pub fn handle_announcement(&mut self, now: Instant, sender: NodeId, item: Item) {
        let request = self.requests.entry(item);
        let request =
            request.or_insert_with(|| Request { missing_since: now, ..Request::default() });
        if request.past_announcers.contains(&sender) {
            return;
        }
        request.past_announcers.push(sender);
        request.announcers.push(sender);
        if request.pending_peers.is_empty() {
            request.due_at = now;
        }
    }

    /// Notes that `sender` has answered a request for `item`, which may still be missing.
    pub fn handle_answer(&mut self, now: Instant, sender: NodeId, item: &Item) {
        let Some(request) = self.requests.get_mut(item) else { return };
        if request.pending_peers == [sender] {
            let backoff = INITIAL_BACKOFF * (1 << (request.attempt_count - 1).min(5));
            let mut retry_at = now + backoff;
            if now < request.turn_at {
                retry_at = retry_at.min(request.turn_at);
            }
            request.due_at = if request.announcers.is_empty() { retry_at } else { now };
        }
        request.pending_peers.retain(|&peer| peer != sender);
        self.record_response(sender);
    }

    /// Forgets `item`, which has arrived. Returns since when it was missing, and whether a peer has been
    /// asked for it.
    pub fn remove_item(&mut self, item: &Item) -> Option<(Instant, bool)> {
        self.requests.remove(item).map(|request| (request.missing_since, request.attempt_count > 0))
    }

    /// Notes that the missing items may have changed.
    pub fn schedule_pass(&mut self) {
        self.deadline = Some(Instant::default());
    }

    /// Returns when the next pass is due.
    pub fn get_deadline(&self) -> Option<Instant> {
        self.deadline.map(|deadline| deadline.max(self.paused_until))
    }

    pub fn begin_pass(&mut self) {
        self.deadline = None;
    }

    pub fn end_pass(&mut self, now: Instant) {
        self.requests.retain(|_, request| std::mem::take(&mut request.is_named));
        self.paused_until =
            now + Duration::from_millis(self.requests.len() as u64 / ITEMS_PER_PAUSE_MS);
        if self.requests.is_empty() {
            // Frees the root node, which `retain` keeps.
            self.requests.clear();
        }
    }

    /// Requests those of `items` that are due, in order. An earlier demand of the pass has priority.
    pub fn request_items(
        &mut self,
        context: &mut Context,
        demand: Demand,
        items: impl IntoIterator<Item = Item>,
    ) {
        let now = context.now();
        let mut pending_count = 0;
        let mut requests = std::mem::take(&mut self.requests);
        // Catching up supplies a whole block in a third of the bytes of its batches.
        let is_lagging = context.lags.own_lag != Lag::None;
        for item in items.into_iter().filter(|item| !is_lagging || matches!(item, Item::Chunk(_))) {
            let request = requests.entry(item.clone());
            let request =
                request.or_insert_with(|| Request { missing_since: now, ..Request::default() });
            if std::mem::replace(&mut request.is_named, true) {
                continue;
            }
            request.update_origins(now, demand.origins);
            if now >= request.due_at {
                for peer in std::mem::take(&mut request.pending_peers) {
                    self.responsive_peers.remove(&peer);
                }
                request.due_at = request.due_at.max(request.missing_since + demand.delay);
            }
            if now >= request.due_at && pending_count < demand.max_pending_count {
                self.send_request(context, &demand, &item, request);
            }
            pending_count += usize::from(!request.pending_peers.is_empty());
            if request.due_at > now {
                self.deadline =
                    Some(self.deadline.map_or(request.due_at, |at| at.min(request.due_at)));
            }
            if request.attempt_count > MAX_CONCURRENT_ATTEMPTS {
                break;
            }
        }
        self.requests = requests;
    }

    fn send_request(
        &mut self,
        context: &mut Context,
        demand: &Demand,
        item: &Item,
        request: &mut Request,
    ) {
        let now = context.now();
        let network_delay = context.get_network_delay();
        let origins: Vec<_> =
            demand.origins.iter().copied().filter(|&o| context.is_connected(o)).collect();
        let origin = origins.get(request.origin_attempt_count % origins.len().max(1)).copied();
        // Nobody announces batches, so a member that polls in vain must wait for its own turn.
        let turn_interval = network_delay / if matches!(item, Item::Batches(..)) { 8 } else { 4 };
        request.turn_at =
            request.missing_since + demand.delay + turn_interval * get_rank(context, item);
        // What a producer lacks at its slot misses the block.
        let is_turn = context.node.role == Role::Producer
            || (request.attempt_count > 0 && now >= request.turn_at);
        let is_origin_due = is_turn && !request.was_origin_asked_last;
        // A faulty producer may have given the item to other groups only.
        let has_origin_failed =
            request.origin_attempt_count > 1 || (origin.is_none() && request.attempt_count > 1);
        request.announcers.retain(|&announcer| context.is_connected(announcer));
        let mut peers = match (item, request.announcers.pop()) {
            (_, Some(announcer)) => vec![announcer],
            // Consensus may be waiting for the block, and the answer is small.
            (Item::PayloadIndex(_), None) => {
                let count = MAX_FAN_OUT.min(2 << request.attempt_count.min(8));
                let mut peers = self.select_peers(context, count, request.attempt_count > 0);
                peers.extend(origin.filter(|origin| !peers.contains(origin)));
                peers
            }
            _ if is_origin_due && origin.is_some() => Vec::from_iter(origin),
            _ => self.select_peers(context, 1, has_origin_failed),
        };
        if peers.is_empty() {
            peers =
                origin.map_or_else(|| self.select_peers(context, 1, true), |origin| vec![origin]);
        }
        request.was_origin_asked_last = origin.is_some_and(|origin| peers.contains(&origin));
        request.origin_attempt_count += usize::from(request.was_origin_asked_last);
        request.attempt_count = request.attempt_count.saturating_add(1);

        let is_near = |&peer: &NodeId| context.topology.share_group(context.node, peer);
        let (counter, transfer_time) = match item {
            Item::Chunk(_) => (&mut context.counters.chunk_request_count, Duration::ZERO),
            Item::PayloadIndex(_) => {
                (&mut context.counters.payload_index_request_count, Duration::ZERO)
            }
            Item::Batches(..) => (&mut context.counters.batch_request_count, network_delay * 2),
        };
        *counter += 1;
        let round_trip =
            if peers.iter().all(is_near) { network_delay / 2 } else { network_delay * 5 / 2 };
        // An answer bypasses the queue of relayed chunks, and only shares the link with it.
        let queue_delay = match context.lags.own_lag {
            Lag::None => self.reordering.get_repair_delay() / 4,
            Lag::Short | Lag::Long => CATCH_UP_QUEUE_DELAY,
        };
        let factor = 1 + (request.attempt_count / 4).min(3);
        request.due_at = now + (round_trip + transfer_time + queue_delay) * factor;
        request.pending_peers.clone_from(&peers);
        context.send_message(peers, DataMessage::Request(item.clone()));
    }

    /// Returns up to `count` random peers, of the node's own group unless `includes_other_groups`.
    fn select_peers(
        &mut self,
        context: &Context,
        count: usize,
        includes_other_groups: bool,
    ) -> Vec<NodeId> {
        let peers = if includes_other_groups { context.peers() } else { context.group_peers() };
        let is_responsive = |peer: &NodeId| self.responsive_peers.contains(peer);
        let mut candidates = peers.to_vec();
        candidates.retain(|&peer| context.receives_streams(peer));
        // Up to a third may be faulty peers that answer at once and refuse every item.
        if candidates.iter().filter(|peer| is_responsive(peer)).count() > candidates.len() / 3 {
            candidates.retain(is_responsive);
        }
        candidates.sample(&mut self.random, count).copied().collect()
    }
}

/// Returns how many members of the node's group ask an origin for `item` before it does. The order
/// rotates with the item, so that the members fetch different items and then exchange them.
fn get_rank(context: &Context, item: &Item) -> u32 {
    let rotation = match item {
        Item::Chunk(id) => id.index,
        Item::PayloadIndex((height, _)) => height.0,
        Item::Batches(_, indexes) => indexes.first().copied().unwrap_or_default().into(),
    };
    let peers = context.group_peers();
    let offset = peers.partition_point(|&peer| peer < context.node);
    (rotation.wrapping_add(offset as u64) % (peers.len() as u64 + 1)) as u32
}
