//! Writes random trades in random conventions, and expects the same trades or a refusal.

use hinterland_types::testing::{Fixture, parse_name};
use hinterland_types::{Price, Quantity};
use rand::rngs::StdRng;
use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng};

use hinterland_types::Trade;

use super::*;
use crate::header::COLUMNS;

const SEED_COUNT: u64 = 2_000;
const FIRST_DELIVERY: &str = "2030-01-01T00:00:00Z";
const PERIOD_END_FORMATS: [&str; 3] = ["-%H:%M", " - %H:%M", "-%H"];

fn choose<T: Copy>(rng: &mut StdRng, values: &[T]) -> T {
    values[rng.random_range(..values.len())]
}

struct FileStyle {
    separator: u8,
    decimal_mark: DecimalMark,
    group_separator: &'static str,
    /// What follows the mark of a whole number. `None` keeps all zeros, and "" omits the mark.
    zero_fraction: Option<&'static str>,
    negative_affixes: (&'static str, &'static str),
    date_order: DateOrder,
    date_format: &'static str,
    time_format: &'static str,
    period_end_format: Option<&'static str>,
    time_zone: TimeZone,
}

impl FileStyle {
    fn generate(rng: &mut StdRng) -> Self {
        let separator = choose(rng, b",;\t|");
        let decimal_mark = choose(rng, &[DecimalMark::Point, DecimalMark::Comma]);
        let other_mark = match (decimal_mark, separator) {
            (DecimalMark::Point, _) => ",",
            // `1.250` between commas is the standard format's 1.25.
            (DecimalMark::Comma, b',') => "",
            (DecimalMark::Comma, _) => ".",
        };
        let date_order = choose(rng, &[DateOrder::DayFirst, DateOrder::MonthFirst]);
        let date_formats = match date_order {
            DateOrder::DayFirst => ["%F", "%d.%m.%Y", "%d/%m/%Y", "%d/%m/%y", "%d %b %Y"],
            DateOrder::MonthFirst => ["%F", "%-m/%-d/%Y", "%m-%d-%Y", "%m/%d/%y", "%B %-d, %Y"],
        };
        let time_format = choose(rng, &["%H:%M", "%T", "%-I:%M %p", "%T%:z", "%H:%M%:z", "%T %z"]);
        let is_period = time_format == "%H:%M" && rng.random_bool(0.5);
        let zones =
            ["UTC", "Europe/Berlin", "America/New_York", "America/St_Johns", "Asia/Kolkata"];
        Self {
            separator,
            decimal_mark,
            group_separator: choose(rng, &["", other_mark, other_mark, " ", "'"]),
            zero_fraction: choose(rng, &[None, Some(""), Some(""), Some("-"), Some("--")]),
            negative_affixes: choose(rng, &[("-", ""), ("", "-"), ("(", ")")]),
            date_order,
            date_format: choose(rng, &date_formats),
            time_format,
            period_end_format: is_period.then(|| choose(rng, &PERIOD_END_FORMATS)),
            time_zone: TimeZone::get(choose(rng, &zones)).unwrap(),
        }
    }

    fn format_number(&self, number: impl ToString) -> String {
        let text = number.to_string();
        let is_negative = text.starts_with('-');
        let (whole, fraction) = text.trim_start_matches('-').split_once('.').unwrap();
        let groups = whole.as_bytes().rchunks(3).rev().map(|group| str::from_utf8(group).unwrap());
        let whole = groups.collect::<Vec<_>>().join(self.group_separator);
        let fraction = match (self.zero_fraction, fraction.trim_end_matches('0')) {
            (None, _) => fraction,
            (Some(dashes), "") if !is_negative => dashes,
            (Some(_), digits) => digits,
        };
        let mark = if self.decimal_mark == DecimalMark::Point { "." } else { "," };
        let mark = if fraction.is_empty() { "" } else { mark };
        let (prefix, suffix) = if is_negative { self.negative_affixes } else { ("", "") };
        format!("{prefix}{whole}{mark}{fraction}{suffix}")
    }

