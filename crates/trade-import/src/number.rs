//! Numbers with either decimal mark, digit grouping and the usual spellings of a minus sign.

use std::borrow::Cow;
use std::str::FromStr;

use anyhow::{Result, bail};
use hinterland_types::ParseError;

use crate::convention::{Convention, Interpretations, Style, list_interpretations};

const NEUTRAL_GROUP_SEPARATORS: [char; 6] = [' ', '\u{a0}', '\u{2009}', '\u{202f}', '\'', '’'];
const DASHES: [char; 4] = ['-', '−', '–', '—'];

#[derive(Debug, Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
pub enum DecimalMark {
    /// 1,234.5
    Point,
    /// 1.234,5
    Comma,
}

impl Style for DecimalMark {
    const OPTION: &str = "--decimal-mark";
}

pub struct NumberFormat {
    convention: Convention<DecimalMark>,
    /// The mark of a file that shows none: only the standard format, with commas, implies one.
    default_mark: Option<DecimalMark>,
    /// Whether the option or a number such as `1,234.5` shows that the other mark groups digits.
    has_grouping: bool,
}

impl NumberFormat {
    /// `cells` are the row number and the text of quantities and prices.
    pub fn select<'a>(
        declared_mark: Option<DecimalMark>,
        separator: u8,
        cells: impl Iterator<Item = (u64, &'a str)> + Clone,
    ) -> Self {
        Self {
            has_grouping: declared_mark.is_some()
                || cells.clone().any(|(_, text)| shows_grouping(text)),
            convention: Convention::select(declared_mark, cells, interpret_number),
            default_mark: (separator == b',').then_some(DecimalMark::Point),
        }
    }

    fn get_mark(&self) -> Option<DecimalMark> {
        match self.convention {
            Convention::Declared(style) | Convention::Inferred { style, .. } => Some(style),
            Convention::Unknown => self.default_mark,
        }
    }

    pub fn parse_number<T: FromStr<Err = ParseError>>(&self, text: &str) -> Result<T> {
        let mark = self.get_mark();
        let normalized = match mark.and_then(|mark| mark.normalize_plain(text)) {
            Some(normalized) => normalized,
            None => self.normalize_number(text, mark)?.into(),
        };
        Ok(normalized.parse().map_err(|error: ParseError| ParseError::new(text, error.expected))?)
    }

    fn normalize_number(&self, text: &str, mark: Option<DecimalMark>) -> Result<String> {
        if text.strip_prefix(DASHES).is_some_and(|rest| rest.starts_with(['.', ','])) {
            bail!("{text:?} is ambiguous: the dash is a minus sign or a zero; write the 0");
        }
        if is_scientific_notation(text.trim_start_matches(DASHES)) {
            bail!(
                "{text:?} is in scientific notation, so it may be rounded; export all its digits"
            );
        }
        // `1,250` beside `84.20` may be a decimal comma that was typed by mistake.
        let interpretations = interpret_number(text);
        let normalized = if interpretations.len() > 1
            && !self.has_grouping
            && mark.is_some_and(|mark| !text.contains(mark.to_char()))
        {
            Convention::Unknown.resolve(text, interpretations, None)
        } else {
            self.convention.resolve(text, interpretations, mark)
        };
        Ok(normalized?.ok_or_else(|| ParseError::new(text, "a number"))?)
    }
}

pub fn shows_grouping(text: &str) -> bool {
    text.bytes().filter(|byte| matches!(byte, b'.' | b',')).count() > 1
}

/// Returns whether `text` is a number with only one of the marks.
pub fn shows_decimal_mark(text: &str) -> bool {
    !is_digits(text) && interpret_number(text).len() == 1
}

fn interpret_number(text: &str) -> Interpretations<DecimalMark, String> {
    list_interpretations(|mark: DecimalMark| mark.normalize(text))
}

/// Parses a whole number of minutes, which a spreadsheet may have formatted with decimals.
pub fn parse_duration(text: &str) -> Result<u8, ParseError> {
    let (whole, fraction) = text.split_once(['.', ',']).unwrap_or((text, ""));
    let minutes = whole.parse().ok().filter(|_| fraction.bytes().all(|byte| byte == b'0'));
    minutes.ok_or_else(|| ParseError::new(text, "15, 30 or 60"))
}

impl DecimalMark {
    fn to_char(self) -> char {
        match self {
            Self::Point => '.',
            Self::Comma => ',',
        }
    }

    /// Does what [`Self::normalize`] does for the usual form, such as `-1234.5`, which has one meaning
    /// in a file with this mark.
    fn normalize_plain(self, text: &str) -> Option<Cow<'_, str>> {
        let magnitude = text.strip_prefix('-').unwrap_or(text);
        let (whole, fraction) = magnitude.split_once(self.to_char()).unwrap_or((magnitude, "0"));
        (is_digits(whole) && is_digits(fraction)).then(|| match self {
            Self::Point => text.into(),
            Self::Comma => text.replace(',', ".").into(),
        })
    }

    /// Rewrites `text` as `-1234.5`, or returns `None` if it is not a number with this mark.
    fn normalize(self, text: &str) -> Option<String> {
        // Dashes directly after the mark, as in `84,-`, stand for zero decimals.
        let undashed = text.trim_end_matches(DASHES);
        let text = if undashed.ends_with(self.to_char()) { undashed } else { text };
        let negated = (text.strip_prefix(DASHES).or(text.strip_suffix('-')))
            .or(text.strip_prefix('(').and_then(|text| text.strip_suffix(')')));
        let magnitude = negated.or(text.strip_prefix('+')).unwrap_or(text);
        let (whole, fraction) = magnitude.split_once(self.to_char()).unwrap_or((magnitude, ""));
        let is_separator =
            |c: &char| matches!(c, '.' | ',') || NEUTRAL_GROUP_SEPARATORS.contains(c);
        let separator = whole.chars().find(is_separator);
        let groups: Vec<&str> = whole.split(|c| Some(c) == separator).collect();
        let (first_group, later_groups) = groups.split_first()?;
        let is_grouping_valid = later_groups.is_empty()
            || ((1..=3).contains(&first_group.len())
                && !first_group.starts_with('0')
                && later_groups.iter().all(|group| group.len() == 3));
        let whole = groups.concat();
        let mut digits = whole.bytes().chain(fraction.bytes()).peekable();
        let has_only_digits = digits.peek().is_some() && digits.all(|byte| byte.is_ascii_digit());
        let sign = if negated.is_some() { "-" } else { "" };
        let point = if fraction.is_empty() { "" } else { "." };
        (is_grouping_valid && has_only_digits).then(|| format!("{sign}{whole}{point}{fraction}"))
    }
}

/// Matches `2.02701E+15`, `2,02701e15` and `2E+15`, but not `2E15`, which may be hexadecimal.
pub fn is_scientific_notation(text: &str) -> bool {
    let Some((mantissa, exponent)) = text.split_once(['E', 'e']) else { return false };
    match mantissa.split_once(['.', ',']) {
        Some((whole, fraction)) => {
            [whole, fraction, exponent.trim_start_matches(['+', '-'])].into_iter().all(is_digits)
        }
        None => is_digits(mantissa) && exponent.strip_prefix('+').is_some_and(is_digits),
    }
}

pub fn is_digits(text: &str) -> bool {
    !text.is_empty() && text.bytes().all(|byte| byte.is_ascii_digit())
}
