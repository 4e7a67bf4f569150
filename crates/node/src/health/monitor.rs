//! The task that exchanges heartbeats and publishes the diagnosis. It shares the protocol's thread,
//! so a node whose protocol hangs sends none.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use hinterland_api::{Api, NodeHandle};
use hinterland_api_types::{Diagnosis, ProblemKind, Unavailability};
use hinterland_network::{Credit, Lane};
use hinterland_types::{Chain, EpochRegistry, Height, NodeId, NodeState, Role, Timestamp};
use tokio::sync::mpsc;
use tokio::time::{Instant, MissedTickBehavior, interval};

use super::clock::{Offset, convert_timestamp, limit_milliseconds};
use super::cluster_health::ClusterHealth;
use super::heartbeat::{Heartbeat, SelfReport};
use super::peers::{Peer, Session};
use super::problems::{Findings, get_stall_timeout};
use super::{SYSTEM_CLOCK, is_observer};
use crate::handle::SharedHandle;
use crate::outbound::MessageSender;
use crate::signing_state::SigningState;

const TICK_INTERVAL: Duration = Duration::from_millis(250);
const TICKS_PER_HEARTBEAT: u32 = 4;
/// Bounds the replies that a peer can cause.
const MIN_REPLY_INTERVAL_MS: i64 = 100;
/// A peer is unresponsive after this plus 10δ without a heartbeat.
const BASE_HEARTBEAT_TIMEOUT_MS: i64 = 2_000;
/// How long peers get to reach a node that has started or was paused, before it reports on them.
const STARTUP_DELAY_MS: i64 = 1_500;
/// After this time without a tick, the node's own pause can make its peers' heartbeats overdue.
const MAX_TICK_GAP_MS: i64 = 1_250;
/// The skew from which an observer follows the validators' median instead of its system clock.
const CORRECTION_TOLERANCE_MS: i64 = 20;
/// The skew that is reported as a problem.
const SKEW_TOLERANCE_MS: i64 = 100;
/// A `ClusterHealth`'s offsets are rounded to this, so that noise does not make it be sent again.
const CLUSTER_HEALTH_RESOLUTION_MS: i64 = 50;
const CERTIFICATE_WARNING_PERIOD: Duration = Duration::from_secs(14 * 24 * 3_600);

pub(crate) enum PeerEvent {
    Connected,
    /// The credit is returned to the peer once the heartbeat is handled.
    Heartbeat(Heartbeat, Credit),
    Disconnected,
}

pub(crate) struct Monitor {
    node: NodeId,
    registry: EpochRegistry,
    chain: Arc<Chain>,
    handle: Arc<SharedHandle>,
    api: Api,
    sender: MessageSender,
    origin: Instant,
    peers: BTreeMap<NodeId, Peer>,
    report: SelfReport,
    /// The own `ClusterHealth` and its version. Only an observer has one.
    cluster_health: Option<(u64, Arc<ClusterHealth>)>,
    /// The greatest known final height, and since when it has been expected to rise.
    progress: (Height, i64),
    /// The node reports nothing before this time.
    next_diagnosis_ms: i64,
    /// The time of the previous tick, if that one reported.
    diagnosed_at_ms: Option<i64>,
}

impl Monitor {
    pub fn new(
        registry: EpochRegistry,
        handle: Arc<SharedHandle>,
        api: Api,
        sender: MessageSender,
    ) -> Self {
        Self {
            node: handle.get_status().name,
            chain: registry.get_chain(),
            registry,
            handle,
            api,
            sender,
            origin: Instant::now(),
            peers: BTreeMap::new(),
            report: SelfReport { process_id: rand::random(), ..SelfReport::default() },
            cluster_health: None,
            progress: (Height(0), 0),
            next_diagnosis_ms: STARTUP_DELAY_MS,
            diagnosed_at_ms: None,
        }
    }

    pub async fn run_heartbeats(
        mut self,
        mut events: mpsc::UnboundedReceiver<(NodeId, PeerEvent)>,
    ) -> Infallible {
        let mut ticks = interval(TICK_INTERVAL);
        ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        // The random phase spreads the heartbeats that an observer receives.
        let mut phase = rand::random_range(0..TICKS_PER_HEARTBEAT);
        self.update_report();
        loop {
            tokio::select! {
                Some((peer, event)) = events.recv() => self.handle_event(peer, event),
                _ = ticks.tick() => {
                    self.update_report();
                    self.update_diagnosis();
                    phase = (phase + 1) % TICKS_PER_HEARTBEAT;
                    if phase == 0 {
                        let observers = self.peers.keys().filter(|&&peer| self.is_initiator(peer));
                        observers.for_each(|&peer| self.send_heartbeat(peer));
                    }
                }
            }
        }
    }

