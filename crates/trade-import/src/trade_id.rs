//! Trade ids that a spreadsheet or an editor has altered, which would merge or repeat trades.

use anyhow::{Result, ensure};
use hinterland_types::TradeId;
use unicode_general_category::{GeneralCategory, get_general_category};

use crate::number::{is_digits, is_scientific_notation};
use crate::row_kind::is_total_label;

/// A spreadsheet keeps this many digits of a number, and replaces the others with zeros.
const SPREADSHEET_DIGIT_COUNT: usize = 15;
const SPREADSHEET_ERRORS: [&str; 7] =
    ["#N/A", "#REF!", "#VALUE!", "#NAME?", "#NUM!", "#DIV/0!", "#NULL!"];
pub const REMEDY: &str = "export the file again with the column formatted as text";

pub fn parse_trade_id(text: &str) -> Result<TradeId> {
    ensure!(
        !is_scientific_notation(text),
        "{text:?} is a number that a spreadsheet has rounded; {REMEDY}"
    );
    ensure!(
        !SPREADSHEET_ERRORS.contains(&text) && !text.trim_start_matches('#').is_empty(),
        "{text:?} is a spreadsheet's error value"
    );
    ensure!(!is_total_label(text), "{text:?} labels a sum, but its row has the terms of a trade");
    ensure!(
        text.is_ascii()
            || !text.chars().any(|c| get_general_category(c) == GeneralCategory::Format),
        "{text:?} has an invisible character, such as the byte order mark of an appended file; \
         remove it"
    );
    Ok(text.parse()?)
}

/// Returns whether `text` is a long number whose last digits a spreadsheet may have zeroed.
pub fn may_be_rounded(text: &str) -> bool {
    is_digits(text)
        && text.len() > SPREADSHEET_DIGIT_COUNT
        && text.trim_end_matches('0').len() <= SPREADSHEET_DIGIT_COUNT
}
