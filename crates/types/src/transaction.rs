//! Administrative transactions: the changes that the operators or a participant sign.

use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use derive_more::Display;
use hinterland_encoding::define_byte_string;
use serde::{Deserialize, Serialize};

use crate::genesis_validation::{
    check_network_delay, check_pending_quota, check_price_limit, check_quantity_limit,
};
use crate::payment::check_payment_amount;
use crate::{
    Amount, Chain, ChainId, Currency, DateTime, DeliveryDay, Directory, Epoch, GateExtension,
    GenesisError, Hash, Height, LostBlocks, MAX_ACTION_BYTES, MAX_CREDIT_LIMIT, MAX_OPERATOR_COUNT,
    MAX_ROW_COUNT, Name, NodeChange, Nonce, PaymentDirection, PaymentReference, PaymentRow, Price,
    PublicKey, Quantity, ReadinessSignature, ResultLocation, RiskPrice, Signable, Signature,
    SignatureClaim, SigningKey, Timestamp, Trade, TransferRow,
};

/// How far `expires_at` of a participant's transaction may be after the block that executes it.
pub const MAX_PARTICIPANT_TRANSACTION_LIFETIME: Duration = Duration::from_hours(1);
/// How long after `expires_at` the result of a participant's transaction can be looked up.
const PARTICIPANT_RECORD_RETENTION: Duration = Duration::from_hours(1);
/// How far `closes_at` of a gate extension may be after its `first_delivery`.
pub const MAX_GATE_EXTENSION: Duration = Duration::from_hours(24);
/// The longest references then fit in `MAX_BATCH_BYTES`.
pub const MAX_REVEALED_REFERENCE_COUNT: usize = 250;
pub const MAX_PAYMENT_AMOUNT: Amount = Amount(10i128.pow(20));

define_byte_string!(
    /// The digest of a [`Transaction`], which omits its signatures.
    TransactionId,
    32
);

impl Signable for TransactionId {
    const DOMAIN: &'static str = "hinterland/transaction";
}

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

/// What the signers sign. It executes at most once.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, BorshSerialize, BorshDeserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(deny_unknown_fields)]
pub struct Transaction {
    pub chain_id: ChainId,
    /// Random. It makes the transaction id unique and unpredictable.
    pub nonce: Nonce,
    /// Only a block with an earlier timestamp may execute the transaction.
    pub expires_at: DateTime,
    pub action: AdminAction,
}

impl Transaction {
    pub fn compute_id(&self) -> TransactionId {
        TransactionId(Hash::of_value("hinterland/transaction-id", self).0)
    }

    /// Returns the latest timestamp of a block whose state still records the result.
    pub fn get_retention_end(&self) -> Timestamp {
        match self.action.get_authority() {
            Authority::Operators => Timestamp(u64::MAX),
            Authority::Participant(_) => self.expires_at.0 + PARTICIPANT_RECORD_RETENTION,
        }
    }

    /// Checks that a block with `timestamp` may execute the transaction.
    pub fn check_expiry(&self, timestamp: Timestamp) -> Result<(), TransactionError> {
        let expires_at = self.expires_at;
        if timestamp > self.get_retention_end() {
            return Err(TransactionError::ResultNotRetained { expires_at });
        }
        if timestamp >= expires_at.0 {
            return Err(TransactionError::Expired { expires_at });
        }
        if self.action.get_authority() != Authority::Operators
            && expires_at.0 > timestamp + MAX_PARTICIPANT_TRANSACTION_LIFETIME
        {
            return Err(TransactionError::ExpiryTooLate { expires_at });
        }
        Ok(())
    }
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, BorshSerialize, BorshDeserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(deny_unknown_fields)]
pub struct TransactionSignature {
    pub signer: Name,
    pub signature: Signature,
}

/// A transaction with the signatures that have been collected so far.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, BorshSerialize, BorshDeserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(deny_unknown_fields)]
pub struct SignedTransaction {
    pub transaction: Transaction,
    pub signatures: Vec<TransactionSignature>,
}

