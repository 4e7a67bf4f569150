//! A faulty peer that signs its mutations wherever it has the key.

use std::sync::Arc;

use hinterland_consensus::{
    ArchiveStatus, EndorsedItem, Item, Message, Proposal, SignedHeartbeat, Timeout,
};
use hinterland_dissemination::testing::ScriptedStream;
use hinterland_dissemination::{
    Chunk, ChunkRange, DataMessage, Manifest, ManifestStatement, StreamStatus,
};
use hinterland_simulator::Cluster;
use hinterland_types::*;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::frames::{Frames, mutate_frame, mutate_number};

pub struct FaultyPeer {
    pub node: NodeId,
    random: ChaCha8Rng,
    frames: Frames,
    /// A second stream of the peer, if it is a producer.
    pub stream: ScriptedStream,
    /// The last chunk that extends `stream` validly.
    last_chunk: Option<Arc<Chunk>>,
    /// The last block that the peer has signed, which its proposals and blocks may extend.
    last_block: BlockRef,
}

impl FaultyPeer {
    pub fn new(cluster: &Cluster, node: NodeId, seed: u64, frames: Frames) -> Self {
        Self {
            node,
            random: ChaCha8Rng::seed_from_u64(seed),
            frames,
            stream: ScriptedStream::new(ProducerIndex(node.index), seed),
            last_chunk: None,
            last_block: cluster.chain().genesis_block(),
        }
    }

    /// Returns a mutated message whose signatures may be invalid.
    pub fn create_arbitrary_message(&mut self, _: &Cluster) -> Option<Message> {
        let frame = self.frames.choose_frame(&mut self.random);
        borsh::from_slice(&mutate_frame(&mut self.random, frame)).ok()
    }

    /// Returns a mutated message that does not make its recipient ignore the peer. The parts that
    /// only others can sign stay as they are.
    pub fn create_verifiable_message(&mut self, cluster: &Cluster) -> Option<Message> {
        let frame = self.frames.choose_frame(&mut self.random);
        let original = borsh::from_slice(&frame).unwrap();
        let mutated = borsh::from_slice(&mutate_frame(&mut self.random, frame)).ok()?;
        if std::mem::discriminant(&original) != std::mem::discriminant(&mutated) {
            return None;
        }
        match (original, mutated) {
            (Message::Data(original), Message::Data(mutated)) => {
                self.sign_data_message(cluster, original, mutated).map(Message::Data)
            }
            (_, mutated) if is_unsigned(&mutated) => Some(mutated),
            (original, mutated) => self.sign_message(cluster, original, mutated),
        }
    }

    fn sign_message(
        &mut self,
        cluster: &Cluster,
        original: Message,
        mutated: Message,
    ) -> Option<Message> {
        let chain = cluster.chain();
        let keys = &cluster.fixture().node_keys[&self.node];
        let is_producer = self.node.role == Role::Producer;
        Some(match original {
            Message::Vote(vote) if let Some(key) = &keys.voting_key => {
                let data = self.mutate_vote_data(vote.data);
                Message::Vote(Vote { data, share: chain.sign_share(key, &data) }.into())
            }
            Message::Timeout(timeout) if let Some(key) = &keys.voting_key => {
                let Timeout { mut term, progress, .. } = Arc::unwrap_or_clone(timeout);
                mutate_number(&mut self.random, &mut term.0);
                let share = chain.sign_share(key, &TimeoutData { epoch: chain.epoch(), term });
                Message::Timeout(Timeout { term, share, progress }.into())
            }
            Message::Proposal(proposal) if let Some(key) = &keys.leader_key => {
                let mut data = self.mutate_vote_data(proposal.signed.data);
                if self.random.random() {
                    let producer = ProducerIndex(self.random.random_range(0..5));
                    data.block =
                        Proposal::create_assignment(data.justify_block, producer, data.block.slot);
                }
                if chain.get_leader(data.view.term) != self.node {
                    return None;
                }
                let signed = SignedProposal::sign(chain, key, data);
                Message::Proposal(Proposal { signed, ..Arc::unwrap_or_clone(proposal) }.into())
            }
            Message::SignedHeartbeat { .. } if let Some(key) = &keys.leader_key => {
                let Message::SignedHeartbeat { heartbeat, must_relay } = mutated else {
                    return None;
                };
                let data = heartbeat.data;
                (chain.get_leader(data.term) == self.node).then_some(())?;
                let heartbeat = SignedHeartbeat { data, signature: chain.sign(key, &data) }.into();
                Message::SignedHeartbeat { heartbeat, must_relay }
            }
            Message::Block(block) if is_producer => {
                let header = self.mutate_header(block.header());
                Message::Block(self.sign_block(cluster, header, block.batches().to_vec()))
            }
            Message::FallbackBlock(signed) if is_producer => {
                Message::FallbackBlock(self.sign_fallback_block(cluster, &signed.header).into())
            }
            Message::Item(item) => {
                Message::Item(self.sign_item(cluster, Arc::unwrap_or_clone(item)).into())
            }
            Message::ArchiveStatus(..) if self.node.role == Role::Archive => {
                let Message::ArchiveStatus(status, _) = mutated else { return None };
                let status = ArchiveStatus { archive: self.node, ..status };
                Message::ArchiveStatus(status, chain.sign(&keys.network_key, &status))
            }
            original => original,
        })
    }

