//! Compares the count in a control record, such as `TRL,3`, with the rows of its file.

use anyhow::{Result, ensure};
use csv::StringRecord;

/// A record counts rows if it starts with one of these, or names one of [`COUNT_WORDS`].
const RECORD_TYPES: &[&str] =
    &["trl", "trlr", "tlr", "trailer", "t", "ftr", "footer", "z", "zzz", "99", "999", "eof", "end"];
const COUNT_WORDS: &[&str] =
    &["count", "rows", "records", "lines", "trades", "deals", "rowcount", "recordcount", "anzahl"];
/// A record with any further word is a note, whose numbers can mean anything.
const QUALIFIERS: &[&str] = &[
    "total", "number", "no", "of", "row", "record", "line", "trade", "deal", "file", "affected",
    "selected",
];
/// A greater number is a date or a checksum.
const MAX_COUNT: u64 = 9_999_999;
/// From this number on, one that far exceeds the trades is a time or a short date, unless a word calls it a count.
const MIN_TIME_NUMBER: u64 = 10_000;

/// The whole numbers of a control record, one of which counts the rows.
pub struct ControlCount {
    row_number: u64,
    numbers: Vec<u64>,
    has_count_word: bool,
}

impl ControlCount {
    /// Returns `None` unless `record` plainly states a count.
    pub fn parse(record: &StringRecord, row_number: u64) -> Option<Self> {
        let text = Vec::from_iter(record).join(" ").to_lowercase();
        let text = text.trim();
        let words =
            Vec::from_iter(text.split(|c: char| !c.is_alphabetic()).filter(|w| !w.is_empty()));
        let code = text.split_whitespace().next().filter(|code| RECORD_TYPES.contains(code));
        let has_type = |word: &&str| RECORD_TYPES.contains(word);
        let is_count = |word: &&str| COUNT_WORDS.contains(word);
        let is_plain = words.iter().all(|w| has_type(w) || is_count(w) || QUALIFIERS.contains(w));
        let is_labelled = words.iter().any(|word| has_type(word) || is_count(word));
        let has_type_cell =
            record.get(0).is_some_and(|cell| has_type(&&*cell.trim().to_lowercase()));
        if !(has_type_cell || (is_plain && is_labelled)) {
            return None;
        }
        let numbers = list_numbers(&text[code.map_or(0, str::len)..]);
        let has_count_word = words.iter().any(is_count);
        (!numbers.is_empty()).then_some(Self { row_number, numbers, has_count_word })
    }

    /// A record counts the trades, the rows from the header on, or the lines up to itself.
    pub fn check_counts(&self, trade_count: usize, trailer_count: usize) -> Result<()> {
        let Self { row_number, numbers, has_count_word } = self;
        let is_time =
            |number| !has_count_word && number >= MIN_TIME_NUMBER.max(10 * trade_count as u64);
        let Some(stated_count) = numbers.iter().find(|&&number| !is_time(number)) else {
            return Ok(());
        };
        let expected = [trade_count as u64, (1 + trade_count + trailer_count) as u64, *row_number];
        ensure!(
            numbers.iter().any(|number| expected.contains(number)),
            "row {row_number} is a control record with the count {stated_count}, but the file has {trade_count} \
             rows of trades, so it may be incomplete; if it is complete, pass --expected-row-count \
             {trade_count}"
        );
        Ok(())
    }
}

/// Returns the whole numbers of `text`, apart from those of `page 1` and `1 of 2`.
fn list_numbers(text: &str) -> Vec<u64> {
    let tokens = Vec::from_iter(text.split_whitespace());
    let mut numbers = Vec::new();
    for (index, token) in tokens.iter().enumerate() {
        let (previous, next) =
            (index.checked_sub(1).map(|index| tokens[index]), tokens.get(index + 1));
        if matches!(previous, Some("page" | "of")) || next == Some(&"of") {
            continue;
        }
        let digits = token.trim_start_matches(|c: char| c.is_alphabetic() || "=:_(#".contains(c));
        let groups = Vec::from_iter(digits.trim_end_matches(['.', ')']).split([',', '.', '\'']));
        if groups[1..].iter().all(|group| group.len() == 3) {
            let digits = groups.concat();
            numbers.extend(digits.parse::<u64>());
            // The separator of the cells may also be that of the thousands.
            let next_group = next.filter(|group| group.len() == 3 && !digits.is_empty());
            numbers.extend(next_group.and_then(|group| (digits + group).parse::<u64>().ok()));
        }
    }
    numbers.retain(|&number| number <= MAX_COUNT);
    numbers
}