#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum TransactionError {
    #[error("the transaction has chain_id {actual}; expected {expected}")]
    WrongChain { actual: ChainId, expected: ChainId },
    #[error("signatures is empty")]
    Unsigned,
    #[error("signatures has {count} entries; the action requires {threshold}")]
    TooFewSignatures { count: usize, threshold: usize },
    #[error("signer {signer} is repeated or out of order in signatures")]
    RepeatedSigner { signer: Name },
    #[error("signer {signer} may not sign for {authority}")]
    ForeignSigner { signer: Name, authority: Authority },
    #[error("the transaction expired at {expires_at}")]
    Expired { expires_at: DateTime },
    #[error(
        "expires_at {expires_at} is more than {PARTICIPANT_RECORD_RETENTION:?} ago, so the transaction cannot execute, and the ledger no longer records whether it has"
    )]
    ResultNotRetained { expires_at: DateTime },
    #[error("expires_at {expires_at} is more than {MAX_PARTICIPANT_TRANSACTION_LIFETIME:?} ahead")]
    ExpiryTooLate { expires_at: DateTime },
    #[error("public_key {public_key} has small order, so anyone can sign under it")]
    SmallOrderKey { public_key: PublicKey },
    #[error("credit_limit {credit_limit} must be from 0 to {MAX_CREDIT_LIMIT}")]
    InvalidCreditLimit { credit_limit: Amount },
    #[error("amount {amount} must be positive and at most {MAX_PAYMENT_AMOUNT}")]
    InvalidAmount { amount: Amount },
    #[error("closes_at {closes_at} is more than {MAX_GATE_EXTENSION:?} after first_delivery")]
    ExtensionTooLong { closes_at: DateTime },
    #[error("agent and participant are both {agent}")]
    OwnAgent { agent: Name },
    #[error("operator_threshold is 0; it must be at least 1")]
    ZeroThreshold,
    #[error("references has {count} entries; the limit is {MAX_REVEALED_REFERENCE_COUNT}")]
    TooManyReferences { count: usize },
    #[error("first_height {first_height} must be from 1 to last_height {last_height}")]
    InvalidHeightRange { first_height: Height, last_height: Height },
    #[error(
        "reference has the character U+{:04X}; a payment reference has only printable ASCII characters",
        u32::from(*character)
    )]
    NonAsciiReference { character: char },
    #[error("reference has only spaces")]
    BlankReference,
    #[error("collateral {collateral} must be from 0 to {MAX_CREDIT_LIMIT}")]
    InvalidCollateral { collateral: Amount },
    #[error("amount {amount} pays an obligation, so it must be whole cents")]
    FractionalCents { amount: Amount },
    #[error("the replacement has the buyer, the seller and the trade_id of the cancelled trade")]
    ReusedTradeId,
    #[error("participant {participant} is neither the buyer nor the seller")]
    ForeignTrade { participant: Name },
    #[error("participant {participant} has two rows with the same cycle, or two without one")]
    RepeatedParticipant { participant: Name },
    #[error("the amounts sum to {sum}; expected 0")]
    UnbalancedEntries { sum: Amount },
    #[error("signatures lacks that of confirmed_by {cosigner}")]
    MissingCosigner { cosigner: Name },
    #[error("value_date {value_date} is after the year 9999")]
    InvalidValueDate { value_date: DeliveryDay },
    #[error(
        "the action has {row_count} rows in {length} bytes; expected 1 to {MAX_ROW_COUNT} rows in at most {MAX_ACTION_BYTES} bytes"
    )]
    InvalidRowCount { row_count: usize, length: usize },
    #[error("row {row_number}: {cause}")]
    InvalidRow { row_number: usize, cause: Box<Self> },
    #[error(transparent)]
    InvalidSetting(Box<GenesisError>),
    #[error("the batch of a transaction has trades, a nonce, a signature or another signer")]
    MalformedBatch,
}

impl From<GenesisError> for TransactionError {
    fn from(error: GenesisError) -> Self {
        Self::InvalidSetting(Box::new(error))
    }
}

