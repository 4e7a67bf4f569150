//! Seeded property tests: one faulty peer sends mutations of real messages, validly signed where it
//! has the key, to running nodes of every role.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use hinterland_consensus::{Fault, Message, Proposal, Timeout};
use hinterland_dissemination::DataMessage;
use hinterland_simulator::{Cluster, ClusterConfig, Violation};
use hinterland_types::*;
use rand::seq::{IndexedRandom, IteratorRandom};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

const MESSAGES_PER_FLOOD: usize = 20_000;
/// The limit on the memory of all ten nodes together.
const MAX_HELD_BYTES: i64 = 512 * 1024;
const EXTREME_VALUES: [u64; 6] = [0, 1, u16::MAX as u64, u32::MAX as u64, u64::MAX - 1, u64::MAX];

/// The latest frame of each kind of message, by its tags.
type Frames = Rc<RefCell<BTreeMap<[u8; 2], Vec<u8>>>>;

/// Returns a cluster that has recovered, synced and equivocated, so that most kinds have a frame.
fn start_cluster(seed: u64, faulty_peer: NodeId) -> Result<(Cluster, Frames), Violation> {
    let equivocator = NodeId::new(Role::Producer, 2);
    let scripted_nodes = vec![faulty_peer];
    let config = ClusterConfig { seed, archive_count: 1, scripted_nodes, ..Default::default() };
    let mut cluster = Cluster::new(config.with_fault([equivocator], Fault::Equivocate));
    let frames = Frames::default();
    let shared_frames = frames.clone();
    cluster.set_interceptor(move |envelope| {
        let frame = encode(envelope.message);
        let inner_tag = if let Message::Data(_) = envelope.message { frame[1] } else { 0 };
        shared_frames.borrow_mut().insert([frame[0], inner_tag], frame);
        Some(Duration::ZERO)
    });
    let archive = NodeId::new(Role::Archive, 0);
    cluster.kill_process(archive);
    cluster.run_for_ms(3_000)?;
    cluster.restore_process(archive);
    cluster.run_for_ms(1_000)?;
    Ok((cluster, frames))
}

fn mutate_number(random: &mut ChaCha8Rng, value: &mut u64) {
    match random.random_range(0..8) {
        0 => *value = *EXTREME_VALUES.choose(random).unwrap(),
        1 => *value = random.random(),
        2 | 3 => *value = value.wrapping_add_signed(random.random_range(-3..=10)),
        _ => {}
    }
}

/// Returns a random frame with up to two of its 8-byte windows mutated.
fn mutate_frame(random: &mut ChaCha8Rng, frames: &Frames) -> Vec<u8> {
    let mut frame = frames.borrow().values().choose(random).unwrap().clone();
    for _ in 0..2 {
        let offset = random.random_range(..frame.len());
        if let Some(window) = frame[offset..].first_chunk_mut() {
            let mut value = u64::from_le_bytes(*window);
            mutate_number(random, &mut value);
            *window = value.to_le_bytes();
        }
    }
    frame
}

struct FaultyPeer {
    node: NodeId,
    random: ChaCha8Rng,
    frames: Frames,
    /// The last block that the peer has signed, which its proposals and blocks may extend.
    last_block: BlockRef,
}

impl FaultyPeer {
    fn mutate_vote_data(&mut self, mut data: VoteData) -> VoteData {
        if self.random.random_bool(0.3) {
            data.block = self.last_block;
        }
        let (view, block) = (&mut data.view, &mut data.block);
        for value in [&mut view.term.0, &mut view.round.0, &mut block.height.0, &mut block.slot.0] {
            mutate_number(&mut self.random, value);
        }
        data
    }

    fn sign_block(&mut self, cluster: &Cluster, block: &Block) -> Arc<Block> {
        let (producer, attempt) = (ProducerIndex(self.node.index), self.random.random());
        let mut header = BlockHeader { producer, attempt, ..block.header().clone() };
        if self.random.random() {
            (header.parent_id, header.height) = (self.last_block.id, self.last_block.height.next());
        }
        mutate_number(&mut self.random, &mut header.height.0);
        mutate_number(&mut self.random, &mut header.slot.0);
        let block = cluster.fixture().sign_block(header, block.batches().to_vec());
        self.last_block = block.to_ref();
        block
    }