    fn sign_data_message(
        &mut self,
        cluster: &Cluster,
        original: DataMessage,
        mutated: DataMessage,
    ) -> Option<DataMessage> {
        let chain = cluster.chain();
        let is_producer = self.node.role == Role::Producer;
        Some(match mutated {
            DataMessage::StreamStatus(status) if is_producer => match self.random.random() {
                true => self.stream.create_status(),
                false => {
                    let first_needed = self.last_chunk.as_ref()?.header().first_needed;
                    DataMessage::StreamStatus(StreamStatus {
                        stream: self.stream.id(),
                        first_needed,
                        ..status
                    })
                }
            },
            DataMessage::Chunk(chunk, duty) if is_producer => {
                DataMessage::Chunk(self.sign_chunk(cluster, chunk.payload.clone())?, duty)
            }
            DataMessage::Announcement(_) if is_producer => {
                DataMessage::Announcement(self.sign_chunk(cluster, vec![0])?.signed.clone().into())
            }
            DataMessage::Manifest(manifest) if is_producer => {
                let Manifest { header, mut ranges } = Arc::unwrap_or_clone(manifest);
                let header = self.mutate_header(&header.header);
                let key = cluster.fixture().node_keys[&self.node].producer_key.as_ref().unwrap();
                let header = SignedHeader { signature: chain.sign(key, &header), header };
                if let Some(chunk) = self.last_chunk.as_ref().filter(|_| self.random.random()) {
                    let mut indexes = chunk.id().index..chunk.id().index + 1;
                    mutate_number(&mut self.random, &mut indexes.start);
                    mutate_number(&mut self.random, &mut indexes.end);
                    let inclusions = vec![self.random.random()];
                    let last_digest = chain.compute_digest(chunk.header()).truncate();
                    ranges.push(ChunkRange {
                        stream: self.stream.id(),
                        indexes,
                        last_digest,
                        inclusions,
                    });
                }
                DataMessage::Manifest(Manifest { header, ranges }.into())
            }
            DataMessage::SignedManifest(signed) if is_producer => {
                let ManifestStatement { sequence, is_draft, manifest, .. } =
                    signed.statement.clone();
                let mutated = DataMessage::Manifest(manifest);
                let DataMessage::Manifest(manifest) =
                    self.sign_data_message(cluster, original, mutated)?
                else {
                    return None;
                };
                let statement =
                    ManifestStatement { stream: self.stream.id(), sequence, is_draft, manifest };
                self.stream.sign_manifest(chain, statement)
            }
            DataMessage::Chunk(..)
            | DataMessage::SignedManifest(_)
            | DataMessage::Announcement(_)
            | DataMessage::PayloadIndex(_) => original,
            mutated => mutated,
        })
    }

