//! The lookup of many identities in the permanent record of final results.

use hinterland_types::{Height, Name, QuarterHour, ResultLocation, TradeId};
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
    /// That of the result's trade. This and the following fields are null if the identity may have a result,
    /// and the node cannot read that part of its record.
    pub delivery_start: Option<QuarterHour>,
    pub height: Option<Height>,
    pub leaf_index: Option<u32>,
}

impl RecordedResult {
    pub fn get_location(&self) -> Option<ResultLocation> {
        Some(ResultLocation { height: self.height?, leaf_index: self.leaf_index? })
    }
}
