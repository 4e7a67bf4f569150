//! The JSON bodies of the routes.

use hinterland_types::{
    Account, AccountProof, Amount, Batch, BatchContent, BatchId, BlockHeader, BlockId, ChainId,
    Directory, DirectoryProof, DirectoryState, EarlierPayment, Epoch, FinalityProof, Genesis, Hash,
    Height, Intent, Name, NodeId, NodeStatus, Outcome, Position, ProofError, Receipt,
    SettingsProof, Signature, SignedHeader, SignedProposal, Slot, Timestamp, Trade, TradeId,
    TransactionId, TransactionResult, Vote,
};
use serde::{Deserialize, Serialize};

/// The limit on `leaf_indexes` in a [`ResultsRequest`].
pub const MAX_LEAF_INDEXES: usize = 10_000;

/// The response of `GET /v1/status`, which is public and always has status 200.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct StatusResponse {
    /// Equal to `finalized_height`, and null when that is.
    pub height: Option<Height>,
    pub chain_id: ChainId,
    /// The time that the node's slots follow.
    pub time_ms: Timestamp,
    /// The number of final blocks that the node should hold and has yet to fetch or repair.
    pub missing_block_count: u64,
    /// Whether the node has yet to read its whole log since its start, so that `missing_block_count` may
    /// omit damage.
    pub is_first_scrub_pending: bool,
    /// Whether the node fetches some missing blocks only once its disk has more space.
    #[serde(default)]
    pub is_backfill_paused: bool,
    /// Whether pruning waits at a stored block that is declared lost, and that an archive lacks.
    #[serde(default)]
    pub holds_lost_blocks: bool,
    /// The setting at `height`. It tells a client when to read the directory again.
    pub network_delay_ms: u64,
    /// The latest epoch that the node knows.
    pub epoch: Epoch,
    #[serde(flatten)]
    pub status: NodeStatus,
}

/// The response of `GET /v1/blocks/{height}`, which is public.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct BlockResponse {
    /// The height of the block.
    pub height: Height,
    /// The height at which the node answered.
    pub finalized_height: Height,
    pub block_id: BlockId,
    pub parent_id: BlockId,
    pub slot: Slot,
    pub timestamp_ms: Timestamp,
    pub producer: NodeId,
    /// 0 for the slot's primary.
    pub producer_rank: u16,
    pub confirmation_count: u32,
    pub trade_count: u32,
    pub results_root: Hash,
    pub state_root: Hash,
    pub finality_proof: FinalityProof,
}

/// The response of `GET /v1/accounts/{participant}`, for that participant or an auditor.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct AccountResponse {
    /// The height of the block that `finality_proof` proves. It is at least 1.
    pub height: Height,
    #[serde(flatten)]
    pub account: Account,
    pub proof: AccountProof,
    pub finality_proof: FinalityProof,
    /// The directory of the same block, if the request has `with_directory=true`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub directory: Option<DirectoryResponse>,
}

/// The response of `GET /v1/accounts/{participant}/positions`, for that participant or an auditor.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct PositionsResponse {
    #[serde(flatten)]
    pub proven_account: AccountResponse,
    pub positions: Vec<Position>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(rename_all = "snake_case")]
pub enum TradeState {
    Pending,
    Settled,
    CreditRejected,
    Expired,
    Withdrawn,
    /// The trade settled, as `receipt` proves, and the operators have cancelled it.
    Cancelled,
}

/// The response of `GET /v1/trades/{buyer}/{seller}/{trade_id}`, for an auditor or a participant
/// that may confirm the trade. An unknown trade is [`crate::ErrorCode::UnknownTrade`].
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct TradeResponse {
    /// The height at which the node answered. The result's height is in `receipt`.
    pub height: Height,
    pub status: TradeState,
    pub trade: Trade,
    /// The signer of the pending confirmation, or of the one that produced the result.
    pub submitter: Name,
    /// Present unless `status` is `pending`.
    pub receipt: Option<Receipt>,
}

/// The JSON request of `POST /v1/batches`. With `Content-Type: application/octet-stream` the
/// request is the Borsh encoding of a [`Batch`]. Only `?wait=true` needs a token, the signer's.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(deny_unknown_fields)]
pub struct BatchRequest {
    pub content: BatchContent,
    #[serde(default, skip_serializing_if = "Intent::is_confirm")]
    pub intent: Intent,
    pub signature: Signature,
}

impl From<&Batch> for BatchRequest {
    fn from(batch: &Batch) -> Self {
        Self { content: batch.to_content(), intent: batch.intent(), signature: batch.signature() }
    }
}

/// The response of `POST /v1/batches`, with status 202. The batch is not yet durable.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct BatchAcknowledgement {
    pub batch_id: BatchId,
}

