//! The limits on transactions.

use std::time::Duration;

use crate::{Amount, MAX_OPERATOR_COUNT};

/// How far `expires_at` of a participant's transaction may be after the block that executes it.
pub const MAX_PARTICIPANT_TRANSACTION_LIFETIME: Duration = Duration::from_hours(1);
/// How long after `expires_at` the result of a participant's transaction can be looked up.
pub(super) const PARTICIPANT_RECORD_RETENTION: Duration = Duration::from_hours(1);
/// How far `closes_at` of a gate extension may be after its `first_delivery`.
pub const MAX_GATE_EXTENSION: Duration = Duration::from_hours(24);
/// The longest references then fit in `MAX_BATCH_BYTES`.
pub const MAX_REVEALED_REFERENCE_COUNT: usize = 250;
pub const MAX_PAYMENT_AMOUNT: Amount = Amount(10i128.pow(20));
/// An old and a new key of every operator. It bounds the work of a request.
pub const MAX_EXAMINED_SIGNATURES: usize = 2 * MAX_OPERATOR_COUNT;
