//! The messages between nodes.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use hinterland_dissemination::{DataMessage, TrafficClass};
use hinterland_types::{
    AggregateSignature, ArchivedHeights, Block, BlockHeader, BlockId, BlockRef, Epoch, EpochProof,
    Evidence, ForkProof, Hash, Height, MAX_BLOCK_BYTES, NodeId, Nonce, ProducerIndex,
    QuorumCertificate, ReadinessSignature, Signable, Signature, SignatureShare, SignedHeader,
    SignedProposal, Slot, Term, TimeoutCertificate, Timestamp, View, Vote,
};

use crate::{
    EndorsedItem, SignedHeartbeat, SnapshotPart, SnapshotRequest, SyncItem, SyncKind, SyncProgress,
    SyncStatus, SyncedBlock,
};

/// The size at which a [`Message::FinalizedBlocks`] takes no further block.
pub const SYNC_RESPONSE_BYTES: usize = 4 * 1024 * 1024;
pub const MAX_CONTROL_MESSAGE_BYTES: usize = 256 * 1024;
/// The largest block with its results, after a full sync response of other blocks.
pub const MAX_BULK_MESSAGE_BYTES: usize = MAX_BLOCK_BYTES + 32 * 1024 * 1024;

#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Message {
    /// From the leader of `term` to the validators. A standby that asks to hand back to a dedicated
    /// leader names that leader's term.
    LeaderHeartbeat {
        term: Term,
        handback_term: Option<Term>,
    },
    /// From a producer or a dedicated leader that has caught up, to every leader.
    Heartbeat,
    Data(DataMessage),
    /// From the leader to a producer.
    BuildRequest(BuildRequest),
    /// A whole block. The data path delivers the blocks that it has assembled in this form. No honest
    /// node sends one to a peer.
    Block(Arc<Block>),
    /// From its producer to every node, and from a leader that proposes it.
    FallbackBlock(Arc<SignedHeader>),
    /// From the leader to every node.
    Proposal(Arc<Proposal>),
    /// From the leader to the nodes that may lack the block of a proposal that it has sent ahead.
    ProposedBlock {
        view: View,
        block: BlockRef,
    },
    /// From a validator to the collectors.
    Vote(Arc<Vote>),
    /// From a validator to a leader whose proposal has a lower justification.
    Lock(Arc<QuorumCertificate>),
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
    /// From a producer whose blocks the leader keeps omitting, to the validators.
    Complaint,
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
    SyncRequest {
        first_height: Height,
        max_count: u32,
        kind: SyncKind,
    },
    FinalizedBlocks(Vec<Arc<SyncedBlock>>),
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
    /// From the recipient of a `SyncRequest` or a `SnapshotRequest`.
    SyncProgress(SyncItem, SyncProgress),
    /// From a node that is catching up to the peers of its region, and `None` once it has caught up.
    SyncStatus(Option<Arc<SyncStatus>>),
    /// In an attempt, from a validator to the standbys and from a standby to the validators.
    Item(Arc<EndorsedItem>),
    /// From a standby to the validators: a lengthened attempt is no longer needed.
    Resume,
    /// A producer's [`Self::Heartbeat`] to the leader on a second connection, because the retransmission
    /// of one packet can delay a connection for longer than the heartbeat timeout.
    BulkHeartbeat,
    /// From a node of the next epoch to the producers, while a change is pending.
    Readiness {
        change_digest: Hash,
        signature: ReadinessSignature,
    },
    /// Replaces [`Self::LeaderHeartbeat`] in a large network. With `must_relay`, it is from the leader to a
    /// validator that passes it to its group.
    SignedHeartbeat {
        heartbeat: Arc<SignedHeartbeat>,
        must_relay: bool,
    },
    /// From a validator whose relayed heartbeats are late, to the leader.
    HeartbeatRequest,
    /// From a halted node to its peers.
    ForkProof(Arc<ForkProof>),
}

impl Message {
    pub fn for_fallback_block(block: &Block) -> Self {
        Self::FallbackBlock(block.signed_header().clone().into())
    }

