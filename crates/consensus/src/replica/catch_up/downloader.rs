//! Decides whom to ask for each missing item, and when. Blocks, repairs and snapshots all use it.
//!
//! An item is requested from one peer at a time, and from the node's own region first. The node asks
//! another region only while no near peer holds the item or is fetching it, so an item that a whole
//! region lacks crosses to it about once.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use hinterland_types::{Hash, Height, NodeId, Role};

use super::region::{Availability, Region, is_near};
use super::transfers::{Transfer, Transfers, estimate_transfer_time};
use super::{SyncItem, SyncProgress, SyncStatus, are_archives};
use crate::context::Context;
use crate::{Instant, SnapshotRequest};

/// After this many refusals, the near peers that have not announced an item probably lack it.
const MAX_NEAR_REFUSALS: usize = 4;
/// The lagging nodes of a region ask another region this far apart, so each hears of the previous one.
const RANK_DELAY: Duration = Duration::from_millis(50);
/// Each near peer that should provide an item delays a remote request by one transfer time, up to
/// this many. That bounds the delay that false statuses can cause.
const MAX_DEFERRAL_COUNT: usize = 3;
/// The transfer time of a whole snapshot, for that purpose.
const SNAPSHOT_TRANSFER_TIME: Duration = Duration::from_secs(60);
/// While a near peer fetches an item, those that have refused it are asked again this often.
const REFUSAL_LIFETIME: Duration = Duration::from_secs(1);
/// The pause once every peer has refused. It doubles with each of the next four rounds.
const INITIAL_BACKOFF: Duration = Duration::from_millis(20);
/// How long the only source of an item may be busy.
const SOLE_SOURCE_TIMEOUT: Duration = Duration::from_secs(30);

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Source {
    Any,
    /// The archives first, because the other peers may have pruned the item.
    Archives,
    Only(NodeId),
}

#[derive(Debug, Clone, Copy)]
pub struct Demand {
    pub item: SyncItem,
    pub source: Source,
    pub expected_bytes: u64,
}

struct Download {
    item: SyncItem,
    missing_since: Instant,
    /// The peers that have refused or timed out in this round.
    refusers: BTreeSet<NodeId>,
    round_start: Instant,
    /// The number of rounds in which every peer has.
    round_count: u32,
    slow_transfer_count: u32,
}

impl Download {
    /// If a remote peer lacks the item too, all but the archives have probably pruned it.
    fn may_be_pruned(&self, context: &Context) -> bool {
        self.refusers.iter().any(|&peer| !is_near(context, peer))
    }
}

enum Selection {
    Peer(NodeId),
    Wait,
    /// Every peer has refused.
    Exhausted,
}

#[derive(Default)]
pub struct Downloader {
    downloads: Vec<Download>,
    transfers: Transfers,
    region: Region,
    published_height: Height,
    /// When a near peer last sent an item.
    near_answer_at: Instant,
    /// The near peers that have supplied their latest item. They are asked however many others have
    /// refused, because few peers share a snapshot.
    near_sources: BTreeSet<NodeId>,
    /// The peers whose answer for a part of the current snapshot was false. They count as refusers.
    false_answers: Vec<(SnapshotRequest, NodeId)>,
    /// Whether the latest most urgent item came from a remote archive, after another remote peer had refused it.
    depends_on_archive: bool,
    /// When the node first needed an item.
    first_demand_at: Option<Instant>,
}

impl Downloader {
    pub fn iter_pending_transfers(&self) -> impl Iterator<Item = &Transfer> {
        self.transfers.iter_pending()
    }

    pub fn depends_on_archive(&self) -> bool {
        self.depends_on_archive
    }

    /// Returns how often every peer has refused `item`.
    pub fn count_failed_rounds(&self, item: SyncItem) -> u32 {
        self.downloads.iter().find(|d| d.item == item).map_or(0, |download| download.round_count)
    }

    /// Returns how often every peer has refused the block at `height`.
    pub fn count_block_refusals(&self, height: Height) -> u32 {
        let item = SyncItem::for_height(height);
        self.downloads.iter().find(|d| d.item.has_same_start(item)).map_or(0, |d| d.round_count)
    }

