//! The lookup of many identities in the permanent record of final results.

use hinterland_types::{Height, Name, QuarterHour, TradeId};
use serde::{Deserialize, Serialize};

/// The limit on the `trade_ids` of all groups of a [`LookupRequest`].
pub const MAX_LOOKUP_IDENTITIES: usize = 10_000;

/// The request of `POST /v1/results/lookup`.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(deny_unknown_fields)]
pub struct LookupRequest {
    /// They hold 1 to 10,000 `trade_ids` in all.
    pub groups: Vec<IdentityGroup>,
}

/// Identities with the same parties.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(deny_unknown_fields)]
pub struct IdentityGroup {
    pub buyer: Name,
    pub seller: Name,
    pub trade_ids: Vec<TradeId>,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct LookupResponse {
    /// The height at which the node answered.
    pub height: Height,
    /// One entry per identity that has a final result, ordered by `index`. It omits an identity whose
    /// pending confirmation is that of the token's subject. An absence has no proof.
    pub results: Vec<RecordedResult>,
}

/// The latest final result of an identity. `POST /v1/results` proves it.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct RecordedResult {
    /// The index of the identity in the request, counted across the groups.
    pub index: usize,
    /// The identity is free only for a later delivery. It is at least that of the result's trade.
    pub delivery_start: QuarterHour,
    pub height: Height,
    pub leaf_index: u32,
}