    pub fn get_class(&self) -> TrafficClass {
        match self {
            Self::Data(message) => message.get_class(),
            Self::Block(_)
            | Self::FinalizedBlocks(_)
            | Self::Evidence(_)
            | Self::ForkProof(_)
            | Self::BulkHeartbeat
            | Self::Snapshot { .. } => TrafficClass::Bulk,
            Self::LeaderHeartbeat { .. }
            | Self::SignedHeartbeat { .. }
            | Self::HeartbeatRequest
            | Self::Heartbeat
            | Self::BuildRequest(_)
            | Self::FallbackBlock(_)
            | Self::Proposal(_)
            | Self::ProposedBlock { .. }
            | Self::Vote(_)
            | Self::Lock(_)
            | Self::Progress(_)
            | Self::ProgressRequest { .. }
            | Self::Timeout(_)
            | Self::TimeoutJoin(_)
            | Self::Complaint
            | Self::Item(_)
            | Self::Resume
            | Self::RecoveryRequest(_)
            | Self::StatusRequest { .. }
            | Self::Status(_)
            | Self::RecoveryCertificate(_)
            | Self::SyncRequest { .. }
            | Self::SyncProgress(..)
            | Self::SyncStatus(_)
            | Self::SnapshotRequest(_)
            | Self::ArchiveStatus(..)
            | Self::Readiness { .. }
            | Self::EpochProof(_)
            | Self::EpochRequest(_) => TrafficClass::Control,
        }
    }

    /// Returns whether the driver sends a second copy on the bulk connection. A bare quorum needs each
    /// message of an attempt from or at every validator, and one retransmission outlasts a step.
    pub fn has_bulk_copy(&self) -> bool {
        match self {
            Self::Item(_) => true,
            Self::Vote(vote) => vote.data.view.term.is_attempt(),
            Self::Timeout(timeout) => timeout.term.is_attempt(),
            Self::Progress(progress) => {
                let started_term = progress.timeout_certificate.as_ref().map(|tc| tc.data.term);
                started_term.unwrap_or(progress.high_qc.view().term).is_attempt()
            }
            _ => false,
        }
    }

    /// Returns the header of the regular block that the message delivers, in any form.
    pub fn find_block_header(&self) -> Option<&BlockHeader> {
        match self {
            Self::Block(block) => Some(block.header()),
            Self::Data(DataMessage::Manifest(manifest)) => Some(&manifest.header.header),
            Self::Data(DataMessage::SignedManifest(signed)) if !signed.statement.is_draft => {
                Some(&signed.statement.manifest.header.header)
            }
            Self::Data(DataMessage::PayloadIndex(index)) => Some(&index.header.header),
            _ => None,
        }
    }
}

/// Asks a producer to seal a child of `parent` once `slot` has started.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct BuildRequest {
    pub term: Term,
    pub slot: Slot,
    pub parent: BlockRef,
    /// Whether every producer is asked, because the slot's block is late.
    pub is_overdue: bool,
}

#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Proposal {
    /// Its `block` is a block, or the result of [`Proposal::create_assignment`].
    pub signed: SignedProposal,
    pub justify: QuorumCertificate,
}

impl Proposal {
    /// Returns what stands for the child of `parent` that `producer` will build in `slot`. Its `id`
    /// is the index of `producer` followed by zeros, which no hash yields. So two conflicting
    /// proposals are evidence, whether or not they are sent ahead.
    pub fn create_assignment(parent: BlockRef, producer: ProducerIndex, slot: Slot) -> BlockRef {
        let mut id = BlockId::ZERO;
        id.0[..2].copy_from_slice(&producer.0.to_le_bytes());
        BlockRef { height: parent.height.next(), slot, id }
    }

    /// Returns `None` if the proposal names its block.
    pub fn find_assigned_producer(&self) -> Option<ProducerIndex> {
        let [low, high, rest @ ..] = self.signed.data.block.id.0;
        (rest == [0; _]).then(|| ProducerIndex(u16::from_le_bytes([low, high])))
    }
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

impl Progress {
    pub fn for_qc(high_qc: QuorumCertificate) -> Self {
        Self { high_qc, finalizing_qc: None, timeout_certificate: None }
    }

    /// Returns the greatest height that the certificates claim to finalize.
    pub fn get_final_height(&self) -> Height {
        let qcs = [&self.high_qc].into_iter().chain(&self.finalizing_qc);
        qcs.filter_map(|qc| Some(qc.get_finalized_block()?.height)).max().unwrap_or_default()
    }
}

#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Timeout {
    /// The term to enter.
    pub term: Term,
    pub share: SignatureShare,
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

/// States that at `timestamp` the archive durably held the blocks at `heights`.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ArchiveStatus {
    pub archive: NodeId,
    /// An archive that does not know the latest restore may hold other blocks.
    pub epoch: Epoch,
    pub heights: ArchivedHeights,
    pub timestamp: Timestamp,
}

impl Signable for ArchiveStatus {
    const DOMAIN: &'static str = "hinterland/archive-status";
}
