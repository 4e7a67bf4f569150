use super::*;
use crate::header::COLUMNS;

const TRUNCATED: &str = "the file may be cut off within this row";

fn parse_in_utc(bytes: impl AsRef<[u8]>, table: TableOptions) -> Result<Vec<Trade>, String> {
    parse_file(bytes, &ReadOptions { time_zone: Some(TimeZone::UTC), table, ..Default::default() })
}

fn assume_complete() -> TableOptions {
    TableOptions { assume_complete: true, ..Default::default() }
}

/// Checks that every prefix of `text` is refused or has exactly the trades of the rows that it touches.
/// `is_trade` selects those lines.
fn check_prefixes(text: &str, is_trade: impl Fn(&str) -> bool) {
    let expected = parse_in_utc(text, TableOptions::default()).unwrap();
    for prefix in text.char_indices().map(|(length, _)| &text[..length]) {
        let lines = text.lines().take(prefix.trim_end().lines().count());
        let row_count = lines.filter(|line| is_trade(line)).count();
        let utf16 = format!("\u{feff}{prefix}").encode_utf16().flat_map(u16::to_le_bytes).collect();
        for bytes in [prefix.as_bytes().to_vec(), utf16] {
            if let Ok(actual) = parse_in_utc(&bytes, TableOptions::default()) {
                assert_eq!(actual, expected[..row_count], "{prefix:?}");
            }
            let expected_row_count = Some(expected.len());
            let result =
                parse_in_utc(bytes, TableOptions { expected_row_count, ..Default::default() });
            assert!(result.ok().is_none_or(|actual| actual == expected), "{prefix:?}");
        }
    }
}

/// Returns a file of one row, whose last cell is `value` in the column `COLUMNS[column_index]`.
fn move_cell_to_end(column_index: usize, value: &str, separator: &str) -> String {
    let format_line = |line: &str, last_cell| {
        let mut cells = Vec::from_iter(line.split(','));
        cells.remove(column_index);
        cells.join(separator) + separator + last_cell + "\n"
    };
    format_line(HEADER, COLUMNS[column_index])
        + &format_line(&ROW.replace(".5", "").replace(".25", ""), value)
}

#[test]
fn truncation_of_the_only_row_changes_no_trade() {
    for (column_index, value, separator) in [
        (0, "T-12", ","),
        (0, "\"5\"\" pipe\"", ","),
        (2, "utility-001", ","),
        (4, "2030-01-31T14:15:00Z", ","),
        (4, "2030-01-31T14:15:00+05:30", ","),
        (4, "2030-01-31 14:15:00 -0330", ","),
        (4, "2030-01-31T14:15:00+05", ","),
        (4, "1/31/2030 2:15 PM", ","),
        (5, "15", ","),
        (6, "12.125", ","),
        (6, "1.234,125", ";"),
        (6, "12.5", ","),
        (7, "-50.25", ","),
        (7, "84.20", ","),
        (7, "\"84\"", ","),
        (7, " \"84\"", ","),
        (7, "(84)", ","),
        (7, "84,-", ";"),
        (7, "1,234.50", ";"),
        (7, "1.234,50", ";"),
        (7, "1 234,50", ";"),
        (7, "842", ","),
    ] {
        let text = move_cell_to_end(column_index, value, separator);
        check_prefixes(&text, |line| line.contains("zone-0"));
    }
}

#[test]
fn truncation_of_the_only_trailing_minus_changes_no_trade() {
    check_prefixes(&move_cell_to_end(7, "84.20-", ","), |line| line.contains("zone-0"));
}

#[test]
fn truncation_within_the_only_trade_id_with_a_space_is_refused() {
    let error = parse_file(format!("{HEADER}\n{ROW}\nOTC 47"), &ReadOptions::default());
    assert!(error.unwrap_err().contains(&format!("row 3: {TRUNCATED}")));
}

#[test]
fn truncation_of_an_export_changes_and_skips_no_trade() {
    let [first, second, third] = ["EPEX-4711", "OTC 47", "End 5"].map(|id| ROW.replace("T-1", id));
    let third = third.replace("-50.25", "84.20-");
    let plain = format!("{HEADER}\n{first}\n{second}\n{third}\n");
    for text in [
        plain.clone(),
        format!("Geschäfte\n\n{}EOF\n", plain.replace(',', ";").replace('.', ",")),
        plain.replace('\n', "\r\n").replace(',', "\t"),
        format!("kind,{HEADER}\nDTL,{first}\nADD,{second}\nDTL,{third}\nTRL,3\n"),
        format!("{HEADER},note\n{first},\n{second},\"a, \"\"b\"\"\"\n{third},c\n"),
        format!("{HEADER},currency\n{first},EUR\n{second},EUR\n{third},EUR\n"),
        format!("{HEADER},\n{first},\n{second},\n{third},\n"),
    ] {
        check_prefixes(&text, |line| line.contains("zone-0"));
    }
}