/// An old and a new key of every operator. It bounds the work of a request.
pub const MAX_EXAMINED_SIGNATURES: usize = 2 * MAX_OPERATOR_COUNT;

impl SignedTransaction {
    pub fn new(transaction: Transaction) -> Self {
        Self { transaction, signatures: Vec::new() }
    }

    /// Adds or replaces the signature of `signer`.
    pub fn add_signature(&mut self, chain: &Chain, signer: Name, key: &SigningKey) {
        let signature = chain.sign(key, &self.transaction.compute_id());
        self.signatures.retain(|entry| entry.signer != signer);
        self.signatures.push(TransactionSignature { signer, signature });
    }

    /// Removes the signatures that do not count under `directory`, such as those of a removed
    /// operator or of a replaced key, if the others reach the threshold.
    pub fn remove_foreign_signatures(&mut self, chain: &Chain, directory: &Directory) {
        let authority = self.transaction.action.get_authority();
        let transaction_id = self.transaction.compute_id();
        let is_valid = |entry: &&TransactionSignature| {
            let key = self.find_signing_key(directory, entry.signer);
            key.is_some_and(|key| chain.verify(key, &transaction_id, entry.signature))
        };
        let examined = self.signatures.iter().take(MAX_EXAMINED_SIGNATURES);
        let mut signatures = Vec::from_iter(examined.filter(is_valid).cloned());
        signatures.sort_by_key(|entry| entry.signer);
        signatures.dedup_by_key(|entry| entry.signer);
        let cosigner_count = usize::from(self.transaction.action.get_cosigner().is_some());
        if signatures.len() >= directory.get_threshold(authority) + cosigner_count {
            self.signatures = signatures;
        }
    }

    fn find_signing_key(&self, directory: &Directory, signer: Name) -> Option<PublicKey> {
        let action = &self.transaction.action;
        let cosigner = action.get_cosigner().filter(|&cosigner| cosigner == signer);
        directory.find_signing_key(
            cosigner.map_or(action.get_authority(), Authority::Participant),
            signer,
        )
    }

    /// Checks everything except expiry and the signatures, which it returns for verification.
    pub(crate) fn list_claims(
        &self,
        chain: &Chain,
        directory: &Directory,
    ) -> Result<Vec<(Name, SignatureClaim)>, TransactionError> {
        let transaction = &self.transaction;
        let signatures = &self.signatures;
        let actual = transaction.chain_id;
        let expected = chain.id();
        if actual != expected {
            return Err(TransactionError::WrongChain { actual, expected });
        }
        transaction.action.check_values()?;
        if let Some(pair) = signatures.windows(2).find(|pair| pair[0].signer >= pair[1].signer) {
            return Err(TransactionError::RepeatedSigner { signer: pair[1].signer });
        }
        let authority = transaction.action.get_authority();
        let cosigner = transaction.action.get_cosigner();
        let count = signatures.iter().filter(|entry| Some(entry.signer) != cosigner).count();
        if let Some(cosigner) = cosigner.filter(|_| count == signatures.len()) {
            return Err(TransactionError::MissingCosigner { cosigner });
        }
        let threshold = directory.get_threshold(authority);
        let is_exempt = count == 0
            && matches!(
                transaction.action,
                AdminAction::RevealReferences { .. } | AdminAction::ActivateChange { .. }
            );
        if count < threshold && !is_exempt {
            return Err(TransactionError::TooFewSignatures { count, threshold });
        }
        let digest = chain.compute_digest(&transaction.compute_id());
        let create_claim = |&TransactionSignature { signer, signature }| {
            let public_key = self.find_signing_key(directory, signer);
            let public_key =
                public_key.ok_or(TransactionError::ForeignSigner { signer, authority })?;
            Ok((signer, SignatureClaim::new(public_key, digest, signature)))
        };
        signatures.iter().map(create_claim).collect()
    }
}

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
    /// A payment with the reference, apart from letter case and spaces, has been recorded.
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
