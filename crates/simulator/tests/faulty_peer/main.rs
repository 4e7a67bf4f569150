//! Seeded property tests: one faulty peer sends mutations of real messages to running nodes of every role.

mod frames;
mod peer;

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::io::{Read, Seek};
use std::rc::Rc;
use std::time::Duration;

use hinterland_consensus::{ArchiveStatus, Decision, Fault, Message, TimeoutReason};
use hinterland_dissemination::{
    Acknowledgement, DataMessage, Item, Manifest, PayloadIndex, StreamId,
};
use hinterland_simulator::{Cluster, ClusterConfig, Envelope, LinkQuality, Violation};
use hinterland_types::*;
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use tracing_subscriber::filter::LevelFilter;
use tracing_subscriber::util::SubscriberInitExt;

use self::frames::{Frames, mutate_frame};
use self::peer::FaultyPeer;

const MESSAGES_PER_FLOOD: usize = 20_000;
/// The limit on what a flood adds to the memory of all ten nodes together: 6 bytes per message.
/// The capacities of their buffers differ by up to 100 KB between runs.
const MAX_ADDED_BYTES: i64 = 256 * 1024;
/// The nodes also hold a producer's blocks up to their quota, and its chunks of the last second.
const MAX_ADDED_PRODUCER_BYTES: i64 = 640 * 1024;

type CreateMessage = fn(&mut FaultyPeer, &Cluster) -> Option<Message>;

/// What the honest nodes send only if a message of the peer has passed every check.
#[derive(Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Reaction {
    ChunkAcknowledged,
    ChunkForwarded,
    EndorsementForwarded,
    ArchiveStatusForwarded,
}

fn find_reaction(peer: NodeId, stream: StreamId, message: &Message) -> Option<Reaction> {
    let find_acknowledged = |acknowledgement: &Acknowledgement| {
        let mut positions = acknowledgement.positions.iter();
        positions
            .any(|&(id, position)| id == stream && position.chunk_count > 0)
            .then_some(Reaction::ChunkAcknowledged)
    };
    match message {
        Message::Data(DataMessage::Acknowledgement(acknowledgement)) => {
            find_acknowledged(acknowledgement)
        }
        Message::Data(DataMessage::TaggedAcknowledgement(tagged)) => {
            find_acknowledged(&tagged.acknowledgement)
        }
        Message::Data(DataMessage::Chunk(chunk, _)) => {
            (chunk.id().stream == stream).then_some(Reaction::ChunkForwarded)
        }
        Message::Item(item) => {
            let is_endorsed = item.endorsements.contains_key(&peer.as_producer()?);
            is_endorsed.then_some(Reaction::EndorsementForwarded)
        }
        Message::ArchiveStatus(..) => Some(Reaction::ArchiveStatusForwarded),
        _ => None,
    }
}

fn create_scale(is_large: bool) -> TopologyScale {
    let scale = TopologyScale::default();
    if is_large { TopologyScale { min_large_count: 0, ..scale } } else { scale }
}

/// Records the messages of a healthy network. Some depend on `topology_scale`, or need a group of four validators.
fn record_frames(frames: &Frames, topology_scale: TopologyScale) -> Result<(), Violation> {
    let mut cluster =
        Cluster::new(ClusterConfig { topology_scale, archive_count: 1, ..Default::default() });
    let frames = frames.clone();
    cluster.set_interceptor(move |envelope| {
        frames.record_message(envelope.message);
        Some(Duration::ZERO)
    });
    cluster.run_for_ms(1_500)
}

struct Attack {
    cluster: Cluster,
    peer: FaultyPeer,
    frames: Frames,
    reactions: Rc<RefCell<BTreeSet<Reaction>>>,
}