    fn read_monotonic_ms(&self) -> i64 {
        self.origin.elapsed().as_millis() as i64
    }

    /// Returns whether this node sends the heartbeats to which `peer` replies.
    fn is_initiator(&self, peer: NodeId) -> bool {
        is_observer(peer) && peer < self.node
    }

    fn handle_event(&mut self, id: NodeId, event: PeerEvent) {
        if !is_observer(id) && !is_observer(self.node) {
            return;
        }
        let (now_ms, is_initiator) = (self.read_monotonic_ms(), self.is_initiator(id));
        let peer = self.peers.entry(id).or_default();
        let should_send = match event {
            PeerEvent::Connected => {
                peer.session = Some(Session::default());
                is_initiator
            }
            PeerEvent::Disconnected => {
                peer.session = None;
                false
            }
            PeerEvent::Heartbeat(mut heartbeat, _credit) => {
                heartbeat.cluster_health.take_if(|_| !is_observer(id));
                peer.record_heartbeat(heartbeat, now_ms);
                let is_due = |session: &&mut Session| {
                    // One further exchange gives the observer a round trip, and so a clock reading.
                    let may_reply =
                        |at_ms| !is_initiator && now_ms - at_ms >= MIN_REPLY_INTERVAL_MS;
                    session.replied_at_ms.is_none_or(may_reply)
                };
                let session = peer.session.as_mut().filter(is_due);
                session.map(|session| session.replied_at_ms = Some(now_ms)).is_some()
            }
        };
        if should_send {
            self.send_heartbeat(id);
        }
    }

    fn send_heartbeat(&self, peer: NodeId) {
        let Some(session) = &self.peers[&peer].session else { return };
        let is_new =
            |(version, _): &(u64, _)| Some(*version) != session.held_cluster_health_version;
        let now_ms = self.read_monotonic_ms();
        let heartbeat = Heartbeat {
            report: self.report.clone(),
            system_time: SYSTEM_CLOCK.read_time(),
            sent_at_ms: now_ms,
            echo_ms: session.echo_offset_ms.map(|offset_ms| now_ms + offset_ms),
            held_cluster_health_version: session
                .cluster_health
                .as_ref()
                .map(|(version, _)| *version),
            cluster_health: self.cluster_health.clone().filter(is_new),
        };
        self.sender.send_frame(&[peer], (Lane::Control, 0), heartbeat.encode_frame());
    }

    fn update_report(&mut self) {
        let (disk, now) = (self.handle.health.get_disk(), self.handle.health.read_time());
        self.report.unavailability = match self.handle.get_status().state {
            _ if disk.is_blocked() => Some(Unavailability::StorageBlocked),
            NodeState::Recovering => Some(Unavailability::Recovering),
            NodeState::Syncing => Some(Unavailability::Syncing),
            NodeState::Active | NodeState::Stalled => None,
        };
        let (metrics, expiry) = (&self.sender.metrics, self.api.get_certificate_expiry());
        metrics.health.record_resources(&disk, expiry);
        let certificate_warning = expiry.and_then(|expiry| match expiry.duration_since(now) {
            Duration::ZERO => Some(ProblemKind::CertificateExpired),
            validity => {
                (validity < CERTIFICATE_WARNING_PERIOD).then_some(ProblemKind::CertificateExpiring)
            }
        });
        let history = self.handle.health.get_history();
        let objects = self.handle.health.lock_objects();
        let watermark_warning = match self.handle.health.get_signing_state() {
            SigningState::AwaitingRecovery => Some(ProblemKind::RolledBack),
            SigningState::WriteFailed => Some(ProblemKind::WatermarkOutdated),
            _ => None,
        };
        let lacks_space = disk.budget.is_some_and(|budget| !budget.permits_trades());
        // Only the validators' own reports count, because all other observers may lie. Until those have
        // arrived, the own disk stands for theirs.
        let observation = self.cluster_health.as_ref().map(|(_, health)| health);
        self.handle.health.set_trade_refusal(
            observation.map_or(lacks_space, |health| health.lacks_space_for_trades(&self.chain)),
        );
        let batch_age_s = metrics.data.oldest_batch_age_seconds.get();
        let mut empty_blocks = self.handle.health.lock_empty_blocks();
        empty_blocks.observe_batches(batch_age_s >= get_stall_timeout(&self.chain).as_secs_f64());
        let warnings = [
            empty_blocks.omits_own_batch().then_some(ProblemKind::SettlementStalled),
            lacks_space.then_some(ProblemKind::NoSpaceForTrades),
            SYSTEM_CLOCK.is_stepped().then_some(ProblemKind::ClockStepped),
            certificate_warning,
            watermark_warning,
            disk.is_blocked().then_some(ProblemKind::StorageBlocked),
            disk.is_nearly_full().then_some(ProblemKind::DiskNearlyFull),
            (history.missing_block_count > 0).then_some(ProblemKind::MissingBlocks),
            history.has_shared_store.then_some(ProblemKind::SharedObjectStore),
            objects.describe_failure().map(|_| ProblemKind::ObjectStoreUnavailable),
            (objects.damaged_block_count > 0).then_some(ProblemKind::DamagedObjects),
        ];
        self.report.warnings = warnings.into_iter().flatten().collect();
    }