    pub fn suspect_peer(&mut self, context: &Context, peer: NodeId) {
        self.transfers.suspect_peer(context, peer);
    }

    pub fn record_false_answer(&mut self, request: SnapshotRequest, peer: NodeId) {
        self.false_answers.push((request, peer));
    }

    /// Forgets the false answers that the verified answer to `request` makes obsolete.
    pub fn record_verified_answer(&mut self, request: SnapshotRequest) {
        let is_chunk = matches!(request, SnapshotRequest::Chunk { .. });
        self.false_answers.retain(|&(other, _)| is_chunk && other != request);
    }

    pub fn handle_status(
        &mut self,
        context: &Context,
        peer: NodeId,
        status: Option<Arc<SyncStatus>>,
    ) {
        let Self { downloads, region, published_height, .. } = self;
        let is_held = |region: &Region, item| {
            region.get_availability(peer, item, *published_height) == Availability::Held
        };
        let candidates = downloads.iter_mut().filter(|download| !is_held(region, download.item));
        let candidates: Vec<&mut Download> = candidates.collect();
        region.handle_status(context, peer, status);
        for download in candidates.into_iter().filter(|download| is_held(region, download.item)) {
            download.refusers.remove(&peer);
        }
    }

    pub fn handle_progress(
        &mut self,
        context: &Context,
        peer: NodeId,
        item: SyncItem,
        progress: SyncProgress,
    ) {
        self.transfers.handle_progress(context, peer, item, progress);
    }

    /// Returns the transfer that an answer of `peer` ends, or `None` if it was not requested.
    pub fn admit_answer(
        &mut self,
        context: &Context,
        peer: NodeId,
        item: SyncItem,
    ) -> Option<Transfer> {
        let transfer = self.transfers.finish_transfer(peer, |own| own.has_same_start(item))?;
        if is_near(context, peer) {
            self.near_sources.insert(peer);
            self.near_answer_at = context.now.monotonic;
        }
        if let Some(download) = self.downloads.first().filter(|d| d.item.has_same_start(item)) {
            self.depends_on_archive = peer.role == Role::Archive
                && !is_near(context, peer)
                && (self.depends_on_archive || download.may_be_pruned(context));
        }
        Some(transfer)
    }

    /// Notes that `peer` lacks what it was asked for, if that satisfies `is_match`.
    pub fn handle_refusal(&mut self, peer: NodeId, is_match: impl Fn(SyncItem) -> bool) {
        if let Some(Transfer { item, .. }) = self.transfers.finish_transfer(peer, is_match) {
            self.record_failure(peer, item, false);
        }
    }

    fn record_failure(&mut self, peer: NodeId, item: SyncItem, was_slow: bool) {
        self.near_sources.remove(&peer);
        if let Some(download) = self.downloads.iter_mut().find(|d| d.item.has_same_start(item)) {
            download.refusers.insert(peer);
            download.slow_transfer_count += u32::from(was_slow);
        }
    }

    /// Requests the `demands`, most urgent first, and forgets every other item.
    pub fn request_items(
        &mut self,
        context: &mut Context,
        demands: &[Demand],
        published_height: Height,
        buffered_heights: Vec<Height>,
    ) {
        self.published_height = published_height;
        self.region.remove_expired_statuses(context);
        for failure in self.transfers.expire_transfers(context) {
            self.record_failure(failure.peer, failure.item, failure.was_slow);
        }
        let now = context.now.monotonic;
        let mut previous = std::mem::take(&mut self.downloads);
        for demand in demands {
            self.first_demand_at.get_or_insert(now);
            let index = previous.iter().position(|d| d.item.has_same_start(demand.item));
            let mut download = index.map(|index| previous.swap_remove(index)).unwrap_or(Download {
                item: demand.item,
                missing_since: now,
                refusers: BTreeSet::new(),
                round_start: now,
                round_count: 0,
                slow_transfer_count: 0,
            });
            if !self.transfers.is_active(demand.item) && context.poll_deadline(download.round_start)
            {
                self.request_item(context, demand, &mut download);
            }
            self.downloads.push(download);
        }
        if demands.is_empty() {
            self.transfers.remove_expired_transfers();
            self.depends_on_archive = false;
        }
        let status = (!demands.is_empty() || !buffered_heights.is_empty()).then(|| {
            let remote_items = self.transfers.list_remote_items();
            SyncStatus { published_height, buffered_heights, remote_items }
        });
        self.region.announce_status(context, status);
    }