impl Attack {
    /// Runs a cluster that recovers, syncs, equivocates and loads a snapshot. With `is_large`, it follows the
    /// rules of a large network.
    fn start(seed: u64, node: NodeId, is_large: bool) -> Result<Self, Violation> {
        let frames = Frames::default();
        for is_large in [false, true] {
            record_frames(&frames, create_scale(is_large))?;
        }
        let config = ClusterConfig {
            seed,
            topology_scale: create_scale(is_large),
            archive_count: 1,
            region_count: 2,
            snapshot_threshold: Some(4),
            scripted_nodes: vec![node],
            ..Default::default()
        };
        let equivocator = NodeId::new(Role::Producer, 2);
        let cluster = Cluster::new(config.with_fault([equivocator], Fault::Equivocate));
        let peer = FaultyPeer::new(&cluster, node, seed, frames.clone());
        let mut attack = Self { cluster, peer, frames, reactions: Rc::default() };
        attack.set_stall(false);
        attack.cluster.kill_process(NodeId::new(Role::Archive, 0));
        attack.cluster.kill_process(NodeId::new(Role::Leader, 1));
        attack.cluster.run_for_ms(4_000)?;
        attack.cluster.heal_cluster();
        attack.cluster.run_for_ms(1_000)?;
        attack.record_rare_messages();
        Ok(attack)
    }

    fn record_rare_messages(&self) {
        let mut blocks = self.cluster.final_blocks().iter().rev().map(|entry| &entry.block);
        let block = blocks.find(|block| !block.batches().is_empty()).unwrap();
        let item = Item::Batches((block.header().height, block.id()), vec![0]);
        let header = block.signed_header().clone();
        let batch_keys = block.batches().iter().map(|b| (b.id(), b.signature())).collect();
        let draft = Manifest { header: header.clone(), ranges: Vec::new() };
        let index = PayloadIndex { header, batch_keys, batches: Vec::new() };
        let archive = NodeId::new(Role::Archive, 0);
        let timestamp = self.cluster.chain().get_slot_start(block.header().slot);
        let status = ArchiveStatus {
            archive,
            epoch: hinterland_types::Epoch(0),
            heights: Default::default(),
            timestamp,
        };
        let key = &self.cluster.fixture().node_keys[&archive].network_key;
        let messages = [
            Message::Complaint,
            Message::Resume,
            Message::HeartbeatRequest,
            Message::Data(DataMessage::AcknowledgementRequest),
            Message::EpochRequest(Epoch(0)),
            Message::Block(block.clone()),
            Message::Lock(QuorumCertificate::for_genesis(self.cluster.chain()).into()),
            Message::ProposedBlock { view: View::default(), block: block.to_ref() },
            Message::ArchiveStatus(status, self.cluster.chain().sign(key, &status)),
            Message::Data(DataMessage::Draft(draft.into())),
            Message::Data(DataMessage::PayloadIndex(index.into())),
            Message::Data(DataMessage::Unavailable(item.clone())),
            Message::Data(DataMessage::Batches(item, block.batches().to_vec())),
        ];
        messages.iter().for_each(|message| self.frames.record_message(message));
    }

    /// Records the frames and the reactions. In a stall the network is untimely, and drops all votes.
    fn set_stall(&mut self, is_stalled: bool) {
        let reordering_probability = if is_stalled { 0.01 } else { 0.0 };
        let link = LinkQuality { reordering_probability, ..ClusterConfig::default().link };
        self.cluster.set_link_quality(link);
        let frames = self.frames.clone();
        let reactions = self.reactions.clone();
        let peer = self.peer.node;
        let stream = self.peer.stream.id();
        self.cluster.set_interceptor(move |Envelope { sender, message, .. }| {
            if is_stalled && matches!(message, Message::Vote(_)) {
                return None;
            }
            frames.record_message(message);
            if let Message::Data(DataMessage::Chunk(chunk, _)) = message {
                let announcement = DataMessage::Announcement(chunk.signed.clone().into());
                frames.record_message(&Message::Data(announcement));
            }
            if sender != peer {
                reactions.borrow_mut().extend(find_reaction(peer, stream, message));
            }
            // Any endorsement of the peer that a validator forwards is then an injected one.
            (sender != peer || !matches!(message, Message::Item(_))).then_some(Duration::ZERO)
        });
    }

