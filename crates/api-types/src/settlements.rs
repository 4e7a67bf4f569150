//! A participant's settled trades by UTC delivery day, and the proven heads that they must hash to.

use borsh::{BorshDeserialize, BorshSerialize};
use hinterland_types::{FinalityProof, HeadsProof, Height, Timestamp, Trade};
use serde::{Deserialize, Serialize};

/// The limit on the trades of a [`SettlementPage`]. Clients bound its length by it.
pub const MAX_SETTLEMENT_PAGE_TRADES: usize = 20_000;

/// The response of `GET /v1/accounts/{participant}/heads`, for that participant or an auditor.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct HeadsResponse {
    /// The height of the block that `finality_proof` proves.
    pub height: Height,
    pub proof: HeadsProof,
    pub finality_proof: FinalityProof,
}

/// The response of `GET /v1/accounts/{participant}/settlements`. It has no proof.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, BorshSerialize, BorshDeserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct SettlementPage {
    /// The height at which the node answered.
    pub height: Height,
    /// The `from_height` of the next page. In the last page it is above `to_height`.
    pub next_height: Height,
    /// The `from_index` of the next page. It is 0 unless this page ends within a block.
    pub next_index: u32,
    /// Only blocks with a trade are listed.
    pub blocks: Vec<SettlementBlock>,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, BorshSerialize, BorshDeserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct SettlementBlock {
    pub height: Height,
    pub timestamp_ms: Timestamp,
    /// In order of execution.
    pub trades: Vec<Trade>,
}
