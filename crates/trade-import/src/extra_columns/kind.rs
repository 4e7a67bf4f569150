//! The words by which a header or a cell shows a currency, a unit, a status or an action.

use anyhow::{Result, ensure};
use unicode_general_category::{GeneralCategory, get_general_category};
use unicode_normalization::UnicodeNormalization;

use crate::header::normalize_name;

const CURRENCY_HEADERS: &[&str] = &[
    "currency", "ccy", "cur", "curr", "währung", "waehrung", "devise", "valuta", "moneda", "divisa",
];
const UNIT_HEADERS: &[&str] = &["unit", "units", "uom", "einheit", "unité", "unidad"];
/// With these words, a unit is one of measurement, unlike a `business_unit`.
const MEASURE_WORDS: &[&str] =
    &["quantity", "qty", "volume", "energy", "price", "duration", "measure", "measurement", "of"];
const STATUS_HEADERS: &[&str] =
    &["status", "state", "statut", "estado", "stato", "action", "operation", "aktion", "event"];
const LIVE_FLAG_HEADERS: &[&str] = &["active", "live", "valid", "confirmed"];
/// The statuses and actions of a trade that is to be settled.
const LIVE_VALUES: &[&str] = &[
    "accepted",
    "acti",
    "active",
    "add",
    "aktiv",
    "approved",
    "b",
    "booked",
    "buy",
    "complete",
    "completed",
    "confirm",
    "confirmed",
    "create",
    "created",
    "done",
    "executed",
    "filled",
    "final",
    "insert",
    "live",
    "matched",
    "new",
    "newt",
    "ok",
    "s",
    "sell",
    "trade",
    "traded",
    "valid",
    "validated",
    "verified",
];
/// These mark a trade that must not be settled, in a column with any header.
const VOID_VALUES: &[&str] = &[
    "annulé",
    "annulée",
    "annullato",
    "annulled",
    "anulado",
    "bust",
    "busted",
    "canc",
    "cancel",
    "canceled",
    "cancellation",
    "cancelled",
    "canx",
    "cncl",
    "cxl",
    "cxld",
    "delete",
    "deleted",
    "deletion",
    "draft",
    "geannuleerd",
    "gelöscht",
    "inactive",
    "invalid",
    "lösch",
    "recalled",
    "rejected",
    "reversal",
    "reversed",
    "storniert",
    "stornierung",
    "storno",
    "void",
    "voided",
    "withdrawn",
];
/// The words of a flag's header or of a status that leave its meaning unchanged.
const FLAG_WORDS: &[&str] = &[
    "is",
    "was",
    "has",
    "trade",
    "deal",
    "row",
    "record",
    "flag",
    "flg",
    "kennzeichen",
    "kz",
    "order",
    "indicator",
    "ind",
    "y",
    "n",
    "yes",
    "no",
    "true",
    "false",
    "utc",
];
/// A header that contains one of these is the flag of a void trade, whatever else it has.
const VOID_PARTICIPLES: &[&str] = &[
    "cancelled",
    "canceled",
    "deleted",
    "voided",
    "storniert",
    "rejected",
    "reversed",
    "withdrawn",
];
/// With these words, a header such as `status_date` only describes a status.
const ATTRIBUTE_WORDS: &[&str] = &["id", "date", "time", "timestamp", "at", "on", "by", "reason"];
/// With these words, a cell that ends with a participle such as `cancelled` denies it.
const NEGATIONS: &[&str] =
    &["not", "no", "non", "never", "isn", "wasn", "nicht", "if", "unless", "until", "till", "til"];
/// A header may join these to the code of a currency, as `AMOUNTGBP` does.
const AMOUNT_WORDS: &[&str] =
    &["", "amount", "amt", "value", "total", "price", "notional", "sum", "net", "gross"];