    /// Sends a new message to every node after each `interval`.
    fn send_messages(
        &mut self,
        count: usize,
        interval: Duration,
        create_message: CreateMessage,
    ) -> Result<(), Violation> {
        let recipients: Vec<_> = self.cluster.fixture().node_keys.keys().copied().collect();
        for _ in 0..count {
            if let Some(message) = create_message(&mut self.peer, &self.cluster) {
                for &recipient in &recipients {
                    self.cluster.inject_message(self.peer.node, recipient, message.clone());
                }
            }
            self.cluster.run_for(interval)?;
        }
        Ok(())
    }

    /// Floods a running chain for 2 s, a stall until its attempts are lengthened, and its end.
    fn flood_nodes(&mut self, create_message: CreateMessage) -> Result<(), Violation> {
        if self.peer.node.role == Role::Producer {
            // A standby leads the next term.
            (0..2).for_each(|index| self.cluster.kill_process(NodeId::new(Role::Leader, index)));
        }
        self.send_messages(MESSAGES_PER_FLOOD, Duration::from_micros(100), create_message)?;
        self.set_stall(true);
        self.send_messages(MESSAGES_PER_FLOOD, Duration::from_micros(500), create_message)?;
        self.set_stall(false);
        self.send_messages(MESSAGES_PER_FLOOD / 4, Duration::from_millis(1), create_message)
    }

    /// Restarts every node, and returns the memory that their processes held. It excludes the disks.
    fn measure_node_memory(&mut self) -> i64 {
        let nodes: Vec<_> = self.cluster.fixture().node_keys.keys().copied().collect();
        let kill_nodes = || nodes.iter().for_each(|&node| self.cluster.kill_process(node));
        let held_bytes = -allocation_counter::measure(kill_nodes).bytes_current;
        self.cluster.heal_cluster();
        held_bytes
    }

    /// Asserts that the flood has passed the checks on each kind of message that the peer can sign.
    fn assert_handlers_reached(&self) {
        let node = self.peer.node;
        let mut expected = BTreeSet::from([Reaction::ArchiveStatusForwarded]);
        if node.role == Role::Producer {
            use Reaction::*;
            expected.extend([ChunkAcknowledged, ChunkForwarded, EndorsementForwarded]);
            let skip = Decision::Timeout(TimeoutReason::AttemptSkipped);
            assert!(self.cluster.count_decisions(skip) > 0, "no Resume has skipped an attempt");
        }
        assert_eq!(*self.reactions.borrow(), expected, "reactions to {node}");
        let has_evidence = self.cluster.get_evidence(node).is_some();
        assert_eq!(has_evidence, node.role != Role::Archive, "evidence against {node}");
    }
}

/// Returns the warnings that the nodes log during `run`.
fn capture_warnings(run: impl FnOnce()) -> String {
    let mut file = tempfile::tempfile().unwrap();
    let subscriber = tracing_subscriber::fmt().with_max_level(LevelFilter::WARN);
    let _guard = subscriber.with_ansi(false).with_writer(file.try_clone().unwrap()).set_default();
    run();
    let mut warnings = String::new();
    file.rewind().unwrap();
    file.read_to_string(&mut warnings).unwrap();
    warnings
}

