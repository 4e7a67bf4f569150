//! The UTC days by which the ledger groups a participant's trades.

use std::fmt;
use std::str::FromStr;

use borsh::{BorshDeserialize, BorshSerialize};
use hinterland_encoding::impl_text_schema;
use jiff::{Span, civil};

use crate::{ParseError, QuarterHour, Timestamp, impl_serde_as_text};

const UNIX_EPOCH: civil::Date = civil::date(1970, 1, 1);
const DAY_LENGTH_MS: u64 = 24 * 60 * 60 * 1000;

/// A UTC day, counted from the Unix epoch and written as `2030-01-31`.
#[derive(
    Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize,
)]
pub struct DeliveryDay(pub u32);

impl DeliveryDay {
    /// Returns the day on which `delivery_start` starts.
    #[inline]
    pub fn containing(delivery_start: QuarterHour) -> Self {
        Self((delivery_start.start().0 / DAY_LENGTH_MS) as u32)
    }

    pub fn start(self) -> Timestamp {
        Timestamp(u64::from(self.0) * DAY_LENGTH_MS)
    }

    /// Returns `None` after the year 9999.
    fn to_date(self) -> Option<civil::Date> {
        UNIX_EPOCH.checked_add(Span::new().try_days(self.0).ok()?).ok()
    }
}

impl fmt::Display for DeliveryDay {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.to_date() {
            Some(date) => date.fmt(formatter),
            None => write!(formatter, "day {}", self.0),
        }
    }
}

impl FromStr for DeliveryDay {
    type Err = ParseError;

    fn from_str(text: &str) -> Result<Self, ParseError> {
        let date = civil::Date::strptime("%Y-%m-%d", text).ok();
        let index = date.and_then(|date| u32::try_from((date - UNIX_EPOCH).get_days()).ok());
        index.map(Self).ok_or_else(|| ParseError::new(text, "a date from 1970, such as 2030-01-31"))
    }
}
impl_serde_as_text!(DeliveryDay);
impl_text_schema!(DeliveryDay, r"\d{4}-\d\d-\d\d");