    fn get_live_session(
        &self,
        peer: NodeId,
        now_ms: i64,
    ) -> Result<(&Session, &SelfReport), Unavailability> {
        let delay_ms = self.chain.parameters().network_delay().as_millis() as i64;
        let oldest_ms = now_ms - BASE_HEARTBEAT_TIMEOUT_MS - 10 * delay_ms;
        self.peers.get(&peer).ok_or(Unavailability::Disconnected)?.get_live_session(oldest_ms)
    }

    fn iter_observers(&self) -> impl Iterator<Item = NodeId> + use<> {
        self.chain.iter_node_ids(Role::Leader).chain(self.chain.iter_node_ids(Role::Producer))
    }

    /// Returns readings of the validators' clocks: an observer's own, or the observers' medians.
    fn list_reference_clocks(&self, now_ms: i64) -> Vec<Offset> {
        if is_observer(self.node) {
            let validators = self.chain.iter_node_ids(Role::Validator);
            return validators
                .filter_map(|id| self.get_live_session(id, now_ms).ok()?.0.clock)
                .collect();
        }
        self.list_reported_clocks(now_ms, |report| report.clock_offset_ms)
    }

    /// Returns the clock that each observer reports by `find_offset_ms` from its own.
    fn list_reported_clocks(
        &self,
        now_ms: i64,
        find_offset_ms: impl Fn(&SelfReport) -> Option<i64>,
    ) -> Vec<Offset> {
        let read_clock = |observer| {
            let (session, report) = self.get_live_session(observer, now_ms).ok()?;
            let offset = Offset::from_exact(limit_milliseconds(find_offset_ms(report)?));
            Some(session.clock?.subtract(offset))
        };
        self.iter_observers().filter_map(read_clock).collect()
    }

    /// Lets the latest final block, or f + 1 of the validators' `clocks`, confirm a step of the system clock.
    fn check_clock_step(&mut self, now_ms: i64, own_clock: Offset, clocks: &[Offset]) {
        let reached = if is_observer(self.node) {
            let reached = Offset::find_reached(clocks, self.chain.fault_threshold() + 1);
            self.report.reached_time_offset_ms =
                reached.map(|reached| own_clock.subtract(reached).max_ms);
            reached
        } else {
            let reported =
                self.list_reported_clocks(now_ms, |report| report.reached_time_offset_ms);
            Offset::find_median(&reported, own_clock)
        };
        let reached_ms = reached.map(|reached| reached.min_ms + now_ms);
        SYSTEM_CLOCK.compare_times(self.api.get_block_timestamp(), reached_ms);
    }