#[test]
fn truncation_hides_no_status_and_no_currency() {
    for (header, value) in [("status", "CANCELLED"), ("status", " \"void\""), ("ccy", "EUR/kWh")] {
        let start = format!("{HEADER},{header}\n{ROW}");
        let text = format!("{start},{value}\n");
        for prefix in (start.len()..=text.len()).map(|length| &text[..length]) {
            assert!(parse_file(prefix, &ReadOptions::default()).is_err(), "{prefix}");
        }
    }
}

#[test]
fn last_row_needs_no_line_ending_if_no_term_can_continue() {
    for text in [
        format!("{HEADER}\n{}", ROW.replace("-50.25", "\"-50.25\"")),
        format!("{HEADER},trader\n{ROW},Anna"),
        format!("{HEADER},trader\n{ROW},"),
        format!("{HEADER},\n{ROW},"),
        format!("{HEADER}\n{ROW}\n,,,,,,,"),
        format!("{HEADER}\n{ROW}\n  "),
    ] {
        assert_eq!(parse_in_utc(&text, TableOptions::default()).map(|t| t.len()), Ok(1), "{text}");
    }
}

#[test]
fn assume_complete_accepts_any_last_row_except_an_open_quote() {
    for end in ["", "\nEOF", "\nTRL,1,1234.5", "\n# checked"] {
        let text = format!("{HEADER}\n{ROW}{end}");
        let error = parse_in_utc(&text, TableOptions::default()).unwrap_err();
        assert!(error.contains(TRUNCATED) && error.contains("--assume-complete"), "{error}");
        assert_eq!(parse_in_utc(&text, assume_complete()).map(|t| t.len()), Ok(1), "{text}");
    }
    let error = parse_in_utc(format!("{HEADER},note\n{ROW},\"a"), assume_complete()).unwrap_err();
    assert!(error.contains("row 2: an unclosed quotation mark"), "{error}");
}

#[test]
fn expected_row_count_counts_repeated_trades_and_no_other_rows() {
    let text = format!("Title\n{HEADER}\n{ROW}\n\n{ROW}\nEOF\n");
    let parse_with_count = |count| {
        parse_in_utc(&text, TableOptions { expected_row_count: Some(count), ..Default::default() })
    };
    assert_eq!(parse_with_count(2).map(|trades| trades.len()), Ok(2));
    for count in [1, 3] {
        let expected =
            format!("the file has 2 rows of trades, but --expected-row-count is {count}");
        assert_eq!(parse_with_count(count), Err(expected));
    }
}

#[test]
fn refuses_a_last_cell_that_may_be_the_start_of_a_status_under_another_header() {
    let parse_last_cell =
        |cell| parse_in_utc(format!("{HEADER},note\n{ROW},{cell}"), Default::default());
    for cell in ["CANCELLE", "GB", "Trade Cance", "1052.50 GB"] {
        assert!(parse_last_cell(cell).unwrap_err().contains(TRUNCATED), "{cell}");
    }
    assert_eq!(parse_last_cell("by phone").unwrap().len(), 1);
}

#[test]
fn control_record_that_counts_other_rows_is_refused_unless_the_count_is_confirmed() {
    let create_file = |record: &str, count: &str| {
        format!("Title\n{HEADER}\n{ROW}\n{ROW}\n{}\n", record.replace("{}", count))
    };
    let records = [
        "TRL,{}",
        "TRL,20300131,{},37.5,EXPORT",
        "99,{}",
        "TRL 00{}",
        "Record count: {}",
        "rows={}",
        "{} trades",
        "({} rows affected)",
        "Number of records: {}.",
    ];
    for record in records {
        for count in ["2", "4", "5"] {
            let result = parse_file(create_file(record, count), &ReadOptions::default());
            assert_eq!(result.map(|trades| trades.len()), Ok(2), "{record} with {count}");
        }
        for count in ["1", "3", "6"] {
            let text = create_file(record, count);
            assert_refused(&text, &format!("row 5 is a control record with the count {count},"));
            let table = TableOptions { expected_row_count: Some(2), ..Default::default() };
            assert_eq!(parse_in_utc(text, table).map(|trades| trades.len()), Ok(2));
        }
    }
    assert_refused(&create_file("# Record count: {}", "3"), "a control record with the count 3,");
    let large_file = format!("{HEADER}\n{}Record count: 1,500\n", format!("{ROW}\n").repeat(1_500));
    assert!(parse_file(large_file, &ReadOptions::default()).is_ok());
    for note in [
        "EOF,20300131,141500",
        "EOF,300131",
        "FOOTER,Page 1",
        "End of file 1 of 1",
        "Page {}",
        "{} trades await approval",
        "EOF,20300131",
        "End of day {}",
    ] {
        assert!(parse_file(create_file(note, "7"), &ReadOptions::default()).is_ok(), "{note}");
    }
}
