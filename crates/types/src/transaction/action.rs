//! What a transaction changes, who signs it, and the values that it may have.

use borsh::{BorshDeserialize, BorshSerialize};
use derive_more::Display;
use serde::{Deserialize, Serialize};

use crate::genesis_validation::{
    check_network_delay, check_pending_quota, check_price_limit, check_quantity_limit,
};
use crate::payment::check_payment_amount;
use crate::{
    Amount, Currency, DeliveryDay, Epoch, GateExtension, Height, LostBlocks, MAX_CREDIT_LIMIT,
    Name, NodeChange, PaymentDirection, PaymentReference, PaymentRow, Price, PublicKey, Quantity,
    ReadinessSignature, ResultLocation, RiskPrice, Trade, TransferRow,
};

use super::error::TransactionError;
use super::limits::{MAX_GATE_EXTENSION, MAX_REVEALED_REFERENCE_COUNT};

/// A change to the ledger. The index of a variant is its tag in the binary encoding.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, BorshSerialize, BorshDeserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(tag = "type", rename_all = "snake_case", deny_unknown_fields)]
pub enum AdminAction {
    AdmitParticipant {
        participant: Name,
        public_key: PublicKey,
        credit_limit: Amount,
    },
    SuspendParticipant {
        participant: Name,
    },
    ReinstateParticipant {
        participant: Name,
    },
    SetCreditLimit {
        participant: Name,
        credit_limit: Amount,
    },
    RotateKey {
        participant: Name,
        public_key: PublicKey,
    },
    ExtendGate(GateExtension),
    RecordPayment {
        participant: Name,
        direction: PaymentDirection,
        amount: Amount,
        reference: PaymentReference,
    },
    AuthoriseAgent {
        participant: Name,
        agent: Name,
    },
    RevokeAgent {
        participant: Name,
        agent: Name,
    },
    /// Becomes the pending change. Its checks cost time, so they follow those of the signatures.
    ChangeNodes(NodeChange),
    AddOperator {
        operator: Name,
        public_key: PublicKey,
    },
    RemoveOperator {
        operator: Name,
    },
    SetOperatorThreshold {
        operator_threshold: u32,
    },
    AddAuditor {
        auditor: Name,
        public_key: PublicKey,
    },
    RemoveAuditor {
        auditor: Name,
    },
    AddZone {
        zone: Name,
    },
    SuspendZone {
        zone: Name,
    },
    ReinstateZone {
        zone: Name,
    },
    SetPriceLimit {
        price_limit: Price,
    },
    SetQuantityLimit {
        quantity_limit: Quantity,
    },
    SetPendingQuota {
        pending_quota: u32,
    },
    SetNetworkDelay {
        network_delay_ms: u64,
    },
    /// Supplies the references of payments from before rules version 3, so that the ledger can record
    /// their canonical forms. It needs no signature, because each must match its stored hash.
    RevealReferences {
        references: Vec<PaymentReference>,
    },
    /// Replaces each earlier declaration that it overlaps.
    DeclareLostBlocks(LostBlocks),
    SetCollateral {
        participant: Name,
        collateral: Amount,
    },
    SetRiskPrice(RiskPrice),
    SetCurrency {
        currency: Currency,
    },
    /// Moves each participant's cash balance into an obligation.
    CloseCycle {
        cycle: Name,
        value_date: DeliveryDay,
    },
    /// Each payment has its own outcome.
    RecordPayments {
        payments: Vec<PaymentRow>,
    },
    /// Undoes the payment with these fields, whatever the credit. Its reference stays used.
    ReversePayment {
        participant: Name,
        direction: PaymentDirection,
        amount: Amount,
        reference: PaymentReference,
    },
    /// Reverses the trade that settled at `location`. The ledger no longer has its terms, so the signers
    /// check them against its receipt.
    CancelTrade {
        trade: Box<Trade>,
        location: ResultLocation,
        /// The epoch that the latest restore had started when the signers checked the receipt, or 0.
        /// After a later restore, `location` may denote another result.
        restore_epoch: Epoch,
        replacement: Option<Box<Trade>>,
    },
    /// Admits a participant that belongs to the clearing house, such as its default fund.
    OpenHouseAccount {
        participant: Name,
        public_key: PublicKey,
        credit_limit: Amount,
    },
    /// Moves cash between members and house accounts. The amounts sum to zero.
    PostEntries {
        reference: PaymentReference,
        entries: Vec<TransferRow>,
    },
    /// Books trades of the suspended `participant`, each with its own outcome. The other party is a
    /// house account or `confirmed_by`, who signs too.
    CloseOut {
        participant: Name,
        confirmed_by: Option<Name>,
        trades: Vec<Trade>,
    },
    /// Ends the epoch with the pending change. It needs no operator's signature.
    ActivateChange {
        change: NodeChange,
        signatures: Vec<ReadinessSignature>,
    },
    /// Discards the pending change.
    CancelChange {
        /// The epoch that the change would end.
        epoch: Epoch,
    },
}