    fn update_diagnosis(&mut self) {
        let chain = self.registry.get_chain();
        self.chain =
            chain.adopt_network_delay(self.api.get_directory().settings()).map_or(chain, Arc::new);
        let (now_ms, system_time) = (self.read_monotonic_ms(), SYSTEM_CLOCK.read_time());
        let own_clock = Offset::from_exact(convert_timestamp(system_time) - now_ms);
        let clocks = self.list_reference_clocks(now_ms);
        let median = Offset::find_median(&clocks, own_clock);
        let own_offset = median.map(|median| own_clock.subtract(median));
        let clock_offset_ms = own_offset.map(Offset::estimate_ms);
        if is_observer(self.node) {
            // Only a quorum has an honest majority. A validator never corrects its clock, because
            // that clock is its check on the leaders and producers.
            let trusted = own_offset.filter(|_| clocks.len() >= self.chain.quorum_threshold());
            let skew_ms = trusted.and_then(|offset| offset.find_excess_ms(CORRECTION_TOLERANCE_MS));
            self.handle.health.set_clock_correction(-skew_ms.unwrap_or(0));
            self.report.clock_offset_ms = clock_offset_ms;
        }
        let status = self.handle.get_status();
        let time = Timestamp(system_time.0.saturating_add_signed(-clock_offset_ms.unwrap_or(0)));
        self.check_clock_step(now_ms, own_clock, &clocks);
        let is_before_genesis =
            status.known_height == Height(0) && time < self.chain.genesis().genesis_time_ms;
        if status.known_height != self.progress.0 || is_before_genesis {
            self.progress = (status.known_height, now_ms);
        }
        // Only a node that has reported since its last pause waits again, so a slow one still reports.
        if self.diagnosed_at_ms.take().is_some_and(|at_ms| now_ms - at_ms > MAX_TICK_GAP_MS) {
            self.next_diagnosis_ms = now_ms + STARTUP_DELAY_MS;
            self.handle.set_diagnosis(Diagnosis::default());
        }
        if now_ms < self.next_diagnosis_ms {
            return;
        }
        self.diagnosed_at_ms = Some(now_ms);
        if is_observer(self.node) {
            let cluster_health = self.create_cluster_health(now_ms, own_clock, median);
            if self.cluster_health.as_ref().is_none_or(|(_, previous)| **previous != cluster_health)
            {
                self.cluster_health = Some((now_ms as u64, Arc::new(cluster_health)));
            }
        }
        let (cluster_health, knows_validators) = self.combine_cluster_health(now_ms);
        let empty_blocks = *self.handle.health.lock_empty_blocks();
        let findings = Findings {
            chain: &self.chain,
            status: &status,
            cluster_health,
            knows_validators,
            signing_state: self.handle.health.get_signing_state(),
            excluded_block: (self.handle.health.get_fork_proof())
                .filter(|proof| proof.get_epoch() == self.chain.epoch())
                .and_then(|proof| proof.find_excluded_block()),
            object_store_failure: self.handle.health.lock_objects().describe_failure(),
            connected_peer_count: self.sender.metrics.connected_peers.get(),
            time,
            is_before_genesis,
            empty_blocks,
            block_timestamp: self.api.get_block_timestamp(),
            block_age: Duration::from_millis((now_ms - self.progress.1) as u64),
        };
        let diagnosis = findings.create_diagnosis(clock_offset_ms);
        self.sender.metrics.health.record_diagnosis(&diagnosis, &self.chain);
        self.handle.set_diagnosis(diagnosis);
    }

    fn create_cluster_health(
        &self,
        now_ms: i64,
        own_clock: Offset,
        median: Option<Offset>,
    ) -> ClusterHealth {
        let mut cluster_health = ClusterHealth::default();
        for (node, _) in self.chain.nodes().iter() {
            if self.peers.get(&node).is_some_and(|peer| peer.is_duplicated(now_ms)) {
                cluster_health.warnings.insert((ProblemKind::DuplicateKey, node));
            }
            let (clock, report) = match self.get_live_session(node, now_ms) {
                _ if node == self.node => (Some(own_clock), &self.report),
                Ok((session, report)) => (session.clock, report),
                Err(reason) => {
                    cluster_health.unavailable_nodes.insert(node, reason);
                    continue;
                }
            };
            cluster_health
                .unavailable_nodes
                .extend(report.unavailability.map(|reason| (node, reason)));
            cluster_health.warnings.extend(report.warnings.iter().map(|&kind| (kind, node)));
            let offset = clock.zip(median).map(|(clock, median)| clock.subtract(median));
            if let Some(skew_ms) = offset.and_then(|o| o.find_excess_ms(SKEW_TOLERANCE_MS)) {
                let step_count = (skew_ms + CLUSTER_HEALTH_RESOLUTION_MS / 2)
                    .div_euclid(CLUSTER_HEALTH_RESOLUTION_MS);
                cluster_health
                    .clock_offsets_ms
                    .insert(node, step_count * CLUSTER_HEALTH_RESOLUTION_MS);
            }
        }
        cluster_health
    }

    /// Returns the combined `ClusterHealth`, and whether any observer has contributed to it.
    fn combine_cluster_health(&self, now_ms: i64) -> (ClusterHealth, bool) {
        let sessions =
            self.iter_observers().filter_map(|id| self.get_live_session(id, now_ms).ok());
        let observations = sessions
            .filter_map(|(session, _)| session.cluster_health.as_ref())
            .chain(&self.cluster_health);
        let observations: Vec<&ClusterHealth> =
            observations.map(|(_, cluster_health)| &**cluster_health).collect();
        let mut combined = ClusterHealth::combine(&observations, &self.chain);
        if observations.is_empty() {
            let find_failure = |id| Some((id, self.get_live_session(id, now_ms).err()?));
            combined.unavailable_nodes.extend(self.iter_observers().filter_map(find_failure));
        }
        combined.warnings.extend(self.report.warnings.iter().map(|&kind| (kind, self.node)));
        (combined, !observations.is_empty())
    }
}
