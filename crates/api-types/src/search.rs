//! The search of stored blocks for final results that the trade index has dropped.

use hinterland_types::{Height, Name, ProvenResults, QuarterHour, ResultRef, TradeId};
use serde::{Deserialize, Serialize};

/// The limit on `trades` in a [`SearchRequest`].
pub const MAX_SEARCHED_TRADES: usize = 500;

/// An identity, or one use of it.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(deny_unknown_fields)]
pub struct TradeQuery {
    pub buyer: Name,
    pub seller: Name,
    pub trade_id: TradeId,
    /// An identity has at most one final result per delivery. If absent, every delivery matches.
    #[serde(default)]
    pub delivery_start: Option<QuarterHour>,
}

impl TradeQuery {
    /// Returns the party whose results a node searches on behalf of `subject`.
    pub fn select_party(&self, subject: Name) -> Name {
        if subject == self.seller { self.seller } else { self.buyer }
    }

    pub fn matches_result(&self, ResultRef { outcome, trade, .. }: ResultRef) -> bool {
        outcome.is_final()
            && trade.trade_id_bytes() == self.trade_id.as_str().as_bytes()
            && (*trade.buyer, *trade.seller) == (self.buyer, self.seller)
            && self.delivery_start.is_none_or(|start| start == trade.delivery_start)
    }
}

/// The request of `POST /v1/results/search`.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(deny_unknown_fields)]
pub struct SearchRequest {
    /// 1 to 500 entries. The token's subject is a party to all, or all have one buyer.
    /// Those without `delivery_start` have the same parties.
    pub trades: Vec<TradeQuery>,
    /// The lowest height to search.
    pub from_height: Height,
    /// The height after the highest one to search. The node waits for the block before it.
    pub end_height: Height,
}

/// One page of a search, which proceeds to lower heights.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct SearchResponse {
    /// The height at which the node answered.
    pub height: Height,
    /// The lowest height that this page covers, and the `end_height` of the next request.
    pub end_height: Height,
    /// The latest match of each of `trades` within the page, by block. An absence has no proof.
    pub blocks: Vec<ProvenResults>,
}