    fn request_item(&mut self, context: &mut Context, demand: &Demand, download: &mut Download) {
        let false_answers = self.false_answers.iter();
        let false_answers =
            false_answers.filter(|&&(request, _)| SyncItem::Snapshot(request) == demand.item);
        download.refusers.extend(false_answers.map(|&(_, peer)| peer));
        let selection = match demand.source {
            Source::Only(peer) => self.select_sole_source(context, peer, download),
            Source::Any | Source::Archives => self.select_peer(context, demand, download),
        };
        match selection {
            Selection::Peer(peer) => {
                let timeout_factor = 1 << download.slow_transfer_count.min(4);
                self.transfers.start_transfer(
                    context,
                    peer,
                    demand.item,
                    timeout_factor,
                    download.missing_since,
                );
            }
            Selection::Wait => {}
            Selection::Exhausted => {
                let backoff = INITIAL_BACKOFF * (1 << download.round_count.min(4));
                download.refusers.clear();
                download.round_count += 1;
                download.round_start = context.now.monotonic + backoff;
                context.set_timer(download.round_start);
            }
        }
    }

    fn select_sole_source(
        &self,
        context: &mut Context,
        peer: NodeId,
        download: &Download,
    ) -> Selection {
        if download.refusers.contains(&peer)
            || !context.connected_peers.contains(&peer)
            || context.poll_deadline(download.missing_since + SOLE_SOURCE_TIMEOUT)
        {
            return Selection::Exhausted;
        }
        self.select_ready_peer(context, &[peer], |_| ()).map_or(Selection::Wait, Selection::Peer)
    }

    fn select_peer(
        &self,
        context: &mut Context,
        demand: &Demand,
        download: &mut Download,
    ) -> Selection {
        let now = context.now.monotonic;
        let item = demand.item;
        let fetching_count = self.region.count_fetching_peers(item);
        if fetching_count > 0 && context.poll_deadline(download.round_start + REFUSAL_LIFETIME) {
            download.refusers.retain(|&peer| !is_near(context, peer));
            download.round_start = now;
        }
        let near_refusal_count = download.refusers.iter().filter(|&&p| is_near(context, p)).count();
        let is_archive =
            |peer: NodeId| demand.source == Source::Archives && peer.role == Role::Archive;
        let mut providers = Vec::new();
        let mut others = Vec::new();
        for &peer in context.connected_peers.difference(&download.refusers) {
            let is_likely = match self.region.get_availability(peer, item, self.published_height) {
                Availability::Held => true,
                Availability::Unknown => {
                    is_archive(peer)
                        || self.near_sources.contains(&peer)
                        || (is_near(context, peer) && near_refusal_count < MAX_NEAR_REFUSALS)
                }
                Availability::Absent if are_archives(context.node, peer) => false,
                Availability::Absent => continue,
            };
            let is_provider = is_likely && !self.transfers.is_suspected(peer);
            if is_provider { &mut providers } else { &mut others }.push(peer);
        }
        if providers.is_empty() && others.is_empty() {
            return Selection::Exhausted;
        }
        // The links of leaders and producers are on the path of every block.
        let is_coordinator = |peer: NodeId| peer.role.can_lead();
        let get_cost = |peer| (!is_archive(peer), is_coordinator(peer));
        if let Some(peer) = self.select_ready_peer(context, &providers, get_cost) {
            return Selection::Peer(peer);
        }
        if !context.poll_deadline(self.compute_fallback_time(
            context,
            demand,
            download,
            providers.len() + fetching_count,
        )) {
            return Selection::Wait;
        }
        // A node that has just started may learn of its lag before a near peer has connected.
        if !context.connected_peers.iter().any(|&peer| is_near(context, peer))
            && !context
                .poll_deadline(self.first_demand_at.unwrap_or(now) + context.timing.resend_interval)
        {
            return Selection::Wait;
        }
        let topology = context.topology;
        let own_region = context.topology.find_region(context.node);
        let may_be_pruned = download.may_be_pruned(context);
        let get_cost = |peer: NodeId| {
            let is_near = topology.find_region(peer) == own_region;
            let may_have_pruned = may_be_pruned && peer.role != Role::Archive;
            (self.transfers.is_suspected(peer), may_have_pruned, is_near, is_coordinator(peer))
        };
        let peer = self.select_ready_peer(context, &others, get_cost);
        let rank_delay = RANK_DELAY * self.compute_rank(context, item);
        peer.filter(|&peer| {
            is_near(context, peer) || context.poll_deadline(download.missing_since + rank_delay)
        })
        .map_or(Selection::Wait, Selection::Peer)
    }

