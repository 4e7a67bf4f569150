//! The lookup of recorded payments by their references.

use hinterland_types::{Height, PaymentRow};
use serde::{Deserialize, Serialize};

/// The limit on the `payments` of a [`PaymentLookupRequest`].
pub const MAX_LOOKUP_PAYMENTS: usize = 500;

/// The request of `POST /v1/clearing/payments/lookup`.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(deny_unknown_fields)]
pub struct PaymentLookupRequest {
    /// At most 500 rows, as `record_payments` would hold them.
    pub payments: Vec<PaymentRow>,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct PaymentLookupResponse {
    /// The height at which the node answered.
    pub height: Height,
    /// One entry per row of the request, which is null if no payment has any of its references. It has no proof.
    pub payments: Vec<Option<RecordedPayment>>,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct RecordedPayment {
    pub payment: PaymentRow,
    /// Whether the row describes this payment, apart from its cycle.
    pub is_repetition: bool,
    pub is_reversed: bool,
}
