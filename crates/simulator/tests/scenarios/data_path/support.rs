//! Wide-area clusters, and a record of their streams.

pub use std::cell::RefCell;
pub use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
pub use std::rc::Rc;
pub use std::sync::Arc;

use borsh::BorshDeserialize;
pub use hinterland_dissemination::testing::ScriptedStream;
pub use hinterland_dissemination::{Chunk, ChunkId, Counters, Item, RelayDuty, Statistics};
pub use hinterland_types::testing::get_utility_name;

pub use crate::support::*;

pub const PARTICIPANT_COUNT: u16 = 48;
pub const TWO_REGIONS: Size = Size { validator_count: 16, region_count: 2 };
pub const FOUR_REGIONS: Size = Size { validator_count: 16, region_count: 4 };
/// In a smaller group, the second relay's copy and the members that relay nothing weigh much more.
pub const TWO_FULL_GROUPS: Size = Size { validator_count: 50, region_count: 2 };
/// An interceptor's verdict on a message that it leaves alone.
pub const DELIVER: Option<Duration> = Some(Duration::ZERO);

pub const fn milliseconds(count: u64) -> Duration {
    Duration::from_millis(count)
}

#[derive(Debug, Clone, Copy)]
pub struct Size {
    pub validator_count: u16,
    pub region_count: u16,
}

impl Size {
    pub fn get_fault_threshold(self) -> u16 {
        (self.validator_count - 1) / 3
    }

    pub fn list_validators(self) -> Vec<NodeId> {
        list_nodes(0..0, 0..0, 0..self.validator_count)
    }

    pub fn list_all_nodes(self) -> Vec<NodeId> {
        list_nodes(0..3, 0..7, 0..self.validator_count)
    }

    /// Returns a cluster without load, whose regions are 80 ms apart with 0.1% loss. Its seed is
    /// `DATA_PATH_SEED`, or 0.
    pub fn create_config(self) -> ClusterConfig {
        let parse_seed = |seed: String| seed.parse().expect("DATA_PATH_SEED must be an integer");
        let link = LinkQuality::with_delay_ms(0, 1);
        ClusterConfig {
            seed: std::env::var("DATA_PATH_SEED").map_or(0, parse_seed),
            region_count: self.region_count,
            region_delay: milliseconds(40),
            participant_count: PARTICIPANT_COUNT,
            link: LinkQuality { packet_loss_probability: 0.001, ..link },
            load: NO_LOAD,
            ..create_config(self.validator_count)
        }
    }

    /// Gives each validator `mbit_per_s`, and the other nodes ten times that.
    pub fn set_bandwidth(self, cluster: &mut Cluster, mbit_per_s: u32) {
        for node in self.list_all_nodes() {
            let factor = if node.role == Role::Validator { 1 } else { 10 };
            cluster.set_bandwidth(node, Bandwidth::from_mbit_per_s(factor * mbit_per_s));
        }
    }

    /// Returns a cluster that has run for 3 s, and whose validators have `mbit_per_s`.
    pub fn start_cluster(
        self,
        config: ClusterConfig,
        mbit_per_s: u32,
    ) -> Result<Cluster, Violation> {
        let mut cluster = start_cluster(config)?;
        self.set_bandwidth(&mut cluster, mbit_per_s);
        Ok(cluster)
    }
}

/// Makes the clients of `participants` send to the producers at `indexes` only.
pub fn pin_clients(cluster: &mut Cluster, participants: Range<u16>, indexes: Range<u16>) {
    let producers = Some(indexes.map(ProducerIndex).collect());
    let profile = ClientProfile { producers, ..Default::default() };
    participants.for_each(|participant| cluster.set_client_profile(participant, profile.clone()));
}

/// Returns the content of a batch of `signer` with `trade_count` new trades of 113 bytes each.
pub fn create_content(
    cluster: &Cluster,
    signer: u16,
    label: &str,
    trade_count: usize,
) -> BatchContent {
    let create_trade = |index| {
        let trade_id = format!("{:.<100}", format!("{label}-{signer}-{index}"));
        cluster.fixture().create_trade(&trade_id, signer, (signer + 1) % PARTICIPANT_COUNT)
    };
    BatchContent {
        signer: get_utility_name(signer),
        nonce: Nonce::ZERO,
        expiry_slot: Slot(cluster.get_current_slot().0 + 100),
        trades: (0..trade_count).map(create_trade).collect(),
    }
}

pub fn sign_content(cluster: &Cluster, content: BatchContent) -> Arc<Batch> {
    Arc::new(Batch::sign(cluster.chain(), &cluster.fixture().member_keys[&content.signer], content))
}

pub fn create_batch(cluster: &Cluster, signer: u16, label: &str, trade_count: usize) -> Arc<Batch> {
    sign_content(cluster, create_content(cluster, signer, label, trade_count))
}

/// Returns a batch that almost fills a chunk, and names `signer` without its signature.
pub fn forge_batch(cluster: &Cluster, signer: u16, label: &str) -> Arc<Batch> {
    Arc::new(Batch::new(create_content(cluster, signer, label, 90), Signature::ZERO))
}

pub fn inject_data(
    cluster: &mut Cluster,
    sender: NodeId,
    recipients: &[NodeId],
    message: DataMessage,
) {
    for &recipient in recipients {
        cluster.inject_message(sender, recipient, Message::Data(message.clone()));
    }
}