fn check_faulty_peer(seed: u64, node: NodeId, is_large: bool) -> Result<(), Violation> {
    let mut baseline = Attack::start(seed, node, is_large)?;
    baseline.flood_nodes(|_, _| None)?;
    let baseline_bytes = baseline.measure_node_memory();

    let mut attack = Attack::start(seed, node, is_large)?;
    let warnings = capture_warnings(|| {
        assert_eq!(attack.flood_nodes(FaultyPeer::create_verifiable_message), Ok(()));
    });
    let missing_tags = attack.frames.list_missing_tags();
    assert_eq!(
        missing_tags.len(),
        3,
        "only EpochProof, Readiness and ForkProof may have no frame: {missing_tags:?}"
    );
    let is_penalty =
        |line: &&str| line.contains("ignoring a peer") && line.contains(&format!("peer={node}"));
    assert_eq!(warnings.lines().find(is_penalty), None);
    attack.assert_handlers_reached();
    let added_bytes = attack.measure_node_memory() - baseline_bytes;
    let limit =
        if node.role == Role::Producer { MAX_ADDED_PRODUCER_BYTES } else { MAX_ADDED_BYTES };
    assert!(baseline_bytes > 0 && added_bytes < limit, "added_bytes is {added_bytes}");

    // No faulty peer has a fork proof that verifies.
    let block = &attack.cluster.final_blocks().last().unwrap().block;
    let branch = BranchProof::Finality(attack.cluster.fixture().prove_finality(block));
    attack.frames.record_message(&Message::ForkProof(ForkProof([branch.clone(), branch]).into()));
    // A recipient ignores the peer for 1 s after each message that fails verification.
    let interval = Duration::from_millis(100);
    let warnings = capture_warnings(|| {
        let result = attack.send_messages(1_000, interval, FaultyPeer::create_arbitrary_message);
        assert_eq!(result, Ok(()));
    });
    assert!(warnings.lines().any(|line| is_penalty(&line)), "no recipient has ignored {node}");
    // The release stays pending, so the producers collect readiness signatures.
    attack.cluster.set_releases_staged(NodeId::new(Role::Validator, 3), false);
    attack.cluster.submit_release(hinterland_types::Epoch(0), &[]);
    attack.send_messages(200, interval, FaultyPeer::create_arbitrary_message)?;
    attack.cluster.change_nodes(&[], &[NodeId::new(Role::Validator, 3)])?;
    attack.send_messages(200, interval, FaultyPeer::create_arbitrary_message)?;
    assert_eq!(attack.frames.list_missing_tags(), Vec::<Vec<u8>>::new());
    attack.cluster.run_until_converged()
}

#[test]
fn faulty_peer_of_any_role_causes_no_panic_no_violation_and_no_memory_growth() {
    for (seed, role) in (0..8).zip(Role::ALL.into_iter().cycle()) {
        assert_eq!(check_faulty_peer(seed, NodeId::new(role, 0), false), Ok(()), "seed {seed}");
    }
}

#[test]
fn faulty_peer_of_a_large_network_causes_no_panic_no_violation_and_no_memory_growth() {
    for (seed, role) in (4..8).zip(Role::ALL) {
        assert_eq!(check_faulty_peer(seed, NodeId::new(role, 0), true), Ok(()), "seed {seed}");
    }
}

#[test]
fn decoder_accepts_only_canonical_frames_and_allocates_little_for_a_false_length() {
    let mut attack = Attack::start(0, NodeId::new(Role::Leader, 0), false).unwrap();
    attack.flood_nodes(|_, _| None).unwrap();
    let frames = attack.frames;
    let mut random = ChaCha8Rng::seed_from_u64(0);
    let mut decoded_count = 0;
    for _ in 0..100_000 {
        let frame = frames.choose_frame(&mut random);
        let frame = mutate_frame(&mut random, frame);
        let mut message = None;
        let decode = || message = borsh::from_slice::<Message>(&frame).ok();
        let peak_bytes = allocation_counter::measure(decode).bytes_max;
        assert!(peak_bytes < 2 * 1024 * 1024, "decoding {frame:?} took {peak_bytes} bytes");
        if let Some(message) = message {
            assert_eq!(encode(&message), frame);
            decoded_count += 1;
        }
    }
    assert!((1..100_000).contains(&decoded_count), "decoded_count is {decoded_count}");
}
