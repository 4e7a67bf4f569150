//! The bodies of the routes that list consecutive blocks.

use borsh::{BorshDeserialize, BorshSerialize};
use hinterland_types::{
    ChainId, Confirmation, Epoch, Height, NodeStatus, ProducerIndex, ProvenResults, SignerSet,
    Slot, Timestamp,
};
use serde::{Deserialize, Serialize};

use crate::{Diagnosis, FeedCursor};

/// A page ends with the block that reaches one of these limits. Clients bound its length by them.
pub const MAX_PAGE_BLOCKS: usize = 1_000;
pub const MAX_PAGE_ENTRIES: usize = 10_000;

/// The JSON response of `GET /v1/feed/page`.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct FeedPageResponse {
    #[serde(flatten)]
    pub page: FeedPage,
    /// The `after_cursor` of the next page, on any node.
    pub cursor: FeedCursor,
}

/// The binary response of `GET /v1/feed/page`: a member's feed for consecutive heights.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, BorshSerialize, BorshDeserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct FeedPage {
    /// The height at which the node answered.
    pub height: Height,
    /// The `from_height` of the next page, on any node.
    pub next_height: Height,
    pub blocks: Vec<FeedPageBlock>,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, BorshSerialize, BorshDeserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct FeedPageBlock {
    pub height: Height,
    pub proven_results: ProvenResults,
    /// The block's confirmations that await the member's own at its end. They have no proof.
    pub awaiting: Vec<Confirmation>,
}

impl FeedPageBlock {
    /// Counts the entries of every list but the siblings, which the results bound.
    pub fn count_entries(&self) -> usize {
        let ProvenResults { summary, results, finality_proof, .. } = &self.proven_results;
        let summary = summary.as_ref().map(|proven| &proven.summary);
        let summary_count =
            summary.map_or(0, |s| s.batch_ids.len() + s.transactions.len() + s.entries.len());
        results.len() + self.awaiting.len() + summary_count + finality_proof.headers.len()
    }
}

/// The response of `GET /v1/overview`, which is public and feeds the dashboard.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct OverviewResponse {
    /// Null while the node answers no reads.
    pub height: Option<Height>,
    pub epoch: Epoch,
    pub chain_id: ChainId,
    pub status: NodeStatus,
    pub diagnosis: Diagnosis,
    pub missing_block_count: u64,
    /// The time since the start of the slot of the node's latest final block. Null without one.
    pub block_age_ms: Option<u64>,
    /// The slot at the node's clock.
    pub current_slot: Slot,
    pub block_interval_ms: u64,
    /// The indexes of the current epoch's producers, in the order of the schedule.
    pub producers: Vec<u16>,
    /// The indexes of the current epoch's validators.
    pub validators: Vec<u16>,
    pub quorum_threshold: usize,
    pub blocks: Vec<BlockOverview>,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct BlockOverview {
    pub epoch: Epoch,
    pub height: Height,
    pub slot: Slot,
    pub timestamp_ms: Timestamp,
    /// When the block became durable and readable on this node, by its clock.
    pub published_ms: Timestamp,
    /// Whether the node was recovering or syncing then.
    pub was_syncing: bool,
    pub producer: ProducerIndex,
    /// 0 for the slot's primary.
    pub producer_rank: u16,
    /// Whether it is the empty block that ends a stall. Any producer may have built that.
    pub is_fallback: bool,
    pub trade_count: u32,
    /// The validators whose votes are in the certificate that finalized the block.
    pub signers: SignerSet,
}