    /// Returns the next chunk of the stream, with the batches of the latest final block. Or else
    /// one that conflicts with the last, and has `payload` and a mutated header.
    fn sign_chunk(&mut self, cluster: &Cluster, payload: Vec<u8>) -> Option<Arc<Chunk>> {
        let chain = cluster.chain();
        let Some(last) = self.last_chunk.as_ref().filter(|_| self.random.random()) else {
            let mut blocks = cluster.final_blocks().iter().rev().map(|entry| &entry.block);
            let batches = blocks.find(|block| !block.batches().is_empty())?.batches();
            let next_index = self.last_chunk.as_ref().map_or(0, |last| last.id().index + 1);
            self.stream.set_first_needed(next_index.saturating_sub(8));
            self.last_chunk = self.stream.write_run(chain, &batches[..1]).pop();
            return self.last_chunk.clone();
        };
        let mut header = last.header().clone();
        header.id.index += self.random.random_range(0..3);
        if self.random.random_ratio(1, 100) {
            mutate_number(&mut self.random, &mut header.id.index);
        }
        header.previous_digest = chain.compute_digest(last.header());
        header.preceding_count = self.random.random_range(0..3);
        header.following_count = self.random.random_range(0..3);
        Some(self.stream.sign_chunk(chain, header, payload)).filter(|chunk| chunk.verify(chain))
    }

    /// The endorsements of others stay only while the term and the item do.
    fn sign_item(&mut self, cluster: &Cluster, original: EndorsedItem) -> EndorsedItem {
        let mut message = original.clone();
        let standby = self.node.as_producer();
        mutate_number(&mut self.random, &mut message.term.0);
        if let (Item::Block(signed), Some(_)) = (&mut message.item, standby) {
            *signed = self.sign_fallback_block(cluster, &signed.header);
        }
        if message != original {
            message.endorsements.clear();
        }
        if let Some(standby) = standby {
            let key = cluster.fixture().node_keys[&self.node].leader_key.as_ref().unwrap();
            message.add_endorsement(cluster.chain(), standby, key);
        }
        message
    }

    fn mutate_vote_data(&mut self, mut data: VoteData) -> VoteData {
        if self.random.random_bool(0.3) {
            data.block = self.last_block;
        }
        let VoteData { view, block, .. } = &mut data;
        for value in [&mut view.term.0, &mut view.round.0, &mut block.height.0, &mut block.slot.0] {
            mutate_number(&mut self.random, value);
        }
        data
    }

    fn mutate_header(&mut self, header: &BlockHeader) -> BlockHeader {
        let producer = ProducerIndex(self.node.index);
        let mut header = BlockHeader { producer, attempt: self.random.random(), ..header.clone() };
        if self.random.random() {
            header.parent_id = self.last_block.id;
            header.height = Height(self.last_block.height.0.wrapping_add(1));
        }
        mutate_number(&mut self.random, &mut header.height.0);
        mutate_number(&mut self.random, &mut header.slot.0);
        header
    }

    fn sign_fallback_block(&mut self, cluster: &Cluster, header: &BlockHeader) -> SignedHeader {
        let mut header = BlockHeader { producer: ProducerIndex(self.node.index), ..header.clone() };
        header.state_root.0[0] = self.random.random();
        mutate_number(&mut self.random, &mut header.slot.0);
        self.sign_block(cluster, header, Vec::new()).signed_header().clone()
    }

    fn sign_block(
        &mut self,
        cluster: &Cluster,
        header: BlockHeader,
        batches: Vec<Arc<Batch>>,
    ) -> Arc<Block> {
        let block = cluster.fixture().sign_block(header, batches);
        self.last_block = block.to_ref();
        block
    }
}

/// Returns whether a recipient verifies nothing in `message` before it uses it. It does not ignore a
/// peer whose answer to a sync request is false.
fn is_unsigned(message: &Message) -> bool {
    matches!(
        message,
        Message::LeaderHeartbeat { .. }
            | Message::BuildRequest(_)
            | Message::ProposedBlock { .. }
            | Message::ProgressRequest { .. }
            | Message::RecoveryRequest(_)
            | Message::StatusRequest { .. }
            | Message::SyncRequest { .. }
            | Message::SyncProgress(..)
            | Message::SyncStatus(_)
            | Message::FinalizedBlocks(_)
            | Message::SnapshotRequest(_)
            | Message::Snapshot { .. }
            | Message::EpochRequest(_)
    )
}
