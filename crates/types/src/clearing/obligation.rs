//! What one participant and the clearing house owe each other from one settlement cycle.

use std::fmt;
use std::str::FromStr;

use borsh::{BorshDeserialize, BorshSerialize};
use derive_more::Display;
use serde::{Deserialize, Serialize};

use crate::merkle::{LeafHasher, LeafKind, TrieEntry};
use crate::{
    Amount, Book, ChainId, DeliveryDay, Hash, Name, ParseError, PaymentDirection,
    impl_serde_as_text,
};

/// Every obligation is a multiple of this amount.
pub const CENT: Amount = Amount(1_000);

/// Only `paid_amount` ever changes.
#[derive(
    Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, BorshSerialize, BorshDeserialize,
)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(deny_unknown_fields)]
pub struct Obligation {
    pub cycle: Name,
    /// The cycles of a chain count from 1.
    pub cycle_number: u32,
    pub value_date: DeliveryDay,
    pub direction: PaymentDirection,
    /// Positive.
    pub amount: Amount,
    /// From 0 to `amount`.
    pub paid_amount: Amount,
}

#[derive(Debug, Display, Clone, Copy, PartialEq, Eq, Serialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(rename_all = "snake_case")]
#[display(rename_all = "snake_case")]
pub enum ObligationStatus {
    Due,
    PartPaid,
    Paid,
}

impl Obligation {
    pub fn get_unpaid_amount(&self) -> Amount {
        Amount(self.amount.0 - self.paid_amount.0)
    }

    pub fn get_status(&self) -> ObligationStatus {
        match self.paid_amount {
            Amount(0) => ObligationStatus::Due,
            paid_amount if paid_amount < self.amount => ObligationStatus::PartPaid,
            _ => ObligationStatus::Paid,
        }
    }
}

impl TrieEntry for Obligation {
    const BUCKET_SIZE: usize = 8;

    fn get_key(&self) -> u128 {
        self.cycle_number.into()
    }

    fn hash_bucket(hasher: &mut LeafHasher, entries: &[Self]) -> Hash {
        hasher.hash_leaf(LeafKind::Obligations, &entries)
    }
}

/// The text that identifies an obligation in a bank transfer: an ISO 11649 creditor reference of 25
/// characters. Its check digits expose a typing error, and its tag the reference of another chain.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ObligationReference {
    /// A digest of the chain id and the two names, because a restore can give the numbers to others.
    tag: [u8; 3],
    pub cycle_number: u32,
    pub participant_index: u32,
}

impl ObligationReference {
    pub const LENGTH: usize = 25;

    pub fn new(
        chain_id: ChainId,
        (cycle_number, cycle): (u32, Name),
        (participant_index, participant): (u32, Name),
    ) -> Self {
        let Hash([first, second, third, ..]) =
            Hash::of_value("hinterland/obligation-reference", &(chain_id, cycle, participant));
        Self { tag: [first, second, third], cycle_number, participant_index }
    }
}

impl fmt::Display for ObligationReference {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let tag = hex::encode_upper(self.tag);
        let body = format!("{tag}{:010}{:05}", self.cycle_number, self.participant_index);
        // ISO 7064 MOD 97-10, in which a letter stands for two digits.
        let values = body.chars().chain("RF00".chars()).filter_map(|c| c.to_digit(36));
        let remainder =
            values.fold(0, |sum, value| (sum * if value < 10 { 10 } else { 100 } + value) % 97);
        write!(formatter, "RF{:02}{body}", 98 - remainder)
    }
}

impl FromStr for ObligationReference {
    type Err = ParseError;

    fn from_str(text: &str) -> Result<Self, ParseError> {
        let parse_fields = || {
            Some(Self {
                tag: hex::decode(text.get(4..10)?).ok()?.try_into().ok()?,
                cycle_number: text.get(10..20)?.parse().ok()?,
                participant_index: text.get(20..)?.parse().ok()?,
            })
        };
        let reference = parse_fields().filter(|reference| reference.to_string() == text);
        reference.ok_or_else(|| ParseError::new(text, "the reference of an obligation"))
    }
}
impl_serde_as_text!(ObligationReference);
hinterland_encoding::impl_text_schema!(ObligationReference, r"RF\d\d[0-9A-F]{6}\d{15}");

/// An obligation with the values that follow from it and from its participant's book.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct ObligationReport {
    pub participant: Name,
    #[serde(flatten)]
    pub obligation: Obligation,
    pub status: ObligationStatus,
    pub reference: ObligationReference,
}

impl ObligationReport {
    pub fn new(chain_id: ChainId, book: &Book, obligation: Obligation) -> Self {
        Self {
            participant: book.participant,
            obligation,
            status: obligation.get_status(),
            reference: ObligationReference::new(
                chain_id,
                (obligation.cycle_number, obligation.cycle),
                (book.participant_index, book.participant),
            ),
        }
    }
}