const TRUE_VALUES: &[&str] = &["1", "true", "t", "yes", "y", "x", "ja", "wahr"];
const FALSE_VALUES: &[&str] = &["0", "false", "f", "no", "n", "nein", "falsch", "null"];
/// These show the unit of a term in a column with any header.
const FOREIGN_UNITS: &[&str] = &["kwh", "gwh", "twh"];
/// These do so too, in exactly this letter case, because a trader's initials can spell the others.
const POWER_UNITS: &[&str] = &["MW", "kW"];
/// These show a currency in a column with any header. Any code does so in a column of currencies.
const COMMON_CURRENCIES: &[&str] = &[
    "AUD", "BGN", "BRL", "CAD", "CHF", "CNY", "CZK", "DKK", "EUR", "GBP", "HUF", "INR", "JPY",
    "NOK", "NZD", "PLN", "RON", "SEK", "TRY", "USD", "€", "£", "$",
];
/// Those codes that are also words or abbreviations in lower case.
const WORD_LIKE_CODES: &[&str] = &["AUD", "CAD", "RON", "SEK", "TRY"];
const DOLLARS: &[&str] = &["AUD", "CAD", "HKD", "NZD", "SGD", "TWD", "USD"];
/// Codes of three letters for a hundredth of a currency. `GBp` is also one, unlike `GBP`.
const SUBUNIT_CODES: &[&str] = &["GBX", "USX", "USC", "EUX", "EUC", "ZAC", "CTS", "ORE"];
/// A longer cell is free text.
const MAX_KEYWORD_BYTES: usize = 24;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum ColumnKind {
    Term,
    /// `--ignore-column` names it.
    Ignored,
    Currency,
    Unit,
    /// A status or an action.
    Status,
    /// Such as `is_active`.
    LiveFlag,
    /// Such as `cancelled` or `deleted_at`.
    VoidFlag,
    Other,
}

impl ColumnKind {
    pub fn classify(header: &str) -> Self {
        let words = split_words(header);
        let has_word = |list: &[&str]| words.iter().any(|word| list.contains(&&**word));
        // Databases change the letter case of a name, so `IsDeleted` can arrive as one word.
        let letters = words.concat();
        let has_part = |list: &[&str]| list.iter().any(|part| letters.contains(part));
        let has_only = |list: &[&str], qualifiers: &[&[&str]]| {
            has_part(list) && is_concatenation(&letters, &[list, &qualifiers.concat()].concat())
        };
        let last_word = words.last().map_or("", String::as_str);
        if has_word(CURRENCY_HEADERS) || has_part(&["currency"]) || letters.ends_with("ccy") {
            Self::Currency
        } else if has_only(UNIT_HEADERS, &[MEASURE_WORDS]) && last_word != "price" {
            Self::Unit
        } else if has_part(VOID_PARTICIPLES) && has_word(&["not"]) {
            Self::LiveFlag
        } else if has_part(VOID_PARTICIPLES)
            || has_only(VOID_VALUES, &[FLAG_WORDS, ATTRIBUTE_WORDS])
        {
            Self::VoidFlag
        } else if has_only(LIVE_FLAG_HEADERS, &[FLAG_WORDS]) {
            Self::LiveFlag
        } else if (has_word(STATUS_HEADERS) && !ATTRIBUTE_WORDS.contains(&last_word))
            || letters.ends_with("status")
            || has_only(STATUS_HEADERS, &[FLAG_WORDS, &["code", "cd", "type"]])
        {
            Self::Status
        } else {
            Self::Other
        }
    }

    /// Returns the part of a cell with `text` that states the currency of its row, as `GBP` does in `1,052.50 GBP`.
    pub fn find_currency_text(self, text: &str) -> Option<&str> {
        let unit =
            text.trim_matches(|c: char| c.is_whitespace() || "0123456789.,'’+-−()".contains(c));
        let unit =
            if matches!(unit, "US$" | "A$" | "AU$" | "C$" | "CA$" | "NZ$") { "$" } else { unit };
        let (amount_unit, energy_unit) = unit.split_once('/').unwrap_or((unit, ""));
        // `EUR-12` and `CAD4711` are ids.
        let is_id = text.starts_with(char::is_alphabetic)
            && text != unit
            && !text.contains([' ', '.', ',']);
        match self {
            Self::Currency => Some(text).filter(|text| !text.is_empty()),
            Self::Unit | Self::Other => Some(unit).filter(|unit| {
                (COMMON_CURRENCIES.contains(unit) && !is_id)
                    || (is_mwh(energy_unit) && !amount_unit.is_empty())
            }),
            _ => None,
        }
    }