/// Who signs an action.
#[derive(Debug, Display, Clone, Copy, PartialEq, Eq, std::hash::Hash)]
pub enum Authority {
    /// `operator_threshold` of the directory's operators.
    #[display("the operators")]
    Operators,
    #[display("participant {_0}")]
    Participant(Name),
}

impl AdminAction {
    pub fn get_authority(&self) -> Authority {
        match *self {
            Self::AuthoriseAgent { participant, .. } | Self::RevokeAgent { participant, .. } => {
                Authority::Participant(participant)
            }
            _ => Authority::Operators,
        }
    }

    /// Returns the participant whose summary lists the transaction. A clearing action has none.
    pub fn get_participant(&self) -> Option<Name> {
        match *self {
            Self::AdmitParticipant { participant, .. }
            | Self::SuspendParticipant { participant }
            | Self::ReinstateParticipant { participant }
            | Self::SetCreditLimit { participant, .. }
            | Self::RotateKey { participant, .. }
            | Self::RecordPayment { participant, .. }
            | Self::AuthoriseAgent { participant, .. }
            | Self::RevokeAgent { participant, .. } => Some(participant),
            _ => None,
        }
    }

    /// Returns whether the action changes the [`crate::Settings`], which rules version 1 lacks.
    pub fn changes_settings(&self) -> bool {
        self.get_participant().is_none()
            && !matches!(
                self,
                Self::ExtendGate(_)
                    | Self::ChangeNodes(_)
                    | Self::RevealReferences { .. }
                    | Self::DeclareLostBlocks(_)
                    | Self::ActivateChange { .. }
                    | Self::CancelChange { .. }
            )
    }

    /// Checks the values whose validity depends on no state.
    pub fn check_values(&self) -> Result<(), TransactionError> {
        use TransactionError as Error;
        match *self {
            Self::AdmitParticipant { public_key, .. }
            | Self::RotateKey { public_key, .. }
            | Self::OpenHouseAccount { public_key, .. }
            | Self::AddOperator { public_key, .. }
            | Self::AddAuditor { public_key, .. }
                if public_key.has_small_order() =>
            {
                Err(Error::SmallOrderKey { public_key })
            }
            Self::AdmitParticipant { credit_limit, .. }
            | Self::SetCreditLimit { credit_limit, .. }
            | Self::OpenHouseAccount { credit_limit, .. }
                if !(Amount(0)..=MAX_CREDIT_LIMIT).contains(&credit_limit) =>
            {
                Err(Error::InvalidCreditLimit { credit_limit })
            }
            Self::ExtendGate(GateExtension { first_delivery, closes_at })
                if closes_at.0 > first_delivery.start() + MAX_GATE_EXTENSION =>
            {
                Err(Error::ExtensionTooLong { closes_at })
            }
            Self::RecordPayment { amount, .. } => check_payment_amount(amount),
            Self::SetOperatorThreshold { operator_threshold: 0 } => Err(Error::ZeroThreshold),
            Self::AuthoriseAgent { participant, agent } if participant == agent => {
                Err(Error::OwnAgent { agent })
            }
            Self::RevealReferences { ref references }
                if references.len() > MAX_REVEALED_REFERENCE_COUNT =>
            {
                Err(Error::TooManyReferences { count: references.len() })
            }
            Self::DeclareLostBlocks(LostBlocks { first_height, last_height, .. })
                if !(Height(1)..=last_height).contains(&first_height) =>
            {
                Err(Error::InvalidHeightRange { first_height, last_height })
            }
            Self::SetPriceLimit { price_limit } => Ok(check_price_limit(price_limit)?),
            Self::SetQuantityLimit { quantity_limit } => Ok(check_quantity_limit(quantity_limit)?),
            Self::SetPendingQuota { pending_quota } => Ok(check_pending_quota(pending_quota)?),
            Self::SetNetworkDelay { network_delay_ms } => {
                Ok(check_network_delay(network_delay_ms)?)
            }
            _ => self.check_clearing_values(),
        }
    }
}