    /// Mutates the signed fields of `message` and signs it again, if the peer has such a key.
    fn sign_mutation(&mut self, cluster: &Cluster, message: Message) -> Message {
        let (chain, keys) = (cluster.chain(), &cluster.fixture().node_keys[&self.node]);
        match (message, &keys.voting_key, &keys.leader_key) {
            (Message::Vote(vote), Some(key), _) => {
                let data = self.mutate_vote_data(vote.data);
                Message::Vote(Vote { data, share: chain.sign_share(key, &data) }.into())
            }
            (Message::Progress(progress), Some(key), _) => {
                let mut term = progress.high_qc.view().term;
                mutate_number(&mut self.random, &mut term.0);
                let share = chain.sign_share(key, &TimeoutData { epoch: chain.epoch(), term });
                let progress = Arc::unwrap_or_clone(progress);
                Message::Timeout(Timeout { term, share, progress }.into())
            }
            (Message::Proposal(proposal), _, Some(key)) => {
                let data = self.mutate_vote_data(proposal.signed.data);
                if chain.get_leader(data.view.term) != self.node {
                    return Message::Proposal(proposal);
                }
                let signed = SignedProposal::sign(chain, key, data);
                Message::Proposal(Proposal { signed, ..Arc::unwrap_or_clone(proposal) }.into())
            }
            (Message::Block(block), ..) if keys.producer_key.is_some() => {
                Message::Block(self.sign_block(cluster, &block))
            }
            (message, ..) => message,
        }
    }

    /// Returns a mutated message that does not make its recipient ignore the peer.
    fn create_verifiable_message(&mut self, cluster: &Cluster) -> Option<Message> {
        let original = self.frames.borrow().values().choose(&mut self.random).unwrap().clone();
        let mutated = self.create_arbitrary_message(cluster)?;
        match mutated {
            Message::LeaderHeartbeat { .. }
            | Message::BuildRequest(_)
            | Message::ProgressRequest { .. }
            | Message::RecoveryRequest(_)
            | Message::StatusRequest { .. }
            | Message::Data(
                DataMessage::StreamStatus(_)
                | DataMessage::Acknowledgement(_)
                | DataMessage::Manifest(_)
                | DataMessage::Request(_)
                | DataMessage::Unavailable(_)
                | DataMessage::Batches(..),
            )
            | Message::SyncRequest { .. } => Some(mutated),
            _ => Some(self.sign_mutation(cluster, borsh::from_slice(&original).unwrap())),
        }
    }

    fn create_arbitrary_message(&mut self, _: &Cluster) -> Option<Message> {
        borsh::from_slice(&mutate_frame(&mut self.random, &self.frames)).ok()
    }

    /// Sends a new message to every node after each `interval`.
    fn send_messages(
        &mut self,
        cluster: &mut Cluster,
        count: usize,
        interval: Duration,
        create_message: fn(&mut Self, &Cluster) -> Option<Message>,
    ) -> Result<(), Violation> {
        let recipients: Vec<_> = cluster.fixture().node_keys.keys().copied().collect();
        for _ in 0..count {
            if let Some(message) = create_message(self, cluster) {
                for &recipient in &recipients {
                    cluster.inject_message(self.node, recipient, message.clone());
                }
            }
            cluster.run_for(interval)?;
        }
        Ok(())
    }
}

/// Restarts every node, and returns the memory that their processes held. It excludes the disks.
fn measure_node_memory(cluster: &mut Cluster) -> i64 {
    let nodes: Vec<_> = cluster.fixture().node_keys.keys().copied().collect();
    let kill_nodes = || nodes.iter().for_each(|&node| cluster.kill_process(node));
    let held_bytes = -allocation_counter::measure(kill_nodes).bytes_current;
    cluster.heal_cluster();
    held_bytes
}

#[test]
fn faulty_peer_of_any_role_causes_no_panic_no_violation_and_no_memory_growth() {
    for (seed, role) in (0..8).zip(Role::ALL.into_iter().cycle()) {
        let node = NodeId::new(role, 0);
        let (mut cluster, frames) = start_cluster(seed, node).unwrap();
        if role == Role::Producer {
            // Its standby leads the next term.
            (0..2).for_each(|index| cluster.kill_process(NodeId::new(Role::Leader, index)));
        }
        let (random, last_block) =
            (ChaCha8Rng::seed_from_u64(seed), cluster.chain().genesis_block());
        let mut peer = FaultyPeer { node, random, frames, last_block };
        let (interval, create) =
            (Duration::from_micros(100), FaultyPeer::create_verifiable_message);
        let result = peer.send_messages(&mut cluster, MESSAGES_PER_FLOOD, interval, create);
        assert_eq!(result, Ok(()), "seed {seed}");
        let held_bytes = measure_node_memory(&mut cluster);
        assert!(
            (1..MAX_HELD_BYTES).contains(&held_bytes),
            "seed {seed}: held_bytes is {held_bytes}"
        );

        // A recipient ignores the peer for 1 s after each message that fails verification.
        let (interval, create) = (Duration::from_millis(100), FaultyPeer::create_arbitrary_message);
        assert_eq!(
            peer.send_messages(&mut cluster, 1_000, interval, create),
            Ok(()),
            "seed {seed}"
        );
        assert_eq!(cluster.run_until_converged(), Ok(()), "seed {seed}");
    }
}

#[test]
fn decoder_accepts_only_canonical_frames_and_allocates_little_for_a_false_length() {
    let (_, frames) = start_cluster(0, NodeId::new(Role::Leader, 0)).unwrap();
    let mut random = ChaCha8Rng::seed_from_u64(0);
    let mut decoded_count = 0;
    for _ in 0..100_000 {
        let frame = mutate_frame(&mut random, &frames);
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
