//! The messages between nodes.

use std::collections::BTreeSet;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use hinterland_types::{
    AggregateSignature, Batch, Block, BlockHeader, BlockId, BlockRef, Epoch, EpochProof, Evidence,
    FinalizedBlock, Hash, Height, MAX_BATCH_CONFIRMATIONS, MAX_BLOCK_BYTES, NodeId, Nonce,
    ProducerIndex, QuorumCertificate, Signable, Signature, SignatureShare, SignedHeader,
    SignedProposal, Slot, Term, TimeoutCertificate, Timestamp, View, Vote,
};

use crate::{SnapshotPart, SnapshotRequest};

/// Changes whenever nodes of the previous version could not decode a [`Message`].
pub const PROTOCOL_VERSION: u32 = 3;
/// The size at which a [`Message::FinalizedBlocks`] takes no further block.
pub const SYNC_RESPONSE_BYTES: usize = 4 * 1024 * 1024;
/// The size at which a [`Message::Batches`] of the stream takes no further batch.
pub const MAX_STREAM_MESSAGE_BYTES: usize = 1024 * 1024;
/// The smallest limit on a block with batches, in confirmations.
pub(crate) const MIN_SIZE_LIMIT: u32 = 200;
pub const MAX_CONTROL_MESSAGE_BYTES: usize = 256 * 1024;
/// The largest block with its results, after a full sync response of other blocks.
pub const MAX_BULK_MESSAGE_BYTES: usize = MAX_BLOCK_BYTES + 32 * 1024 * 1024;

#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Message {
    /// From the leader of `term` to the validators. A standby that asks to hand back to a dedicated
    /// leader names that leader's term.
    LeaderHeartbeat {
        term: Term,
        handover_term: Option<Term>,
    },
    /// From a producer or a dedicated leader that has caught up, to every leader.
    Heartbeat,
    /// From the producer that accepted the batches to every node, or after a `BatchRequest`.
    Batches(Vec<Arc<Batch>>),
    /// From the leader to a producer.
    BuildRequest(BuildRequest),
    /// From its producer to every node, from the leader in place of a dead producer, or from any node
    /// after a `BlockRequest`.
    Block(Arc<Block>),
    /// The form in which a block whose batches have been streamed is sent to every node.
    CompactBlock(Arc<CompactBlock>),
    /// From the leader to every node.
    Proposal(Arc<Proposal>),
    /// From a validator to the leader.
    Vote(Arc<Vote>),
    /// The sender's highest certificates.
    Progress(Arc<Progress>),
    /// Asks for the recipient's `Progress` if it has finalized more than `finalized_height`.
    ProgressRequest {
        finalized_height: Height,
    },
    /// From a validator to every leader.
    Timeout(Arc<Timeout>),
    /// From any leader to the validators: f + 1 timeouts, which they join.
    TimeoutJoin(Arc<TimeoutCertificate>),
    /// From a producer whose blocks the leader of `term` keeps omitting, to the validators.
    Complaint {
        term: Term,
    },
    /// From a starting node to every leader.
    RecoveryRequest(Nonce),
    /// From any leader to the validators, with the Merkle root of the nonces that it has received
    /// and the view of its highest certificate.
    StatusRequest {
        nonce_root: Hash,
        high_view: View,
    },
    Status(Arc<Status>),
    RecoveryCertificate(Arc<RecoveryCertificate>),
    /// Asks for an unfinalized block.
    BlockRequest {
        height: Height,
        block_id: BlockId,
    },
    SyncRequest {
        first_height: Height,
        max_count: u32,
    },
    FinalizedBlocks(Vec<FinalizedBlock>),
    Evidence(Evidence),
    SnapshotRequest(SnapshotRequest),
    /// The answer to `request`. `None` if the sender lacks the part.
    Snapshot {
        request: SnapshotRequest,
        part: Option<Arc<SnapshotPart>>,
    },
    /// From an archive to its peers, and from the leaders and producers to the validators.
    ArchiveStatus(ArchiveStatus, Signature),
    /// From a node that has entered an epoch, to its peers and to any that lags.
    EpochProof(Arc<EpochProof>),
    /// Asks for the proof that ends the epoch.
    EpochRequest(Epoch),
    /// From the producer that accepted the batch and cannot stream it yet, to the other producers.
    Backlog(Arc<Batch>),
    /// From a producer to one validator of a relay group, and from that one to the others.
    RelayedBatches(Arc<RelayedBatches>),
    /// Asks for the batches at `indexes` of an unfinalized block.
    BatchRequest {
        height: Height,
        block_id: BlockId,
        indexes: BTreeSet<u32>,
    },
}