    /// Returns when the node stops waiting for `peer_count` near peers that should provide the item.
    /// It waits for as long as they send other items.
    fn compute_fallback_time(
        &self,
        context: &Context,
        demand: &Demand,
        download: &Download,
        peer_count: usize,
    ) -> Instant {
        let transfer_time = match demand.item {
            SyncItem::Snapshot(SnapshotRequest::Manifest { .. })
                if self.region.count_fetching_peers(demand.item) > 0 =>
            {
                SNAPSHOT_TRANSFER_TIME
            }
            _ => estimate_transfer_time(context, demand.expected_bytes, false),
        };
        download.missing_since.max(self.near_answer_at)
            + transfer_time * peer_count.min(MAX_DEFERRAL_COUNT) as u32
    }

    /// The order rotates with the item, so that the nodes fetch different items and exchange them.
    fn compute_rank(&self, context: &Context, item: SyncItem) -> u32 {
        match item {
            SyncItem::Blocks { first_height, max_count, .. } => {
                self.region.compute_rank(context.node, first_height.0 / u64::from(max_count))
            }
            SyncItem::Snapshot(SnapshotRequest::Manifest { .. }) => {
                self.region.compute_rank(context.node, 0)
            }
            SyncItem::Snapshot(SnapshotRequest::Chunk { .. }) => 0,
        }
    }

    /// Returns a random one of the cheapest of `peers` that may get a request now.
    fn select_ready_peer<C: Ord>(
        &self,
        context: &mut Context,
        peers: &[NodeId],
        get_cost: impl Fn(NodeId) -> C,
    ) -> Option<NodeId> {
        let sharing_count = self.region.count_lagging_peers() + 1;
        let has_capacity =
            [false, true].map(|is_near| self.transfers.has_capacity(is_near, sharing_count));
        let is_ready = |&peer: &NodeId| {
            has_capacity[usize::from(is_near(context, peer))]
                && self.transfers.is_ready(context, peer)
        };
        let mut peers: Vec<NodeId> = peers.iter().copied().filter(is_ready).collect();
        let min_cost = peers.iter().copied().map(&get_cost).min()?;
        peers.retain(|&peer| get_cost(peer) == min_cost);
        sample_peers(context, peers, 1).pop()
    }
}

/// Returns up to `count` of `peers`. They are drawn from the node's name and clock, so that
/// simulations repeat.
pub fn sample_peers(context: &Context, mut peers: Vec<NodeId>, count: usize) -> Vec<NodeId> {
    let seed = Hash::of_value("peers", &(context.node, context.now.monotonic.0.as_nanos()));
    let draws = seed.0.as_chunks().0.iter().map(|&bytes| usize::from(u16::from_le_bytes(bytes)));
    let count = count.min(peers.len());
    draws.take(count).map(|draw| peers.swap_remove(draw % peers.len())).collect()
}
