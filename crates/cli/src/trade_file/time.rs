//! Dates and times in their common spellings.

use anyhow::{Result, bail};
use hinterland_types::ParseError;
use jiff::Timestamp;
use jiff::civil::DateTime;
use jiff::fmt::strtime;
use jiff::tz::{Offset, TimeZone};

const MAX_TEXT_BYTES: usize = 64;
const UNAMBIGUOUS_DATE_FORMATS: [&str; 12] = [
    "%Y-%m-%d",
    "%Y/%m/%d",
    "%Y.%m.%d",
    "%d.%m.%Y",
    "%d.%m.%y",
    "%d %b %Y",
    "%d %B %Y",
    "%d-%b-%Y",
    "%d-%b-%y",
    "%b %d %Y",
    "%B %d %Y",
    "%a %d %b %Y",
];
const DAY_FIRST_FORMATS: [&str; 3] = ["%d/%m/%Y", "%d-%m-%Y", "%d/%m/%y"];
const MONTH_FIRST_FORMATS: [&str; 3] = ["%m/%d/%Y", "%m-%d-%Y", "%m/%d/%y"];
/// A space in a format matches any amount of white space, including none.
const TIME_FORMATS: [&str; 4] = ["%H:%M:%S%.f", "%H:%M", "%I:%M:%S %p", "%I:%M %p"];
const OFFSET_FORMATS: [&str; 3] = ["", " %:z", " %z"];

#[derive(Debug, Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
pub enum DateOrder {
    /// 31/01/2030
    DayFirst,
    /// 01/31/2030
    MonthFirst,
}

/// Parses an instant. `time_zone` applies only to a time without a UTC offset.
pub fn parse_time(
    text: &str,
    time_zone: Option<&TimeZone>,
    date_order: Option<DateOrder>,
) -> Result<Timestamp> {
    if let Ok(timestamp) = text.parse() {
        return Ok(timestamp);
    }
    match (&list_interpretations(text, date_order)[..], time_zone) {
        ([], _) => bail!(ParseError::new(text, "a date and time, such as 2030-01-31T14:15:00Z")),
        (&[(time, Some(offset))], _) => Ok(offset.to_timestamp(time)?),
        (&[(time, None)], Some(time_zone)) => {
            let Ok(timestamp) = time_zone.to_ambiguous_timestamp(time).unambiguous() else {
                bail!("{text:?} occurs twice or never when the clocks change; add its UTC offset");
            };
            Ok(timestamp)
        }
        ([_], None) => bail!(
            "{text:?} has no UTC offset; add one, or pass --time-zone UTC or a zone such as \
             --time-zone Europe/Berlin"
        ),
        _ => bail!("{text:?} is ambiguous; pass --date-order day-first or month-first"),
    }
}

/// Returns the distinct interpretations of `text` under all formats.
fn list_interpretations(
    text: &str,
    date_order: Option<DateOrder>,
) -> Vec<(DateTime, Option<Offset>)> {
    if text.len() > MAX_TEXT_BYTES {
        return Vec::new();
    }
    let text = text.to_uppercase().replace(|c: char| c == ',' || c.is_whitespace(), " ");
    let local_text = ["Z", "UTC", "GMT"].iter().find_map(|suffix| text.strip_suffix(suffix));
    let text = local_text.map_or(text.clone(), |local_text| format!("{local_text}+00:00"));

    let mut date_formats = UNAMBIGUOUS_DATE_FORMATS.to_vec();
    if date_order != Some(DateOrder::MonthFirst) {
        date_formats.extend(DAY_FIRST_FORMATS);
    }
    if date_order != Some(DateOrder::DayFirst) {
        date_formats.extend(MONTH_FIRST_FORMATS);
    }
    let mut interpretations = Vec::new();
    for date in date_formats {
        for (separator, time) in [" ", "T"].iter().flat_map(|s| TIME_FORMATS.map(|time| (s, time)))
        {
            for offset in OFFSET_FORMATS {
                let interpretation =
                    parse_with_format(&format!("{date}{separator}{time}{offset}"), &text);
                interpretations.extend(
                    interpretation
                        .filter(|interpretation| !interpretations.contains(interpretation)),
                );
            }
        }
    }
    interpretations
}

fn parse_with_format(format: &str, text: &str) -> Option<(DateTime, Option<Offset>)> {
    let fields = strtime::parse(format, text).ok()?;
    // `%Y` also matches a day or a two-digit year.
    let time = fields.to_datetime().ok().filter(|time| time.year() >= 1970)?;
    Some((time, fields.offset()))
}
