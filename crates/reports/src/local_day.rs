//! A calendar day in a named time zone, as a range of quarter-hours.

use std::ops::Range;

use hinterland_types::{ParseError, QuarterHour, TradeRef};
use jiff::civil::Date;
use jiff::tz::{TimeZone, TimeZoneDatabase};

/// The longest trade covers this many quarter-hours.
const MAX_TRADE_PERIODS: u32 = 4;

#[derive(Debug, Clone)]
pub struct LocalDay {
    date: Date,
    time_zone: TimeZone,
    periods: Range<u32>,
}

/// Returns the quarter-hours that `trade` delivers in.
pub(crate) fn get_trade_periods(trade: TradeRef) -> Range<u32> {
    let start = trade.delivery_start.0;
    start..start.saturating_add(u32::from(trade.duration_min / 15))
}

/// Uses the rules that the program contains, because those of two hosts can differ.
pub fn parse_time_zone(name: &str) -> Result<TimeZone, ParseError> {
    let zone = TimeZoneDatabase::bundled().get(name).ok().filter(|zone| zone.iana_name().is_some());
    zone.ok_or_else(|| ParseError::new(name, "an IANA time zone such as Europe/Berlin"))
}

impl LocalDay {
    pub fn parse(date: &str, time_zone: &str) -> Result<Self, ParseError> {
        let time_zone = parse_time_zone(time_zone)?;
        let create_error = || ParseError::new(date, "a day after 1970 such as 2030-01-31");
        let date = Date::strptime("%Y-%m-%d", date).map_err(|_| create_error())?;
        let find_start = |date: Date| {
            let start =
                date.to_zoned_datetime(time_zone.clone()).and_then(|time| time.start_of_day());
            QuarterHour::try_from(start.ok()?.timestamp()).ok()
        };
        let bounds = find_start(date).zip(date.tomorrow().ok().and_then(find_start));
        let (start, end) = bounds.ok_or_else(create_error)?;
        if start >= end {
            let expected = "a day that exists in the time zone";
            return Err(ParseError::new(&date.to_string(), expected));
        }
        Ok(Self { date, time_zone, periods: start.0..end.0 })
    }

    pub fn date(&self) -> Date {
        self.date
    }

    pub fn time_zone_name(&self) -> &str {
        self.time_zone.iana_name().expect("parse accepts only a named time zone")
    }

    /// Returns the day's quarter-hours: 96, or 92 or 100 when the clocks change by an hour.
    pub fn periods(&self) -> Range<u32> {
        self.periods.clone()
    }

    /// Returns the values of `delivery_start` that are on this day.
    pub fn get_starts(&self) -> Range<QuarterHour> {
        QuarterHour(self.periods.start)..QuarterHour(self.periods.end)
    }

    /// Returns the values of `delivery_start` with which a trade can deliver on this day.
    pub fn get_possible_starts(&self) -> Range<QuarterHour> {
        let Range { start, end } = self.periods;
        QuarterHour(start.saturating_sub(MAX_TRADE_PERIODS - 1))..QuarterHour(end)
    }

    pub fn has_delivery(&self, trade: TradeRef) -> bool {
        let periods = get_trade_periods(trade);
        periods.start < self.periods.end && self.periods.start < periods.end
    }

    /// Formats the start of `period` as local time with its offset, which tells a repeated hour
    /// from the first.
    pub(crate) fn format_period(&self, period: u32) -> String {
        let start = jiff::Timestamp::from_millisecond(QuarterHour(period).start().0 as i64);
        let start = start.expect("the period is on a valid date");
        start.display_with_offset(self.time_zone.to_offset(start)).to_string()
    }
}
