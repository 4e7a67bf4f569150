//! Trades and their identities.

use std::io;
use std::str::FromStr;

use borsh::{BorshDeserialize, BorshSerialize};
use derive_more::Display;
use hinterland_encoding::impl_text_schema;
use serde::{Deserialize, Serialize};

use crate::{Amount, Name, ParseError, Price, Quantity, QuarterHour, impl_serde_as_text};

/// The parties' own identifier of a trade: 1 to 100 characters, case-sensitive.
#[derive(
    Debug, Display, Clone, PartialEq, Eq, PartialOrd, Ord, std::hash::Hash, BorshSerialize,
)]
pub struct TradeId(Box<str>);

impl TradeId {
    pub const MAX_CHARACTERS: usize = 100;

    pub fn as_str(&self) -> &str {
        &self.0
    }

    /// Checks that `bytes` are a valid `trade_id`. Printable ASCII needs no allocation.
    #[inline]
    pub(crate) fn check_bytes(bytes: &[u8]) -> io::Result<()> {
        // Unlike `all`, `fold` is vectorised. Overlapping the last chunk avoids a scalar remainder.
        let is_printable_chunk =
            |chunk: &[u8]| chunk.iter().fold(true, |all, byte| all & (b' '..=b'~').contains(byte));
        let is_printable = match bytes.last_chunk::<16>() {
            Some(last) => {
                is_printable_chunk(last)
                    & bytes.as_chunks::<16>().0.iter().all(|c| is_printable_chunk(c))
            }
            None => is_printable_chunk(bytes),
        };
        if !(is_printable && (1..=Self::MAX_CHARACTERS).contains(&bytes.len())) {
            let text = str::from_utf8(bytes).map_err(io::Error::other)?;
            text.parse::<Self>().map_err(io::Error::other)?;
        }
        Ok(())
    }
}

impl TryFrom<String> for TradeId {
    type Error = ParseError;

    fn try_from(text: String) -> Result<Self, ParseError> {
        let has_valid_length = (1..=Self::MAX_CHARACTERS).contains(&text.chars().count());
        if !has_valid_length || text.contains(char::is_control) {
            let expected = "a trade_id of 1 to 100 characters without control characters";
            return Err(ParseError::new(&text, expected));
        }
        Ok(Self(text.into()))
    }
}

impl FromStr for TradeId {
    type Err = ParseError;

    fn from_str(text: &str) -> Result<Self, ParseError> {
        text.to_owned().try_into()
    }
}
impl_serde_as_text!(TradeId);
impl_text_schema!(TradeId, ".{1,100}");

impl BorshDeserialize for TradeId {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        String::deserialize_reader(reader)?.try_into().map_err(io::Error::other)
    }
}

/// The terms of a trade. A trade in a batch is its signer's confirmation of those terms.
#[derive(
    Debug,
    Clone,
    PartialEq,
    Eq,
    std::hash::Hash,
    Serialize,
    Deserialize,
    BorshSerialize,
    BorshDeserialize,
)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(deny_unknown_fields)]
pub struct Trade {
    pub trade_id: TradeId,
    pub buyer: Name,
    pub seller: Name,
    pub zone: Name,
    pub delivery_start: QuarterHour,
    pub duration_min: u8,
    pub quantity_mwh: Quantity,
    pub price_per_mwh: Price,
}

impl Trade {
    /// Returns the cash that the buyer pays the seller. It is negative at a negative price.
    pub fn compute_amount(&self) -> Amount {
        self.to_ref().compute_amount()
    }

    #[inline]
    pub fn to_ref(&self) -> TradeRef<'_> {
        TradeRef {
            trade_id: self.trade_id.as_str().as_bytes(),
            buyer: &self.buyer,
            seller: &self.seller,
            zone: &self.zone,
            delivery_start: self.delivery_start,
            duration_min: self.duration_min,
            quantity_mwh: self.quantity_mwh,
            price_per_mwh: self.price_per_mwh,
        }
    }

    pub fn has_party(&self, participant: Name) -> bool {
        self.to_ref().has_party(participant)
    }

    /// Returns the seller if `party` is the buyer, and otherwise the buyer.
    pub fn get_other_party(&self, party: Name) -> Name {
        if party == self.buyer { self.seller } else { self.buyer }
    }

    pub fn to_identity(&self) -> TradeIdentity {
        TradeIdentity { buyer: self.buyer, seller: self.seller, trade_id: self.trade_id.clone() }
    }

    /// Lists the fields outside the identity in which `other` differs.
    pub fn list_differences(&self, other: &Self) -> Vec<TermDifference> {
        let compare = |field, format_value: fn(&Self) -> String| {
            let values = [self, other].map(format_value);
            (values[0] != values[1]).then_some(TermDifference { field, values })
        };
        let differences = [
            compare("zone", |trade| trade.zone.to_string()),
            compare("delivery_start", |trade| trade.delivery_start.to_string()),
            compare("duration_min", |trade| trade.duration_min.to_string()),
            compare("quantity_mwh", |trade| trade.quantity_mwh.to_string()),
            compare("price_per_mwh", |trade| trade.price_per_mwh.to_string()),
        ];
        differences.into_iter().flatten().collect()
    }
}

/// A field in which two trades differ.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct TermDifference {
    pub field: &'static str,
    /// The field in each of the trades.
    pub values: [String; 2],
}

/// A [`Trade`] that borrows its strings. It has the same encoding.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize)]
pub struct TradeRef<'a> {
    /// The bytes of a valid [`TradeId`].
    pub(crate) trade_id: &'a [u8],
    pub buyer: &'a Name,
    pub seller: &'a Name,
    pub zone: &'a Name,
    pub delivery_start: QuarterHour,
    pub duration_min: u8,
    pub quantity_mwh: Quantity,
    pub price_per_mwh: Price,
}

impl<'a> TradeRef<'a> {
    pub fn trade_id_bytes(&self) -> &'a [u8] {
        self.trade_id
    }

    pub fn has_party(&self, participant: Name) -> bool {
        *self.buyer == participant || *self.seller == participant
    }

    /// See [`Trade::compute_amount`].
    #[inline]
    pub fn compute_amount(&self) -> Amount {
        Amount(i128::from(self.quantity_mwh.0) * i128::from(self.price_per_mwh.0))
    }

    pub fn to_trade_id(&self) -> TradeId {
        TradeId(str::from_utf8(self.trade_id).expect("trade_id has been validated").into())
    }

    pub fn to_trade(&self) -> Trade {
        Trade {
            trade_id: self.to_trade_id(),
            buyer: *self.buyer,
            seller: *self.seller,
            zone: *self.zone,
            delivery_start: self.delivery_start,
            duration_min: self.duration_min,
            quantity_mwh: self.quantity_mwh,
            price_per_mwh: self.price_per_mwh,
        }
    }
}

/// What makes two confirmations refer to the same trade.
#[derive(Debug, Display, Clone, PartialEq, Eq, PartialOrd, Ord, std::hash::Hash)]
#[display("{buyer}/{seller}/{trade_id}")]
pub struct TradeIdentity {
    pub buyer: Name,
    pub seller: Name,
    pub trade_id: TradeId,
}