/// Sends the status of `stream` to `recipients`, as its producer.
pub fn inject_status(cluster: &mut Cluster, stream: &ScriptedStream, recipients: &[NodeId]) {
    inject_data(cluster, stream.id().producer.into(), recipients, stream.create_status());
}

/// Sends `batch` as the next run of `stream` directly to each of `recipients`.
pub fn inject_run(
    cluster: &mut Cluster,
    stream: &mut ScriptedStream,
    batch: Arc<Batch>,
    (recipients, duty): (&[NodeId], RelayDuty),
) {
    for chunk in stream.write_run(cluster.chain(), &[batch]) {
        inject_data(
            cluster,
            stream.id().producer.into(),
            recipients,
            DataMessage::Chunk(chunk, duty.clone()),
        );
    }
}

pub fn get_statistics(cluster: &Cluster, node: NodeId) -> Statistics {
    cluster.get_data_statistics(node).expect("the node is running")
}

pub fn sum_counters(cluster: &Cluster, nodes: &[NodeId], get_count: fn(Counters) -> u64) -> u64 {
    nodes.iter().map(|&node| get_count(get_statistics(cluster, node).counters)).sum()
}

pub fn iter_final_batches(cluster: &Cluster) -> impl Iterator<Item = &Arc<Batch>> {
    cluster.final_blocks().iter().flat_map(|entry| entry.block.batches())
}

pub fn count_executions(cluster: &Cluster, batch: &Batch) -> usize {
    let is_copy =
        |other: &&Arc<Batch>| (other.id(), other.signature()) == (batch.id(), batch.signature());
    iter_final_batches(cluster).filter(is_copy).count()
}

/// Runs until `offset_ms` after the start of the next slot.
pub fn run_into_next_slot(cluster: &mut Cluster, offset_ms: u64) -> TestResult {
    let slot_start = milliseconds(500 * cluster.get_current_slot().next().0);
    cluster.run_for(slot_start + milliseconds(offset_ms) - cluster.now())
}

/// Runs until the cluster has converged, and asserts that the first term has finalized every block.
#[track_caller]
pub fn converge_in_first_term(cluster: &mut Cluster) -> TestResult {
    cluster.run_until_converged()?;
    assert_first_term(cluster);
    Ok(())
}

#[track_caller]
pub fn assert_first_term(cluster: &Cluster) {
    let last_term = cluster.final_blocks().iter().map(|entry| entry.term).max();
    assert_eq!(last_term, Some(Term(0)), "the term has changed: {:?}", cluster.compute_coverage());
}

#[track_caller]
pub fn assert_p99_latency(
    cluster: &Cluster,
    limit_ms: u64,
    is_included: impl Fn(&TradeRecord) -> bool,
) {
    let latency = cluster.compute_p99_latency(is_included);
    println!("p99 latency {latency:.2?}, limit {limit_ms} ms");
    assert!(latency <= milliseconds(limit_ms), "the p99 latency {latency:?} exceeds {limit_ms} ms");
}

/// Each chunk that the producers' own processes have sent, with the time of its first copy.
#[derive(Default)]
pub struct StreamLog {
    pub chunks: BTreeMap<ChunkId, (Duration, Arc<Chunk>)>,
}

impl StreamLog {
    /// Returns the payload bytes that `producer` has streamed since `start`.
    pub fn count_bytes(&self, producer: NodeId, start: Duration) -> usize {
        let chunks = self.chunks.iter().filter(|(id, _)| producer == id.stream.producer.into());
        chunks
            .filter(|(_, (sent_at, _))| *sent_at >= start)
            .map(|(_, (_, c))| c.payload.len())
            .sum()
    }

    /// Returns the producers that have begun a run with a batch of `signer` since `start`.
    pub fn list_producers(&self, signer: Name, start: Duration) -> BTreeSet<ProducerIndex> {
        let has_signer = |id: ChunkId, last: &Chunk| {
            let first =
                ChunkId { index: id.index - u64::from(last.header().preceding_count), ..id };
            let chunks = self.chunks.range(first..=id).map(|(_, (_, chunk))| &chunk.payload[..]);
            let batch = Batch::deserialize(&mut &Vec::from_iter(chunks).concat()[..]);
            batch.is_ok_and(|batch| batch.signer() == signer)
        };
        let chunks = self.chunks.iter().filter(|&(&id, (sent_at, chunk))| {
            *sent_at >= start && chunk.header().following_count == 0 && has_signer(id, chunk)
        });
        chunks.map(|(id, _)| id.stream.producer).collect()
    }
}

/// Starts to record the streams, and to pass every message through `interceptor`.
pub fn record_streams(
    cluster: &mut Cluster,
    mut interceptor: impl FnMut(Envelope) -> Option<Duration> + 'static,
) -> Rc<RefCell<StreamLog>> {
    let log = Rc::new(RefCell::new(StreamLog::default()));
    let shared_log = log.clone();
    cluster.set_interceptor(move |envelope| {
        if let Message::Data(DataMessage::Chunk(chunk, _)) = envelope.message
            && envelope.sender == chunk.id().stream.producer.into()
        {
            let chunks = &mut shared_log.borrow_mut().chunks;
            chunks.entry(chunk.id()).or_insert_with(|| (envelope.now, chunk.clone()));
        }
        interceptor(envelope)
    });
    log
}
