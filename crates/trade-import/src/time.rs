//! Dates and times in their common spellings.

use std::fmt;

use anyhow::{Result, bail, ensure};
use hinterland_types::ParseError;
use jiff::Timestamp;
use jiff::civil::DateTime;
use jiff::fmt::strtime;
use jiff::fmt::temporal::Pieces;
use jiff::tz::{Offset, TimeZone};

use crate::convention::{Convention, Interpretations, Style, list_interpretations};

const MAX_TEXT_BYTES: usize = 64;
const UNAMBIGUOUS_DATE_FORMATS: [&str; 10] = [
    "%Y-%m-%d",
    "%Y/%m/%d",
    "%Y.%m.%d",
    "%d %b %Y",
    "%d %B %Y",
    "%d-%b-%Y",
    "%d-%b-%y",
    "%b %d %Y",
    "%B %d %Y",
    "%a %d %b %Y",
];
const DAY_FIRST_FORMATS: [&str; 5] = ["%d/%m/%Y", "%d-%m-%Y", "%d/%m/%y", "%d.%m.%Y", "%d.%m.%y"];
const MONTH_FIRST_FORMATS: [&str; 5] = ["%m/%d/%Y", "%m-%d-%Y", "%m/%d/%y", "%m.%d.%Y", "%m.%d.%y"];
/// A space in a format matches any amount of white space, including none.
const TIME_FORMATS: [&str; 4] = ["%H:%M:%S%.f", "%H:%M", "%I:%M:%S %p", "%I:%M %p"];
const OFFSET_FORMATS: [&str; 3] = ["", " %:z", " %z"];
/// The UTC offsets in use that are not whole hours, in minutes.
const FRACTIONAL_OFFSETS: [i32; 13] =
    [-570, -210, -150, 210, 270, 330, 345, 390, 525, 570, 630, 765, 825];

#[derive(Debug, Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
pub enum DateOrder {
    /// 31/01/2030
    DayFirst,
    /// 01/31/2030
    MonthFirst,
}

impl Style for DateOrder {
    const OPTION: &str = "--date-order";
}

/// A date and time as written, with its UTC offset if it has one.
#[derive(Clone, Copy, PartialEq)]
pub struct WrittenTime(DateTime, Option<Offset>);

impl fmt::Display for WrittenTime {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.date().fmt(formatter)
    }
}

/// Parses an instant. `time_zone` applies only to a time without a UTC offset.
pub fn parse_time(
    text: &str,
    time_zone: Option<&TimeZone>,
    date_order: &Convention<DateOrder>,
) -> Result<Timestamp> {
    let has_dotted_date = text.split(' ').next().is_some_and(|date| date.matches('.').count() > 1);
    let default_order = has_dotted_date.then_some(DateOrder::DayFirst);
    match (date_order.resolve(text, interpret_time(text), default_order)?, time_zone) {
        (None, _) => bail!(ParseError::new(text, "a date and time, such as 2030-01-31T14:15:00Z")),
        (Some(WrittenTime(time, Some(offset))), _) => {
            check_offset(text, time, offset)?;
            Ok(offset.to_timestamp(time)?)
        }
        (Some(WrittenTime(time, None)), Some(time_zone)) => {
            let Ok(timestamp) = time_zone.to_ambiguous_timestamp(time).unambiguous() else {
                bail!("{text:?} occurs twice or never when the clocks change; add its UTC offset");
            };
            Ok(timestamp)
        }
        (Some(_), None) => bail!(
            "{text:?} has no UTC offset; add one, or pass --time-zone UTC or a zone such as \
             --time-zone Europe/Berlin"
        ),
    }
}

/// Refuses an `offset` that no time zone has, or that may be the end of a period: `04:00-05:00`.
fn check_offset(text: &str, time: DateTime, offset: Offset) -> Result<()> {
    let minutes = offset.seconds() / 60;
    let is_in_use = (minutes % 60 == 0 && (-12..=14).contains(&(minutes / 60)))
        || FRACTIONAL_OFFSETS.contains(&minutes);
    let is_clock_time = |end: &str| end.bytes().all(|byte| byte.is_ascii_digit() || byte == b':');
    let text_without_zone = text.split('[').next().unwrap_or(text);
    let parts = text_without_zone.rsplit_once(['-', '−']).filter(|(_, end)| is_clock_time(end));
    let Some((start, end)) = parts else {
        ensure!(is_in_use, "{text:?} has the UTC offset {offset}, which no time zone has");
        return Ok(());
    };
    // Both ends of a period have the same precision, whereas an offset has no seconds.
    let last_word = start.rsplit([' ', 'T']).next().unwrap_or(start);
    let is_compact = last_word.len() >= "140000".len() && !last_word.contains(':');
    let has_seconds = start.matches(':').count() > 1 || is_compact;
    let is_offset_form = has_seconds && end.replace(':', "").len() <= "0500".len();
    // A period may end at midnight, omit its minutes, or be on a 12-hour clock.
    let start_minutes = i32::from(time.hour()) * 60 + i32::from(time.minute());
    let is_twelve_hour = time.hour() == 12 || start.to_uppercase().trim_end().ends_with('M');
    let end_minutes = -minutes + if end.len() <= "05".len() { 59 } else { 0 };
    let may_be_end = end_minutes > start_minutes % if is_twelve_hour { 720 } else { 1_440 };
    ensure!(
        is_in_use && (is_offset_form || !(may_be_end || minutes == 0)),
        "{text:?} may be a period that ends at {end}; write only its start, and a UTC offset \
         only after the seconds, as in 2030-01-31T04:00:00-05:00"
    );
    Ok(())
}

pub fn interpret_time(text: &str) -> Interpretations<DateOrder, WrittenTime> {
    if text.len() > MAX_TEXT_BYTES {
        return Vec::new();
    }
    if let Ok(pieces) = Pieces::parse(text)
        && let (Some(time), Some(offset)) = (pieces.time(), pieces.to_numeric_offset())
    {
        let time = WrittenTime(pieces.date().to_datetime(time), Some(offset));
        return list_interpretations(|_| Some(time));
    }
    let text = text.to_uppercase().replace(|c: char| c == ',' || c.is_whitespace(), " ");
    let local_text = ["Z", "UTC", "GMT"].iter().find_map(|suffix| text.strip_suffix(suffix));
    let text = local_text.map_or(text.clone(), |local_text| format!("{local_text}+00:00"));
    let unambiguous_time = parse_with_date_formats(&UNAMBIGUOUS_DATE_FORMATS, &text);
    list_interpretations(|order| {
        let formats =
            if order == DateOrder::DayFirst { DAY_FIRST_FORMATS } else { MONTH_FIRST_FORMATS };
        unambiguous_time.or_else(|| parse_with_date_formats(&formats, &text))
    })
}

fn parse_with_date_formats(date_formats: &[&str], text: &str) -> Option<WrittenTime> {
    for date in date_formats {
        for (separator, time) in [" ", "T"].iter().flat_map(|s| TIME_FORMATS.map(|time| (s, time)))
        {
            let parse =
                |offset| parse_with_format(&format!("{date}{separator}{time}{offset}"), text);
            if let Some(time) = OFFSET_FORMATS.into_iter().find_map(parse) {
                return Some(time);
            }
        }
    }
    None
}

fn parse_with_format(format: &str, text: &str) -> Option<WrittenTime> {
    let fields = strtime::parse(format, text).ok()?;
    // `%Y` also matches a day or a two-digit year.
    let time = fields.to_datetime().ok().filter(|time| time.year() >= 1970)?;
    Some(WrittenTime(time, fields.offset()))
}
