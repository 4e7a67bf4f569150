//! Numbers with either decimal mark, digit grouping and the usual spellings of a minus sign.

use std::str::FromStr;

use anyhow::{Result, bail};
use hinterland_types::ParseError;

const NEUTRAL_GROUP_SEPARATORS: [char; 6] = [' ', '\u{a0}', '\u{2009}', '\u{202f}', '\'', '’'];

#[derive(Debug, Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
pub enum DecimalMark {
    /// 1,234.5
    Point,
    /// 1.234,5
    Comma,
}

#[derive(Debug, Clone, Copy)]
pub enum NumberFormat {
    /// The user named the mark, and the other one only groups digits.
    Declared(DecimalMark),
    /// The file implies this mark, if any. A number with the other one must be unambiguous.
    Implied(Option<DecimalMark>),
}

impl NumberFormat {
    pub fn select<'a>(
        declared_mark: Option<DecimalMark>,
        separator: u8,
        numbers: impl Iterator<Item = &'a str> + Clone,
    ) -> Self {
        use DecimalMark::{Comma, Point};
        let is_required = |mark: DecimalMark, other: DecimalMark| {
            let mut numbers = numbers.clone().filter(|text| text.contains(mark.to_char()));
            numbers.any(|text| mark.normalize(text).is_some() && other.normalize(text).is_none())
        };
        match declared_mark {
            Some(mark) => Self::Declared(mark),
            None if separator == b';' => {
                // Some locales, such as the Swiss ones, combine semicolons with decimal points.
                let has_comma = numbers.clone().any(|text| text.contains(','));
                let mark = if !has_comma && is_required(Point, Comma) { Point } else { Comma };
                Self::Implied(Some(mark))
            }
            None if !is_required(Comma, Point) => Self::Implied(Some(Point)),
            None => Self::Implied((!is_required(Point, Comma)).then_some(Comma)),
        }
    }

    pub fn parse_number<T: FromStr<Err = ParseError>>(self, text: &str) -> Result<T> {
        let interpretations =
            (DecimalMark::Point.normalize(text), DecimalMark::Comma.normalize(text));
        let normalized = match (self, interpretations) {
            (Self::Declared(mark), _) => mark.normalize(text),
            (Self::Implied(mark), (Some(with_point), Some(with_comma)))
                if with_point != with_comma =>
            {
                let Some(mark) = mark.filter(|mark| text.contains(mark.to_char())) else {
                    bail!(
                        "{text:?} is ambiguous: it is {with_point} with --decimal-mark point and \
                         {with_comma} with --decimal-mark comma"
                    );
                };
                mark.normalize(text)
            }
            (Self::Implied(_), (with_point, with_comma)) => with_point.or(with_comma),
        };
        let normalized = normalized.ok_or_else(|| ParseError::new(text, "a number"))?;
        Ok(normalized.parse().map_err(|error: ParseError| ParseError::new(text, error.expected))?)
    }
}

impl DecimalMark {
    fn to_char(self) -> char {
        match self {
            Self::Point => '.',
            Self::Comma => ',',
        }
    }

    /// Rewrites `text` as `-1234.5`, or returns `None` if it is not a number with this mark.
    fn normalize(self, text: &str) -> Option<String> {
        let negated = (text.strip_prefix(['-', '−', '–']).or(text.strip_suffix('-')))
            .or(text.strip_prefix('(').and_then(|text| text.strip_suffix(')')));
        let magnitude = negated.or(text.strip_prefix('+')).unwrap_or(text);
        let (whole, fraction) = magnitude.split_once(self.to_char()).unwrap_or((magnitude, ""));
        let is_separator = |c| matches!(c, '.' | ',') || NEUTRAL_GROUP_SEPARATORS.contains(&c);
        let groups: Vec<&str> = whole.split(is_separator).collect();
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