    /// Fails unless a cell with `text`, which is no currency, leaves the meaning of its row unchanged.
    pub fn check_value(self, text: &str) -> Result<()> {
        let is_in = |list: &[&str]| {
            text.len() <= MAX_KEYWORD_BYTES && list.contains(&&*normalize_name(text))
        };
        let is_live = match self {
            Self::Term | Self::Ignored | Self::Currency => true,
            Self::Unit => {
                ensure!(
                    text.is_empty() || is_in(&["mwh", "min", "minutes"]),
                    "the unit {text:?} is not MWh, a currency per MWh or minutes"
                );
                true
            }
            Self::Status => text.is_empty() || is_in(LIVE_VALUES),
            Self::LiveFlag => is_in(TRUE_VALUES),
            Self::VoidFlag => matches!(text, "" | "-") || is_in(FALSE_VALUES),
            Self::Other => {
                let is_unit = POWER_UNITS.contains(&text)
                    || (!text.contains(' ') && ends_with_foreign_unit(text));
                ensure!(!is_unit, "the unit {text:?} is not MWh");
                !is_void_phrase(text)
            }
        };
        ensure!(is_live, "{text:?} does not plainly mean a trade that is to be settled");
        Ok(())
    }
}

/// Matches `Void`, `TradeCancel`, `Trade cancelled by seller` and `Spot trade cancelled`.
fn is_void_phrase(text: &str) -> bool {
    let is_in = |list: &[&str], word: &str| list.iter().any(|item| item.eq_ignore_ascii_case(word));
    let iter_words = || text.split(|c: char| !c.is_alphabetic());
    let is_subject =
        |word: &str| word.is_empty() || (is_in(FLAG_WORDS, word) && !is_in(FALSE_VALUES, word));
    let starts_void = iter_words()
        .find(|word| !is_subject(word))
        .is_some_and(|word| is_in(VOID_PARTICIPLES, word));
    let ends_void = iter_words()
        .rfind(|word| !word.is_empty())
        .is_some_and(|word| is_in(VOID_PARTICIPLES, word))
        && !text.ends_with(char::is_numeric);
    let is_keyword = || {
        let words = split_words(text);
        let mut others = words.iter().filter(|word| !is_in(FLAG_WORDS, word));
        others.next().is_some_and(|word| is_in(VOID_VALUES, word)) && others.next().is_none()
    };
    let is_short = text.len() <= MAX_KEYWORD_BYTES
        && text.contains(char::is_alphabetic)
        && !text.contains(char::is_numeric);
    starts_void
        || ((ends_void || (is_short && is_keyword()))
            && !iter_words().any(|word| is_in(NEGATIONS, word)))
}

/// Returns whether `text` is a sequence of `words` without separators.
fn is_concatenation(text: &str, words: &[&str]) -> bool {
    let mut is_boundary = vec![false; text.len() + 1];
    is_boundary[0] = true;
    for (start, _) in text.char_indices() {
        if is_boundary[start] {
            let matches = words.iter().filter(|word| text[start..].starts_with(**word));
            matches.for_each(|word| is_boundary[start + word.len()] = true);
        }
    }
    is_boundary[text.len()]
}

/// Returns whether `text` ends within a word that has a meaning in a column with any header.
pub fn starts_keyword(text: &str) -> bool {
    let start = text.rsplit(|c: char| !c.is_alphabetic()).next().unwrap_or("").to_lowercase();
    let mut keywords =
        [VOID_VALUES, COMMON_CURRENCIES, FOREIGN_UNITS, POWER_UNITS].into_iter().flatten();
    !start.is_empty()
        && keywords.any(|word| word.len() > start.len() && word.to_lowercase().starts_with(&start))
}