    fn format_delivery(&self, trade: &Trade) -> String {
        let start: jiff::Timestamp = trade.delivery_start.to_string().parse().unwrap();
        let offset = self.time_zone.to_offset(start);
        let start = offset.to_datetime(start);
        let end = start + jiff::SignedDuration::from_mins(trade.duration_min.into());
        let end = end.strftime(self.period_end_format.unwrap_or_default());
        let mut start = jiff::fmt::strtime::BrokenDownTime::from(start);
        start.set_offset(Some(offset));
        start.to_string(format!("{} {}{end}", self.date_format, self.time_format)).unwrap()
    }

    fn write_file(&self, rng: &mut StdRng, trades: &[Trade]) -> Vec<u8> {
        let mut builder = csv::WriterBuilder::new();
        let mut writer = builder.delimiter(self.separator).flexible(true).from_writer(Vec::new());
        let titles: [&[&str]; 3] = [&[""], &["Geschäfte"], &["HDR", "20300101", "1200", "1", "7"]];
        writer.write_record(choose(rng, &titles)).unwrap();
        let mut indexes: Vec<usize> = (0..=COLUMNS.len()).collect();
        indexes.shuffle(rng);
        let header = indexes.iter().map(|&index| *COLUMNS.get(index).unwrap_or(&"réf"));
        writer.write_record(header).unwrap();
        for trade in trades {
            let cells = [
                trade.trade_id.to_string(),
                trade.buyer.to_string(),
                trade.seller.to_string(),
                trade.zone.to_string(),
                self.format_delivery(trade),
                trade.duration_min.to_string(),
                self.format_number(trade.quantity_mwh),
                self.format_number(trade.price_per_mwh),
                "café".into(),
            ];
            writer.write_record(indexes.iter().map(|&index| &cells[index])).unwrap();
        }
        let trade_count = trades.len().to_string();
        let trailers: [&[&str]; 3] = [&[""], &["EOF"], &["TRL", &trade_count, "37.5"]];
        writer.write_record(choose(rng, &trailers)).unwrap();
        let text = String::from_utf8(writer.into_inner().unwrap()).unwrap();
        let text = text.replace('\n', choose(rng, &["\n", "\r\n"]));
        choose(rng, &[encoding_rs::UTF_8, encoding_rs::WINDOWS_1252]).encode(&text).0.into()
    }
}

fn generate_trades(rng: &mut StdRng, fixture: &Fixture) -> Vec<Trade> {
    let first_delivery: QuarterHour = FIRST_DELIVERY.parse().unwrap();
    let trade_count = rng.random_range(1..=4);
    let generate_trade = |index| Trade {
        delivery_start: QuarterHour(first_delivery.0 + 4 * rng.random_range(0..40 * 24)),
        duration_min: choose(rng, &[15, 30, 60]),
        quantity_mwh: Quantity(rng.random_range(1..2_000) * choose(rng, &[1, 250, 1_000])),
        price_per_mwh: Price(rng.random_range(-2_000..2_000) * choose(rng, &[1, 100])),
        ..fixture.create_trade(&format!("T-{index}"), 0, 1)
    };
    (0..trade_count).map(generate_trade).collect()
}

#[test]
fn reads_every_convention_exactly_or_refuses_it() {
    let fixture = Fixture::default();
    let signer = parse_name("utility-000");
    let mut accepted_count = 0;
    for seed in 0..SEED_COUNT {
        let rng = &mut StdRng::seed_from_u64(seed);
        let style = FileStyle::generate(rng);
        let expected = generate_trades(rng, &fixture);
        let bytes = style.write_file(rng, &expected);
        let text = String::from_utf8_lossy(&bytes);
        for is_declared in [false, true] {
            let options = ReadOptions {
                time_zone: Some(style.time_zone.clone()),
                date_order: is_declared.then_some(style.date_order),
                decimal_mark: is_declared.then_some(style.decimal_mark),
                ..ReadOptions::default()
            };
            match parse_trades(
                &TradeText::decode(&bytes),
                &options,
                fixture.chain.genesis_directory(),
                signer,
                None,
            ) {
                Ok(TradeFile { trades, .. }) => {
                    let actual = Vec::from_iter(trades.iter_rows());
                    assert_eq!(actual, expected, "seed {seed}:\n{text}");
                    accepted_count += u64::from(!is_declared);
                }
                Err(error) => {
                    let error = error.to_string();
                    let has_cause = style.period_end_format.is_some()
                        || (style.time_format == "%H:%M%:z" && error.contains("may be a period"))
                        || (!is_declared && error.contains("is ambiguous"));
                    assert!(has_cause, "seed {seed}: {error}\n{text}");
                }
            }
        }
    }
    assert!(
        accepted_count > SEED_COUNT / 2,
        "only {accepted_count} files were read without options"
    );
}