impl Message {
    /// Returns whether the message carries trades or follows them. The transport must not queue
    /// other messages behind those.
    pub fn is_bulk(&self) -> bool {
        matches!(
            self,
            Self::Batches(_)
                | Self::Backlog(_)
                | Self::RelayedBatches(_)
                | Self::CompactBlock(_)
                | Self::Block(_)
                | Self::FinalizedBlocks(_)
                | Self::Evidence(_)
                | Self::Snapshot { .. }
        )
    }
}

#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct CompactBlock {
    pub header: SignedHeader,
    /// Each covers the id and the signature of a batch.
    pub batch_digests: Vec<Hash>,
}

#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RelayedBatches {
    pub source: ProducerIndex,
    /// The finalized height of `source` when it sent the message.
    pub finalized_height: Height,
    pub batches: Vec<Arc<Batch>>,
    /// Covers `finalized_height` and `batches`, under the `network_key` of `source`.
    pub signature: Signature,
}

/// Asks a producer to seal a child of `parent` once `slot` has started.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct BuildRequest {
    pub term: Term,
    pub slot: Slot,
    pub parent: BlockRef,
    /// The limit on `confirmation_count`, which a single batch may exceed. 0 asks for no batch.
    pub size_limit: u32,
}

impl BuildRequest {
    pub(crate) fn is_for_empty_block(&self) -> bool {
        self.size_limit == 0
    }

    /// Returns whether an honest answer to this request can have the size of `header`.
    pub(crate) fn admits_size(&self, header: &BlockHeader) -> bool {
        let batch_limit =
            if self.is_for_empty_block() { 0 } else { MAX_BATCH_CONFIRMATIONS as u32 };
        header.confirmation_count <= self.size_limit.max(batch_limit)
    }
}

#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Proposal {
    pub signed: SignedProposal,
    pub justify: QuorumCertificate,
    /// The leader's current block size limit. Producers size their mempools by it.
    pub size_limit: u32,
}

/// The certificates that prove how far the chain has advanced.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Progress {
    pub high_qc: QuorumCertificate,
    /// The certificate that finalizes the greatest height, unless that is `high_qc`.
    pub finalizing_qc: Option<QuorumCertificate>,
    /// The certificate that started the current term, unless `high_qc` is from that term.
    pub timeout_certificate: Option<TimeoutCertificate>,
}

#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Timeout {
    /// The term to enter.
    pub term: Term,
    pub share: SignatureShare,
    /// Whether the sender has seen no new final block for the stall timeout.
    pub is_stalled: bool,
    pub progress: Progress,
}

/// States that, after the nonces under `nonce_root` were chosen, the signer had a safety record
/// and knew no certificate above `high_view`.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct StatusData {
    pub epoch: Epoch,
    pub nonce_root: Hash,
    pub high_view: View,
}

impl Signable for StatusData {
    const DOMAIN: &'static str = "hinterland/status";
}

#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Status {
    pub nonce_root: Hash,
    /// Signs the [`StatusData`] with the greater of the requested view and that of
    /// `progress.high_qc`, so that most statuses fit into one aggregate.
    pub share: SignatureShare,
    pub progress: Progress,
}

/// The statuses that a starting node needs, aggregated by a leader that it need not trust.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RecoveryCertificate {
    /// The recipient's nonce, which may be that of an earlier start.
    pub nonce: Nonce,
    pub nonce_count: u32,
    pub nonce_index: u32,
    /// The Merkle path of the recipient's nonce.
    pub nonce_path: Vec<Hash>,
    /// One aggregate per reported `high_view`.
    pub statuses: Vec<(View, AggregateSignature)>,
    /// Its `high_qc` is at least as high as every reported view.
    pub progress: Progress,
}

/// States that at `timestamp` the archive durably held every block up to `height`.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ArchiveStatus {
    pub archive: NodeId,
    pub height: Height,
    pub timestamp: Timestamp,
}

impl Signable for ArchiveStatus {
    const DOMAIN: &'static str = "hinterland/archive-status";
}
