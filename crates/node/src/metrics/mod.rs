//! Prometheus metrics. `docs/reference/configuration.md` lists them.

mod data_path;
mod health;

use std::sync::atomic::AtomicU64;
use std::sync::{Mutex, PoisonError};

use hinterland_api_types::Diagnosis;
use hinterland_consensus::Decision;
use hinterland_network::{Lane, Lanes, Network};
use hinterland_types::{NodeState, NodeStatus};
use prometheus_client::encoding::text::encode;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::histogram::{Histogram, exponential_buckets};
use prometheus_client::registry::{Metric, Registry};

use self::data_path::DataPathMetrics;
use self::health::HealthMetrics;
use crate::health::is_observer;

type Gauge = prometheus_client::metrics::gauge::Gauge<u64, AtomicU64>;
type FloatGauge = prometheus_client::metrics::gauge::Gauge<f64, AtomicU64>;
type Labels = [(&'static str, String); 1];

const STATES: [NodeState; 4] =
    [NodeState::Recovering, NodeState::Syncing, NodeState::Active, NodeState::Stalled];

pub(crate) struct Metrics {
    finalized_height: Gauge,
    known_height: Gauge,
    term: Gauge,
    states: [Gauge; STATES.len()],
    send_queue_bytes: Lanes<Gauge>,
    pub connected_peers: Gauge,
    pub disconnections: Counter,
    pub sent_bytes: Lanes<Counter>,
    pub received_bytes: Lanes<Counter>,
    pub dropped_messages: Counter,
    pub protocol_queue_length: Gauge,
    pub executor_queue_length: Gauge,
    pub storage_queue_length: Gauge,
    pub missing_blocks: Gauge,
    pub backfill_paused: Gauge,
    pub archived_height: Gauge,
    pub finalized_trades: Counter,
    pub evidence: Counter,
    decisions: Family<[(&'static str, String); 2], Counter>,
    pub event_seconds: Histogram,
    pub aggregation_seconds: Histogram,
    pub replay_seconds: Histogram,
    pub build_seconds: Histogram,
    pub fsync_seconds: Histogram,
    pub seal_to_final_seconds: Histogram,
    pub data: DataPathMetrics,
    pub health: HealthMetrics,
    /// The lock keeps one encoding from seeing a family that another is refilling.
    registry: Mutex<Registry>,
}

impl Metrics {
    pub fn new() -> Self {
        let mut builder = Builder(Registry::with_prefix("hinterland"));
        let states = builder.add_family("state", "1 for the current state", "state");
        let queues = builder.add_family("queue_length", "Items that wait for a thread", "thread");
        Self {
            finalized_height: builder.add("finalized_height", "Greatest durable final height"),
            known_height: builder.add("known_height", "Greatest height known to be final"),
            term: builder.add("term", "Current term"),
            states: STATES.map(|state| states(&state.to_string())),
            send_queue_bytes: builder.add_lanes("send_queue_bytes", "Unsent bytes to all peers"),
            connected_peers: builder.add("connected_peers", "Peers with a session"),
            disconnections: builder.add("disconnections", "Peer sessions that have ended"),
            sent_bytes: builder.add_lanes("sent_bytes", "Message bytes queued for peers"),
            received_bytes: builder.add_lanes("received_bytes", "Message bytes from peers"),
            dropped_messages: builder.add("dropped_messages", "Malformed messages from peers"),
            protocol_queue_length: queues("protocol"),
            executor_queue_length: queues("executor"),
            storage_queue_length: queues("storage"),
            backfill_paused: builder
                .add("backfill_paused", "1 while the disk has no space for missing blocks"),
            missing_blocks: builder
                .add("missing_blocks", "Unpruned final blocks that the log lacks"),
            archived_height: builder
                .add("archived_height", "Height that an archive states it holds"),
            finalized_trades: builder.add("finalized_trades", "Trades with a final result"),
            evidence: builder.add("evidence", "Stored proofs of misbehaviour"),
            decisions: builder.add("decisions", "Timeouts, backup requests and replaced proposals"),
            event_seconds: builder.add_histogram("event_seconds", "Handling of a protocol event"),
            aggregation_seconds: builder.add_histogram(
                "aggregation_seconds",
                "Handling of a vote that completes a certificate",
            ),
            replay_seconds: builder.add_histogram("replay_seconds", "Replay of a block"),
            build_seconds: builder.add_histogram("build_seconds", "Build of a block"),
            fsync_seconds: builder.add_histogram("fsync_seconds", "Sync of the log"),
            seal_to_final_seconds: builder
                .add_histogram("seal_to_final_seconds", "From sealing an own block to its proof"),
            data: DataPathMetrics::new(&mut builder),
            health: HealthMetrics::new(&mut builder),
            registry: builder.0.into(),
        }
    }

    pub fn count_decision(&self, decision: Decision) {
        let labels = [("kind", decision.get_kind().into()), ("reason", decision.format_reason())];
        self.decisions.get_or_create(&labels).inc();
    }

    /// Returns the OpenMetrics text. `network` is `None` until the store is restored.
    pub fn encode_text(
        &self,
        status: &NodeStatus,
        diagnosis: &Diagnosis,
        network: Option<&Network>,
    ) -> String {
        let registry = self.registry.lock().unwrap_or_else(PoisonError::into_inner);
        // Only observers name nodes, so that the number of series is linear in the node count.
        if is_observer(status.name) {
            self.health.record_problem_nodes(diagnosis);
        }
        self.finalized_height.set(status.finalized_height.0);
        self.known_height.set(status.known_height.0);
        self.term.set(status.term.0);
        for (state, gauge) in STATES.into_iter().zip(&self.states) {
            gauge.set((state == status.state).into());
        }
        for lane in Lane::ALL {
            let byte_count = network.map_or(0, |network| network.sum_queued_bytes(lane));
            self.send_queue_bytes[lane].set(byte_count as u64);
        }
        let mut text = String::new();
        encode(&mut text, &registry).expect("writing to a String cannot fail");
        text
    }
}

struct Builder(Registry);

impl Builder {
    fn add<M: Metric + Clone + Default>(&mut self, name: &str, help: &str) -> M {
        let metric = M::default();
        self.0.register(name, help, metric.clone());
        metric
    }

    /// The buckets double from 62.5 µs to 8.2 s.
    fn add_histogram(&mut self, name: &str, help: &str) -> Histogram {
        let histogram = Histogram::new(exponential_buckets(62.5e-6, 2.0, 18));
        self.0.register(name, help, histogram.clone());
        histogram
    }

    /// Returns a function that creates the metric for one value of `label`.
    fn add_family<M: Clone + Default>(
        &mut self,
        name: &str,
        help: &str,
        label: &'static str,
    ) -> impl Fn(&str) -> M + use<M>
    where
        Family<Labels, M>: Metric,
    {
        let family: Family<Labels, M> = self.add(name, help);
        move |value| family.get_or_create_owned(&[(label, value.into())])
    }

    fn add_lanes<M: Clone + Default>(&mut self, name: &str, help: &str) -> Lanes<M>
    where
        Family<Labels, M>: Metric,
    {
        let create_metric = self.add_family(name, help, "lane");
        Lanes {
            control: create_metric("control"),
            stream: create_metric("stream"),
            bulk: create_metric("bulk"),
        }
    }
}
