//! The results of executed transactions.

use borsh::{BorshDeserialize, BorshSerialize};
use derive_more::Display;
use serde::{Deserialize, Serialize};

/// What the ledger decided about a transaction. Only `Applied` has an effect, and each is final.
#[derive(
    Debug,
    Display,
    Clone,
    Copy,
    PartialEq,
    Eq,
    Serialize,
    Deserialize,
    BorshSerialize,
    BorshDeserialize,
)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(rename_all = "snake_case")]
#[display(rename_all = "snake_case")]
pub enum TransactionOutcome {
    Applied,
    UnknownParticipant,
    /// A participant, an auditor or an operator has the name, or the zone or the cycle exists.
    NameInUse,
    /// A participant, an auditor or an operator has the key.
    KeyInUse,
    /// The limit on participants, auditors, operators, zones or ranges of lost blocks, or on one
    /// participant's agents is reached.
    LimitReached,
    /// A payment with the reference, apart from letter case and spaces, has been recorded, or an equal
    /// payment with a reference that looks alike.
    DuplicateReference,
    /// The payment exceeds the participant's headroom.
    CreditExceeded,
    /// `closes_at` has passed, or the results of `first_delivery` are no longer retained, or
    /// a cycle has fixed the currency.
    TooLate,
    /// The participant has never authorised the agent.
    UnknownAgent,
    /// The change is for another epoch, the resulting nodes break a rule of the genesis file, or the
    /// change to activate or cancel is not pending.
    InvalidNodeChange,
    /// The name to remove is not that of an operator, or not that of an auditor.
    UnknownMember,
    /// There would be fewer operators than `operator_threshold`.
    TooFewOperators,
    UnknownZone,
    /// The `last_height` of the lost blocks is not below the height of the transaction's block.
    InvalidHeightRange,
    /// The same payment has been recorded under the reference, so the row is a repetition.
    AlreadyRecorded,
    /// The participant has no obligation with the payment's direction in the cycle.
    UnknownObligation,
    /// The amount exceeds what is unpaid of the obligation.
    ObligationExceeded,
    /// No payment of rules version 4 has the reference, the participant, the direction and the amount.
    UnknownPayment,
    AlreadyReversed,
    /// The trade is not well formed or is beyond the horizon, or its `location` is not in an earlier block.
    InvalidTrade,
    AlreadyCancelled,
    /// The identity of a trade to book is pending, has a retained result, or has been booked before.
    TradeIdInUse,
    NotSuspended,
    /// The other party of a close-out is no house account, and has not signed.
    NotConfirmed,
    /// No row of `post_entries` has a house account.
    NoHouseAccount,
}
