//! Wall-clock instants and delivery periods.

use std::fmt;
use std::ops::Add;
use std::str::FromStr;
use std::time::{Duration, SystemTime};

use borsh::{BorshDeserialize, BorshSerialize};
use derive_more::Display;
use hinterland_encoding::impl_text_schema;
use serde::{Deserialize, Serialize};

use crate::{ParseError, impl_serde_as_text};

/// Milliseconds since the Unix epoch.
#[derive(
    Debug,
    Display,
    Default,
    Clone,
    Copy,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    Serialize,
    Deserialize,
    BorshSerialize,
    BorshDeserialize,
)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct Timestamp(pub u64);

impl Timestamp {
    /// Reads the system clock.
    pub fn now() -> Self {
        Self(0) + SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default()
    }

    /// Returns the time since `earlier`, or zero if `earlier` is later.
    pub fn duration_since(self, earlier: Self) -> Duration {
        Duration::from_millis(self.0.saturating_sub(earlier.0))
    }
}

impl Add<Duration> for Timestamp {
    type Output = Self;

    fn add(self, duration: Duration) -> Self {
        Self(self.0.saturating_add(duration.as_millis().try_into().unwrap_or(u64::MAX)))
    }
}

/// A quarter-hour, counted from the Unix epoch and written as its start in RFC 3339.
#[derive(
    Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize,
)]
pub struct QuarterHour(pub u32);

impl QuarterHour {
    /// The quarter-hours after its gate closure for which the ledger retains a final result.
    pub const RESULT_RETENTION: u32 = 4;
    pub const LENGTH_MS: u64 =
        if cfg!(feature = "short-quarter-hours") { 10_000 } else { 15 * 60 * 1000 };

    /// Returns the quarter-hour that contains `timestamp`.
    pub fn containing(timestamp: Timestamp) -> Self {
        Self((timestamp.0 / Self::LENGTH_MS).try_into().unwrap_or(u32::MAX))
    }

    pub fn start(self) -> Timestamp {
        Timestamp(u64::from(self.0) * Self::LENGTH_MS)
    }
}

impl fmt::Display for QuarterHour {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match jiff::Timestamp::from_millisecond(self.start().0 as i64) {
            Ok(start) => start.fmt(formatter),
            Err(_) => write!(formatter, "quarter-hour {}", self.0),
        }
    }
}

impl TryFrom<jiff::Timestamp> for QuarterHour {
    type Error = ParseError;

    fn try_from(start: jiff::Timestamp) -> Result<Self, ParseError> {
        let length_ns = i128::from(Self::LENGTH_MS) * 1_000_000;
        let index = u32::try_from(start.as_nanosecond() / length_ns).ok();
        index.filter(|_| start.as_nanosecond() % length_ns == 0).map(Self).ok_or_else(|| {
            ParseError::new(&start.to_string(), "the start of a quarter-hour after 1970")
        })
    }
}

impl FromStr for QuarterHour {
    type Err = ParseError;

    fn from_str(text: &str) -> Result<Self, ParseError> {
        let expected = "a time with a UTC offset, such as 2030-01-31T14:15:00Z";
        text.parse::<jiff::Timestamp>().map_err(|_| ParseError::new(text, expected))?.try_into()
    }
}
impl_serde_as_text!(QuarterHour);
impl_text_schema!(QuarterHour, r"\d{4}-\d\d-\d\dT.+");

/// A [`Timestamp`] that is written in RFC 3339, for the files that people review.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct DateTime(pub Timestamp);

impl fmt::Display for DateTime {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match i64::try_from(self.0.0).map(jiff::Timestamp::from_millisecond) {
            Ok(Ok(time)) => time.fmt(formatter),
            _ => write!(formatter, "{} ms", self.0),
        }
    }
}

impl FromStr for DateTime {
    type Err = ParseError;

    fn from_str(text: &str) -> Result<Self, ParseError> {
        let expected =
            "a time in whole milliseconds with a UTC offset, such as 2030-01-31T14:15:00Z";
        let time = text.parse::<jiff::Timestamp>().ok();
        let time = time.filter(|time| time.subsec_nanosecond() % 1_000_000 == 0);
        let time_ms = time.and_then(|time| time.as_millisecond().try_into().ok());
        time_ms.map(Timestamp).map(Self).ok_or_else(|| ParseError::new(text, expected))
    }
}
impl_serde_as_text!(DateTime);
impl_text_schema!(DateTime, r"\d{4}-\d\d-\d\dT.+");
