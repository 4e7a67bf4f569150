//! Exact fixed-point numbers. Nothing here rounds.

use std::fmt;
use std::str::FromStr;

use borsh::{BorshDeserialize, BorshSerialize};
use hinterland_encoding::impl_text_schema;

use crate::{ParseError, impl_serde_as_text};

/// Parses `text` as a count of units of `10^-decimal_count`.
fn parse_units(text: &str, decimal_count: usize) -> Option<i128> {
    let magnitude = text.strip_prefix(['-', '+']).unwrap_or(text);
    let (whole, fraction) = magnitude.split_once('.').unwrap_or((magnitude, ""));
    let has_digits = !whole.is_empty() || !fraction.is_empty();
    let fraction = fraction.trim_end_matches('0');
    let digits = format!("{whole}{fraction:0<decimal_count$}");
    if !has_digits || fraction.len() > decimal_count || !digits.bytes().all(|b| b.is_ascii_digit())
    {
        return None;
    }
    let units: i128 = digits.parse().ok()?;
    Some(if text.starts_with('-') { -units } else { units })
}

macro_rules! define_decimal {
    ($(#[$attribute:meta])* $name:ident, $integer:ty, $decimal_count:literal) => {
        $(#[$attribute])*
        #[derive(Debug, Default, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
        #[derive(BorshSerialize, BorshDeserialize)]
        pub struct $name(pub $integer);

        impl fmt::Display for $name {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                let sign = if self.0 < 0 { "-" } else { "" };
                let units = i128::from(self.0).unsigned_abs();
                let scale = 10u128.pow($decimal_count);
                let whole = units / scale;
                let fraction = units % scale;
                write!(formatter, "{sign}{whole}.{fraction:0width$}", width = $decimal_count)
            }
        }

        impl FromStr for $name {
            type Err = ParseError;

            fn from_str(text: &str) -> Result<Self, ParseError> {
                let expected = concat!("a number in range with at most ", $decimal_count, " decimals");
                let units = parse_units(text, $decimal_count).and_then(|units| units.try_into().ok());
                units.map(Self).ok_or_else(|| ParseError::new(text, expected))
            }
        }
        impl_serde_as_text!($name);
        impl_text_schema!($name, concat!(r"-?\d+(\.\d{1,", $decimal_count, "})?"));
    };
}

define_decimal!(
    /// Energy in units of 0.001 MWh.
    Quantity, i64, 3
);
define_decimal!(
    /// A price in units of 0.01 per MWh.
    Price, i64, 2
);
define_decimal!(
    /// Cash in units of 0.00001, the product of the units of [`Quantity`] and [`Price`].
    Amount, i128, 5
);
