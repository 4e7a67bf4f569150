//! Wall-clock instants and delivery periods.

use std::fmt;
use std::ops::Add;
use std::str::FromStr;
use std::time::{Duration, SystemTime};

use borsh::{BorshDeserialize, BorshSerialize};
use derive_more::Display;
use hinterland_encoding::impl_text_schema;
use jiff::civil;
use jiff::fmt::temporal::Pieces;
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

    /// `text` is the form of `start_ns` that an error quotes.
    fn from_unix_ns(start_ns: i128, text: impl fmt::Display) -> Result<Self, ParseError> {
        let length_ns = i128::from(Self::LENGTH_MS) * 1_000_000;
        let index = u32::try_from(start_ns / length_ns).ok();
        index.filter(|_| start_ns % length_ns == 0).map(Self).ok_or_else(|| {
            ParseError::new(&text.to_string(), "the start of a quarter-hour after 1970")
        })
    }
}

/// Unlike `jiff::Timestamp`, civil times cover all of the year 9999.
const UNIX_EPOCH: civil::DateTime = civil::datetime(1970, 1, 1, 0, 0, 0, 0);

/// Returns `None` after the year 9999, which RFC 3339 cannot express.
fn convert_to_utc(time: Timestamp) -> Option<civil::DateTime> {
    UNIX_EPOCH.checked_add(Duration::from_millis(time.0)).ok()
}

/// Parses a time with a UTC offset into nanoseconds since the Unix epoch.
fn parse_unix_ns(text: &str) -> Option<i128> {
    let pieces = Pieces::parse(text).ok()?;
    let local_time = pieces.date().to_datetime(pieces.time()?).duration_since(UNIX_EPOCH);
    Some(local_time.as_nanos() - i128::from(pieces.to_numeric_offset()?.seconds()) * 1_000_000_000)
}

impl fmt::Display for QuarterHour {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match convert_to_utc(self.start()) {
            Some(start) => write!(formatter, "{start}Z"),
            None => write!(formatter, "quarter-hour {}", self.0),
        }
    }
}

impl TryFrom<jiff::Timestamp> for QuarterHour {
    type Error = ParseError;

    fn try_from(start: jiff::Timestamp) -> Result<Self, ParseError> {
        Self::from_unix_ns(start.as_nanosecond(), start)
    }
}

impl FromStr for QuarterHour {
    type Err = ParseError;

    fn from_str(text: &str) -> Result<Self, ParseError> {
        if let Some(Ok(index)) = text.strip_prefix("quarter-hour ").map(str::parse)
            && convert_to_utc(Self(index).start()).is_none()
        {
            return Ok(Self(index));
        }
        let expected = "a time with a UTC offset, such as 2030-01-31T14:15:00Z";
        Self::from_unix_ns(
            parse_unix_ns(text).ok_or_else(|| ParseError::new(text, expected))?,
            text,
        )
    }
}
impl_serde_as_text!(QuarterHour);
impl_text_schema!(QuarterHour, r"(\d{4}-\d\d-\d\dT.+|quarter-hour \d+)");

/// A [`Timestamp`] that is written in RFC 3339, for the files that people review.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct DateTime(pub Timestamp);

impl fmt::Display for DateTime {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match convert_to_utc(self.0) {
            Some(time) => write!(formatter, "{time}Z"),
            None => write!(formatter, "{} ms", self.0),
        }
    }
}

impl FromStr for DateTime {
    type Err = ParseError;

    fn from_str(text: &str) -> Result<Self, ParseError> {
        if let Some(Ok(time_ms)) = text.strip_suffix(" ms").map(str::parse)
            && convert_to_utc(Timestamp(time_ms)).is_none()
        {
            return Ok(Self(Timestamp(time_ms)));
        }
        let expected =
            "a time in whole milliseconds with a UTC offset, such as 2030-01-31T14:15:00Z";
        let time_ns = parse_unix_ns(text).filter(|time_ns| time_ns % 1_000_000 == 0);
        let time_ms = time_ns.and_then(|time_ns| (time_ns / 1_000_000).try_into().ok());
        time_ms.map(Timestamp).map(Self).ok_or_else(|| ParseError::new(text, expected))
    }
}
impl_serde_as_text!(DateTime);
impl_text_schema!(DateTime, r"(\d{4}-\d\d-\d\dT.+|\d+ ms)");
