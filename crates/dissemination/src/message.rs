//! The messages of the data path.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use hinterland_types::{Batch, BlockId, Hash, Height, NodeId, ProducerIndex};

use crate::{
    AcknowledgementBundle, Chunk, ChunkId, Lag, Manifest, PayloadIndex, SignedChunkHeader,
    SignedManifest, StreamId, Tag,
};

/// Orders blocks by height, so that a parent precedes its children.
pub type BlockKey = (Height, BlockId);

#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum DataMessage {
    /// From a producer to every node on connecting, and periodically to those that may lack chunks.
    StreamStatus(StreamStatus),
    /// From its producer to two relays per group, from a relay to its group, or after a `Request`.
    Chunk(Arc<Chunk>, RelayDuty),
    /// To the group of a node that holds a chunk which the others may lack.
    Announcement(Arc<SignedChunkHeader>),
    /// From a validator to every producer.
    Acknowledgement(Arc<Acknowledgement>),
    /// From the block's producer to every node.
    Manifest(Arc<Manifest>),
    Request(Item),
    /// The answer to a `Request` for an item that the sender lacks.
    Unavailable(Item),
    PayloadIndex(Arc<PayloadIndex>),
    /// The answer to a request for [`Item::Batches`]. It may omit the last ones.
    Batches(Item, Vec<Arc<Batch>>),
    /// The manifest of a [`hinterland_types::Draft`], from its producer to every node.
    Draft(Arc<Manifest>),
    /// From a node that is catching up or has just caught up, to its group and the producers.
    LagNotice(Lag),
    /// From a validator of a large network to a producer. It is the secret key of their tags.
    SharedKey(Hash),
    /// From a validator to its group's collector.
    TaggedAcknowledgement(Arc<TaggedAcknowledgement>),
    /// From a producer to a validator whose collected acknowledgement is overdue.
    AcknowledgementRequest,
    /// From a collector to every producer.
    AcknowledgementBundle(Arc<AcknowledgementBundle>),
    /// Stands for a `Manifest` or a `Draft` in a large network. From its producer to two relays per group, and
    /// from those to the other validators.
    SignedManifest(Arc<SignedManifest>),
}

/// How the transport queues a message.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum TrafficClass {
    /// Small, and never queued behind the other classes.
    Control,
    /// The streams of the producers take turns, and a slow receiver loses chunks.
    Stream(ProducerIndex),
    Bulk,
}

impl DataMessage {
    pub fn get_class(&self) -> TrafficClass {
        match self {
            // A repair must not wait in the queue of relayed chunks that has made it necessary.
            Self::Chunk(_, RelayDuty::Repair) => TrafficClass::Bulk,
            Self::Chunk(chunk, _) => TrafficClass::Stream(chunk.id().stream.producer),
            Self::PayloadIndex(_) | Self::Batches(..) => TrafficClass::Bulk,
            Self::StreamStatus(_)
            | Self::Announcement(_)
            | Self::Acknowledgement(_)
            | Self::SharedKey(_)
            | Self::TaggedAcknowledgement(_)
            | Self::AcknowledgementBundle(_)
            | Self::SignedManifest(_)
            | Self::AcknowledgementRequest
            | Self::Manifest(_)
            | Self::Draft(_)
            | Self::LagNotice(_)
            | Self::Request(_)
            | Self::Unavailable(_) => TrafficClass::Control,
        }
    }
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct StreamStatus {
    pub stream: StreamId,
    /// As in [`crate::ChunkHeader::first_needed`].
    pub first_needed: u64,
    /// The number of chunks that had been sent at the previous status, which should all have arrived.
    pub sent_count: u64,
}

/// What a validator does with a chunk that comes directly from its producer.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum RelayDuty {
    None,
    Forward,
    /// Announces the chunk, unless the first relay's copy arrives soon.
    Announce,
    /// Nothing, because the chunk answers or anticipates a request.
    Repair,
    /// Passes the chunk to the listed members of its row. It and they then do the task in their groups.
    Row(RelayTask, Vec<(NodeId, Tag)>),
    /// From the first member of the row, with the producer's tag for the recipient.
    Delegated(RelayTask, Tag),
}

/// What a relay does for its group: [`RelayDuty::Forward`] or [`RelayDuty::Announce`].
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum RelayTask {
    Forward,
    Announce,
}

impl From<RelayTask> for RelayDuty {
    fn from(task: RelayTask) -> Self {
        match task {
            RelayTask::Forward => Self::Forward,
            RelayTask::Announce => Self::Announce,
        }
    }
}

/// An acknowledgement that a collector can drop or delay, but neither change nor repeat.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct TaggedAcknowledgement {
    pub validator: NodeId,
    /// Rises with each acknowledgement under one key.
    pub sequence: u64,
    pub acknowledgement: Arc<Acknowledgement>,
    pub tags: Vec<(ProducerIndex, Tag)>,
}

#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Acknowledgement {
    pub positions: Vec<(StreamId, StreamOffset)>,
    /// The number of confirmations that the validator replays within the replay budget.
    pub replay_capacity: u32,
}

/// States that a node holds one version of every needed chunk below `chunk_count`.
#[derive(
    Debug, Default, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize,
)]
pub struct StreamOffset {
    pub chunk_count: u64,
    /// The first 16 bytes of the digest of the last of them.
    pub digest: u128,
}

/// What a node can request from a peer.
#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub enum Item {
    Chunk(ChunkId),
    PayloadIndex(BlockKey),
    /// The batches at these indexes of the block.
    Batches(BlockKey, Vec<u32>),
}

/// A message that no honest peer sends.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum DataError {
    #[error("chunk {index} of producer {producer} does not verify")]
    InvalidChunk { producer: ProducerIndex, index: u64 },
    #[error("a relayed manifest of producer {producer} does not verify")]
    InvalidManifest { producer: ProducerIndex },
    #[error("the payload index of height {height} does not match its signed header")]
    InvalidPayloadIndex { height: Height },
}

impl DataError {
    pub(crate) fn for_chunk(id: ChunkId) -> Self {
        Self::InvalidChunk { producer: id.stream.producer, index: id.index }
    }
}