/// The response of `POST /v1/batches?wait=true`, with status 200.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct BatchResponse {
    pub batch_id: BatchId,
    /// The height of the final block that executed the batch.
    pub height: Height,
    /// One entry per trade of the batch, in order.
    pub results: Vec<TradeOutcome>,
    /// With `first_epoch`, the proofs that start a later epoch. The receipts then have none.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub epoch_proofs: Vec<std::sync::Arc<hinterland_types::EpochProof>>,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct TradeOutcome {
    pub trade_id: TradeId,
    pub outcome: Outcome,
    /// Present for a final outcome. For a duplicate it is the receipt of the original result,
    /// unless the node cannot load that block.
    pub receipt: Option<Receipt>,
    /// Present for a duplicate of a trade that the operators have cancelled, in the block at this height.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub cancellation_height: Option<Height>,
}

/// The JSON request of `POST /v1/results`, for an auditor or a participant that may confirm each
/// of the trades. The response is a [`hinterland_types::ProvenResults`] without a summary: Borsh with
/// `Accept: application/octet-stream`, and otherwise a [`ResultsResponse`].
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(deny_unknown_fields)]
pub struct ResultsRequest {
    /// The node waits for this height as it does for `min_height`.
    pub height: Height,
    /// 1 to [`MAX_LEAF_INDEXES`] entries. The results are in increasing order, each once.
    pub leaf_indexes: Vec<u32>,
}

/// The JSON response of `POST /v1/results`.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct ResultsResponse {
    /// The height at which the node answered.
    pub height: Height,
    pub proven_results: hinterland_types::ProvenResults,
}

/// The response of `GET /v1/evidence`, which is public. An auditor's token adds private fields.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct EvidenceResponse {
    pub height: Height,
    pub evidence: Vec<EvidenceRecord>,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct EvidenceRecord {
    pub offender: NodeId,
    #[serde(flatten)]
    pub detail: EvidenceDetail,
}

/// The JSON form of a [`hinterland_types::Evidence`].
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(tag = "kind", rename_all = "snake_case")]
pub enum EvidenceDetail {
    ConflictingBlocks {
        headers: Box<[SignedHeader; 2]>,
    },
    ConflictingProposals {
        proposals: Box<[SignedProposal; 2]>,
    },
    ConflictingVotes {
        votes: Box<[Vote; 2]>,
    },
    InvalidBlock {
        header: Box<SignedHeader>,
        /// For an auditor only, because it may quote a trade.
        reason: Option<String>,
        /// For an auditor only: the hex of the Borsh encoding of the block.
        block: Option<String>,
    },
}

/// When a producer's own block passed each stage, by that producer's wall clock.
#[derive(Debug, Default, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct BlockTiming {
    pub sealed_unix_us: u64,
    pub built_unix_us: u64,
    /// When the producer saw the block's proposal.
    pub proposed_unix_us: u64,
    /// When it saw the block's first certificate.
    pub certified_unix_us: u64,
    /// When it held the finality proof.
    pub finalized_unix_us: u64,
    /// When the block was durable and readable.
    pub published_unix_us: u64,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct TimingRecord {
    pub height: Height,
    pub trade_count: u32,
    #[serde(flatten)]
    pub timing: BlockTiming,
}

/// The response of `GET /v1/timings?from_height=H`, which is public: the most recent final blocks
/// that this producer built, in order of height.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct TimingsResponse {
    pub height: Height,
    pub timings: Vec<TimingRecord>,
}

/// The response of `POST /v1/transactions` and of `GET /v1/transactions/{transaction_id}`.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct TransactionResponse {
    /// The height at which the node answered.
    pub height: Height,
    pub transaction_id: TransactionId,
    pub result: TransactionResult,
    /// The cause of `duplicate_reference`, without a proof. Only a submission that a current operator
    /// has signed gets it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub earlier_payment: Option<EarlierPayment>,
}

/// The response of `GET /v1/directory`, for any member.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct DirectoryResponse {
    /// The height of the block that `finality_proof` proves. It is at least 1.
    pub height: Height,
    pub directory: DirectoryState,
    pub proof: DirectoryProof,
    /// Absent if the block is one of release 0.1.0.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub settings: Option<SettingsProof>,
    pub finality_proof: FinalityProof,
}

impl DirectoryResponse {
    /// Checks the response against `header`, which the caller has proven final. It refuses one without
    /// `settings`, which would let a node conceal every change of them.
    pub fn verify(&self, genesis: &Genesis, header: &BlockHeader) -> Result<Directory, ProofError> {
        let Some(SettingsProof { overrides, secret_digest }) = self.settings.clone() else {
            let actual = "absent".to_owned();
            let expected = "a proof".to_owned();
            return Err(ProofError::WrongField { field: "settings", actual, expected });
        };
        let directory = Directory::from_state(genesis, self.directory.clone(), overrides);
        self.proof.verify(header, &directory, secret_digest).map(|()| directory)
    }
}

/// The response of `GET /v1/clearing`, for an operator or an auditor. It has no proof.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct ClearingResponse {
    pub height: Height,
    /// Payments to participants less payments from them: the negated sum of their cash balances.
    pub cash_balance: Amount,
}