/// Returns files of three trades, with each column as the last one, with and without quotes.
fn list_layouts() -> Vec<String> {
    let header = COLUMNS.join(",") + ",trader";
    let rows = (1..=3).map(|n| {
        format!(
            "T-1{n},utility-000,utility-001,zone-0,2030-01-31T14:15:00+01:00,15,12.{n},84.2{n},x"
        )
    });
    let lines = Vec::from_iter([header].into_iter().chain(rows));
    let format_line = |line: &str, rotation, quote: &str| {
        let mut cells = Vec::from_iter(line.split(',').map(|cell| format!("{quote}{cell}{quote}")));
        cells.rotate_left(rotation);
        cells.join(",") + "\n"
    };
    let styles = (0..=COLUMNS.len()).flat_map(|rotation| [(rotation, ""), (rotation, "\"")]);
    styles
        .map(|(n, quote)| lines.iter().map(|line| format_line(line, n, quote)).collect())
        .collect()
}

/// Returns `None` for an error, which must name a row.
fn parse_or_name_row(directory: &Directory, text: &str) -> Option<Vec<Trade>> {
    let options = ReadOptions { time_zone: Some(TimeZone::UTC), ..ReadOptions::default() };
    let result = parse_trades(
        &TradeText::decode(text.as_bytes()),
        &options,
        directory,
        parse_name("utility-000"),
        None,
    );
    let result = result.inspect_err(|error| assert!(error.to_string().contains("row "), "{error}"));
    result.ok().map(|file| file.trades.iter_rows().collect())
}

#[test]
fn truncation_at_any_byte_changes_no_trade() {
    let chain = Fixture::default().chain;
    for text in list_layouts() {
        let expected = parse_or_name_row(chain.genesis_directory(), &text).unwrap();
        let start = text.find('\n').unwrap() + 1;
        for text in (start..text.len()).map(|length| &text[..length]) {
            let actual = parse_or_name_row(chain.genesis_directory(), text);
            let row_count = text.lines().count() - 1;
            assert!(actual.is_none_or(|actual| actual == expected[..row_count]), "{text}");
        }
        let is_complete = text.ends_with("x\n")
            || (text.ends_with("\"\n") && !text[..start].ends_with("trade_id\"\n"));
        let actual = parse_or_name_row(chain.genesis_directory(), text.trim_end());
        assert_eq!(actual, is_complete.then_some(expected), "{text}");
    }
}

#[test]
fn stray_quotes_change_or_hide_no_trade() {
    let chain = Fixture::default().chain;
    for text in list_layouts() {
        let expected = parse_or_name_row(chain.genesis_directory(), &text).unwrap();
        let separators = text.match_indices([',', '\n']).skip(COLUMNS.len());
        let offsets = Vec::from_iter(separators.flat_map(|(offset, _)| [offset, offset + 1]));
        for (index, &first) in offsets.iter().enumerate() {
            for &second in &offsets[index..] {
                let mut text = text.clone();
                text.insert(second, '"');
                if first != second {
                    text.insert(first, '"');
                }
                let actual = parse_or_name_row(chain.genesis_directory(), &text);
                assert!(actual.is_none_or(|actual| actual == expected), "{text}");
            }
        }
    }
}

#[test]
fn comments_and_concatenation_create_no_new_trade() {
    let chain = Fixture::default().chain;
    for text in list_layouts() {
        let expected = parse_or_name_row(chain.genesis_directory(), &text).unwrap();
        let rows = text.split_once('\n').unwrap().1;
        for prefix in ["#", "# ", " #", "\u{feff}", "\u{feff}#"] {
            let text = format!("{text}{prefix}{rows}");
            let actual = parse_or_name_row(chain.genesis_directory(), &text);
            let expected = [&expected, &expected[usize::from(prefix.contains('#'))..]].concat();
            assert!(actual.is_none_or(|actual| actual == expected), "{text}");
        }
        let actual = parse_or_name_row(chain.genesis_directory(), &format!("{text}\u{feff}{text}"));
        assert_eq!(actual, Some([&expected[..], &expected].concat()));
    }
}
