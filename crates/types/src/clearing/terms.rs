//! The values that the operators set for all participants.

use std::str::FromStr;
use std::{fmt, io};

use borsh::{BorshDeserialize, BorshSerialize};
use hinterland_encoding::impl_text_schema;
use serde::{Deserialize, Serialize};

use crate::{Name, ParseError, Price, impl_serde_as_text};

/// An ISO 4217 code, such as `EUR`.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize)]
pub struct Currency([u8; 3]);

impl Default for Currency {
    fn default() -> Self {
        Self(*b"EUR")
    }
}

impl fmt::Display for Currency {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&String::from_utf8_lossy(&self.0))
    }
}

impl FromStr for Currency {
    type Err = ParseError;

    fn from_str(text: &str) -> Result<Self, ParseError> {
        let code = <[u8; 3]>::try_from(text.as_bytes()).ok();
        let code = code.filter(|code| code.iter().all(u8::is_ascii_uppercase));
        code.map(Self).ok_or_else(|| ParseError::new(text, "three capital letters, such as EUR"))
    }
}
impl_serde_as_text!(Currency);
impl_text_schema!(Currency, "[A-Z]{3}");

impl BorshDeserialize for Currency {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let code = <[u8; 3]>::deserialize_reader(reader)?;
        String::from_utf8_lossy(&code).parse().map_err(io::Error::other)
    }
}

/// The exposure per MWh that a participant is short in `zone`.
#[derive(
    Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, BorshSerialize, BorshDeserialize,
)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(deny_unknown_fields)]
pub struct RiskPrice {
    pub zone: Name,
    pub risk_price: Price,
}

#[derive(
    Debug, Default, Clone, PartialEq, Eq, Serialize, Deserialize, BorshSerialize, BorshDeserialize,
)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(deny_unknown_fields)]
pub struct ClearingTerms {
    /// The currency of every amount and price of the chain.
    pub currency: Currency,
    /// Those that are not zero, ordered by zone.
    pub risk_prices: Vec<RiskPrice>,
}