/// Splits both `Trade status` and `TradeStatus` into lowercase words.
fn split_words(header: &str) -> Vec<String> {
    let characters = Vec::from_iter(header.chars());
    let parts = characters.chunk_by(|left, right| !(left.is_lowercase() && right.is_uppercase()));
    let spaced_header = Vec::from_iter(parts.map(String::from_iter)).join(" ");
    normalize_name(&spaced_header).split('_').map(String::from).collect()
}

/// Matches `kWh`, `ct/kWh` and `Quantities in [GWh]`.
pub fn ends_with_foreign_unit(text: &str) -> bool {
    let last_word = text.rsplit(|c: char| !c.is_alphabetic()).find(|word| !word.is_empty());
    last_word.is_some_and(|word| FOREIGN_UNITS.iter().any(|unit| unit.eq_ignore_ascii_case(word)))
}

fn is_mwh(text: &str) -> bool {
    text.trim().eq_ignore_ascii_case("mwh")
}

/// Returns whether `character` states a unit although [`normalize_name`] drops it.
pub fn is_unit_symbol(character: char) -> bool {
    get_general_category(character) == GeneralCategory::CurrencySymbol || character == '%'
}

/// Returns the code of the currency in `text`, such as `EUR` for `€/MWh`, or `None` for a subunit.
/// `$` stays as it is.
pub fn find_currency(text: &str) -> Option<String> {
    let currency = text.split_once('/').filter(|(_, unit)| is_mwh(unit));
    let currency = currency.map_or(text, |(currency, _)| currency.trim());
    match &*String::from_iter(currency.trim_end_matches('.').nfkc()).to_uppercase() {
        "€" | "EURO" => Some("EUR".into()),
        "£" => Some("GBP".into()),
        "$" => Some("$".into()),
        code => {
            let is_code = code.len() == 3 && code.bytes().all(|byte| byte.is_ascii_uppercase());
            (is_code && currency != "GBp" && !SUBUNIT_CODES.contains(&code)).then(|| code.into())
        }
    }
}

/// Returns whether two results of [`find_currency`] can mean one currency.
pub fn is_same_currency(first: &str, second: &str) -> bool {
    let is_dollar = |sign, code| sign == "$" && DOLLARS.contains(&code);
    first == second || is_dollar(first, second) || is_dollar(second, first)
}

/// Returns the symbols and the common codes of currencies in a header, such as `Value (£)` or `amount_gbp`.
pub fn list_header_currencies(header: &str) -> Vec<&str> {
    let words = split_words(header);
    let is_stated = |code: &str| match code.starts_with(char::is_alphabetic) {
        true => {
            let lowercase = code.to_lowercase();
            let has_code = |word: &String| {
                let rest = word.strip_prefix(&lowercase).or(word.strip_suffix(&lowercase));
                rest.is_some_and(|rest| AMOUNT_WORDS.contains(&rest))
            };
            words.iter().any(has_code)
                && (header.contains(code) || !WORD_LIKE_CODES.contains(&code))
                && !(code == "NOK" && words.iter().any(|word| word == "ok"))
        }
        false => header.contains(code),
    };
    COMMON_CURRENCIES.iter().copied().filter(|code| is_stated(code)).collect()
}

/// Iterates over the words of a title or a note that state a common currency, alone or per MWh.
pub fn iter_currency_words(text: &str) -> impl Iterator<Item = &str> {
    let words = text.split(|c: char| c.is_whitespace() || "()[]:=,.;".contains(c));
    words.filter(|word| {
        let currency = word.split_once('/').filter(|(_, unit)| is_mwh(unit));
        COMMON_CURRENCIES.contains(&currency.map_or(word, |(currency, _)| currency))
    })
}
