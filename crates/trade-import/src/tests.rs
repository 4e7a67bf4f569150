use std::sync::{Arc, LazyLock};

use hinterland_types::Quantity;
use hinterland_types::testing::{Fixture, parse_name};

use hinterland_types::Trade;

use super::*;
use crate::convention::Convention;
use crate::number::NumberFormat;

mod completeness;
mod extra_columns;

const HEADER: &str =
    "trade_id,buyer,seller,zone,delivery_start,duration_min,quantity_mwh,price_per_mwh";
const ROW: &str = "T-1,utility-000,utility-001,zone-0,2030-01-31T14:15:00Z,15,1234.5,-50.25";

static DIRECTORY: LazyLock<Arc<Directory>> =
    LazyLock::new(|| Fixture::default().chain.genesis_directory().clone());

fn parse_file(bytes: impl AsRef<[u8]>, options: &ReadOptions) -> Result<Vec<Trade>, String> {
    parse_trades(
        &TradeText::decode(bytes.as_ref()),
        options,
        &DIRECTORY,
        parse_name("utility-000"),
        None,
    )
    .map(|file| file.trades.iter_rows().collect())
    .map_err(|error| format!("{error:#}"))
}

fn assert_refused(text: &str, expected: &str) {
    let error = parse_file(format!("{text}\n"), &ReadOptions::default()).unwrap_err();
    assert!(error.contains(expected), "error {error:?} does not contain {expected:?}");
}

fn parse_quantity(separator: u8, numbers: &[&str]) -> Option<String> {
    let format = NumberFormat::select(None, separator, numbers.iter().map(|&text| (2, text)));
    format.parse_number::<Quantity>(numbers[0]).ok().map(|quantity| quantity.to_string())
}

#[test]
fn reads_saved_variants_like_the_clean_file() {
    let clean = format!("{HEADER}\n{ROW}\n");
    let expected = Trade {
        delivery_start: "2030-01-31T14:15:00Z".parse().unwrap(),
        quantity_mwh: Quantity(1_234_500),
        price_per_mwh: "-50.25".parse().unwrap(),
        ..Fixture::default().create_trade("T-1", 0, 1)
    };
    let variants = [
        clean.clone(),
        format!("\u{feff}{HEADER}\r\n{ROW}\r\n"),
        clean.replace('\n', "\r"),
        clean.replace(',', "\t"),
        clean.replace(',', ";").replace('.', ","),
        format!("sep=;\n{}", clean.replace(',', ";").replace('.', ",").replace("1234", "1.234")),
        format!("Trades of \"January\n\n,,,\n{HEADER}\n\n,,,,,,,\n  \n{ROW}\n\n"),
        format!("{}\n{ROW}\n", HEADER.to_uppercase().replace('_', " ")),
        format!("note,{HEADER},\n\"two\nlines\",{ROW},\n"),
        format!("{HEADER}\n{ROW}\n{HEADER}\n# checked\nTotal,,,,,,1234.5,\n"),
        clean.replace(",utility-001", ", \"Utility-001\"").replace(",15,", ", 15.0 ,"),
        clean.replace("1234.5,-50.25", "\"1,234.50\",(50.25)"),
    ];
    let utf16 = format!("\u{feff}{clean}").encode_utf16().flat_map(u16::to_le_bytes).collect();
    for bytes in variants.map(String::into_bytes).into_iter().chain([utf16]) {
        let actual = parse_file(&bytes, &ReadOptions::default());
        assert_eq!(actual, Ok(vec![expected.clone()]), "{:?}", String::from_utf8_lossy(&bytes));
    }
}

#[test]
fn names_the_row_and_column_of_every_error() {
    let first_row = ROW.replace("zone-0", "zone-9").replace("1234.5", "0.0001");
    let second_row = ROW.replace("14:15", "14:10");
    let text = format!("Title\n\n{HEADER}\n\n\n{first_row}\r\n{ROW}\r\n\r\n{second_row}");
    assert_refused(&text, "row 6, column zone: \"zone-9\" is not a zone");
    assert_refused(&text, "row 6, column quantity_mwh: \"0.0001\"");
    assert_refused(&text, "row 9, column delivery_start");
}

#[test]
fn refuses_files_whose_rows_would_be_misread_or_lost() {
    let shifted_row = ROW.replace("1234.5", "1234,5");
    assert_refused(&format!("{HEADER}\n{shifted_row}"), "row 2: it has 9 cells");
    assert_refused(&format!("{HEADER},note\n{shifted_row},"), "row 2: it has 10 cells");
    assert_refused(&format!("{HEADER},note\n{ROW},\"a\n{ROW},b"), "row 2: an unclosed quotation");
    assert_refused(&format!("{ROW}\n{HEADER}\n{ROW}"), "row 1 has data above the header");
    assert_refused(&format!("{HEADER},Zone\n{ROW},zone-1"), "has the column zone twice");
    assert_refused(&HEADER.replace("buyer", "purchaser"), "has no column buyer");
    assert_refused(&create_file("1234.5", &["1.23E+03"]), "scientific notation");
    assert_refused("", "no header row");
    let bytes = [HEADER.as_bytes(), b"\n\xe9", ROW.as_bytes(), b"\n"].concat();
    let error = parse_file(bytes, &ReadOptions::default()).unwrap_err();
    assert!(error.contains("row 2: trade_id is not valid UTF-8"), "{error}");
}

#[test]
fn refuses_other_terms_under_one_identity_and_trades_of_other_parties() {
    let other_terms = ROW.replace("50.25", "51");
    assert_refused(&format!("{HEADER}\n{ROW}\n{other_terms}"), "row 3, column trade_id: row 2 has");
    let other_parties = ROW.replace("utility-000", "utility-002");
    assert_refused(&format!("{HEADER}\n{other_parties}"), "row 2, column buyer or seller");
}

#[test]
fn reads_a_number_only_if_it_is_unambiguous() {
    let cases: [(u8, &[&str], Option<&str>); _] = [
        (b',', &["1.234"], Some("1.234")),
        (b',', &["1,234"], None),
        (b',', &["1,234,567"], Some("1234567.000")),
        (b',', &["1,234", "50,25"], Some("1.234")),
        (b'\t', &["1.234", "50,25"], None),
        (b';', &["1,234"], None),
        (b'\t', &["1.234"], None),
        (b';', &["1,234", "84,20"], Some("1.234")),
        (b';', &["1,250", "1,249.75"], Some("1250.000")),
        (b',', &["1.250", "1.249,75"], Some("1250.000")),
        (b';', &["1,250", "84.20"], None),
        (b';', &["1 234,567"], Some("1234.567")),
        (b';', &["84,-"], Some("84.000")),
        (b',', &["84.-"], Some("84.000")),
        (b';', &["-1'084.––"], Some("-1084.000")),
        (b';', &["84,50-"], Some("-84.500")),
        (b';', &["-,50"], None),
        (b';', &["1.234"], None),
        (b';', &["1.234", "50.25"], Some("1.234")),
        (b';', &["0.125"], Some("0.125")),
        (b';', &["−1\u{a0}234,5"], Some("-1234.500")),
        (b';', &["12 5"], None),
        (b';', &["-"], None),
    ];
    for (separator, numbers, expected) in cases {
        assert_eq!(parse_quantity(separator, numbers).as_deref(), expected, "{numbers:?}");
    }
    let format = NumberFormat::select(Some(DecimalMark::Comma), b',', [].into_iter());
    assert_eq!(format.parse_number::<Quantity>("1.234").unwrap(), Quantity(1_234_000));
    assert!(format.parse_number::<Quantity>("1.5").is_err());
}

#[test]
fn reads_common_spellings_of_a_time() {
    let time_zone = TimeZone::get("Europe/Berlin").unwrap();
    for text in [
        "2030-01-31 14:15Z",
        "2030-01-31 14:15:00 UTC",
        "2030-01-31T19:45:00.000+0530",
        "2030-01-31 15:15:00 +01:00",
        "2030-01-31T15:15",
        "2030-01-31T09:15:00-05:00",
        "2030-01-31 04:15:00-10:00",
        "2030-01-31 09:15-05:00",
        "2030/1/31 15:15",
        "31.01.2030 15:15",
        "31.01.30 15:15:00",
        "31/01/2030 14:15 GMT",
        "1/31/2030 3:15:00 PM",
        "31-Jan-2030 15:15",
        "January 31, 2030 3:15 pm",
    ] {
        let actual = time::parse_time(text, Some(&time_zone), &Convention::Unknown)
            .map_err(|e| e.to_string());
        assert_eq!(actual, Ok("2030-01-31T14:15:00Z".parse().unwrap()), "{text}");
    }
}

#[test]
fn refuses_an_ambiguous_time_and_names_the_remedy() {
    let time_zone = TimeZone::get("Europe/Berlin").unwrap();
    for (text, time_zone, expected) in [
        ("2030-01-31 14:15", None, "--time-zone"),
        ("01/02/2030 14:15Z", None, "--date-order"),
        ("2030-10-27 02:15", Some(&time_zone), "add its UTC offset"),
        ("2030-03-31 02:15", Some(&time_zone), "add its UTC offset"),
        ("2030-01-31", Some(&time_zone), "is not a date and time"),
    ] {
        let error =
            time::parse_time(text, time_zone, &Convention::Unknown).unwrap_err().to_string();
        assert!(error.contains(expected), "{text}: {error}");
    }
    let actual =
        time::parse_time("01/02/2030 14:15Z", None, &Convention::Declared(DateOrder::DayFirst))
            .unwrap();
    assert_eq!(actual.to_string(), "2030-02-01T14:15:00Z");
}

/// Returns a file with one row per value, which replaces `original` in [`ROW`].
fn create_file(original: &str, values: &[&str]) -> String {
    let create_row = |(index, value)| {
        ROW.replace(original, &format!("\"{value}\"")).replace("T-1", &format!("T-{index}")) + "\n"
    };
    format!("{HEADER}\n{}", values.iter().enumerate().map(create_row).collect::<String>())
}

#[test]
fn refuses_a_period_whose_end_could_be_read_as_an_offset() {
    let time_zone = TimeZone::get("Europe/Berlin").unwrap();
    for period in [
        "14:00-14:15",
        "14-15",
        "04-05",
        "04:00-05:00",
        "03:15-03:30",
        "0400-0500",
        "23:45-00:00",
        "23:00-24:00",
        "04:00 -05:00",
        "04:00:00-05:00:00",
        "04:00:00-04:15",
        "2:00 PM-03:00",
    ] {
        for date in ["2027-01-10 ", "2027-01-10T", "10.01.2027 "] {
            let text = format!("{date}{period}");
            let result = time::parse_time(&text, Some(&time_zone), &Convention::Unknown);
            assert!(result.is_err(), "{text}: {result:?}");
        }
    }
    let file = create_file("2030-01-31T14:15:00Z", &["2027-01-10 14:00-14:15"]);
    assert_refused(&file, "may be a period that ends at 14:15");
    assert_refused(&file.replace("-14:15", "+00:15"), "which no time zone has");
}

#[test]
fn applies_one_convention_to_the_whole_file() {
    assert_refused(
        &create_file("1234.5", &["1.5", "7,5"]),
        "\"7,5\" needs --decimal-mark comma, but \"1.5\" in row 2 needs --decimal-mark point",
    );
    let parse_first_time = |times: &[&str], date_order| {
        let options = ReadOptions { date_order, ..ReadOptions::default() };
        let trades = parse_file(create_file("2030-01-31T14:15:00Z", times), &options)?;
        Ok::<_, String>(trades[0].delivery_start.to_string()[..10].to_owned())
    };
    let month_first = Some(DateOrder::MonthFirst);
    for (times, date_order, expected) in [
        (&["01/02/2030 14:15Z", "31/01/2030 14:15Z"][..], None, "2030-02-01"),
        (&["01.02.2030 14:15Z"], None, "2030-02-01"),
        (&["01.02.2030 14:15Z"], month_first, "2030-01-02"),
    ] {
        assert_eq!(parse_first_time(times, date_order).as_deref(), Ok(expected));
    }
    let error = parse_first_time(&["31/01/2030 14:15Z", "01/31/2030 14:15Z"], None).unwrap_err();
    assert!(error.contains("in row 2 needs --date-order day-first"), "{error}");
    let error = parse_first_time(&["31.01.2030 14:15Z"], month_first).unwrap_err();
    assert!(error.contains("is not valid with --date-order month-first"), "{error}");
}

#[test]
fn refuses_trade_ids_that_a_spreadsheet_has_replaced() {
    for trade_id in ["2.02701E+15", "2,02701E+15", "2E+15", "2.02701e15", "#REF!", "####"] {
        assert_refused(&create_file("T-1", &[trade_id]), "row 2, column trade_id");
    }
    assert_refused(&create_file("T-1", &["2027011000000010"; 2]), "row 2 also has");
    let file = create_file("T-1", &["2E15", "1E-2027", "2027011000000010", "#7"]);
    for (hash_rows, expected) in [(HashRows::Trade, 4), (HashRows::Comment, 3)] {
        let options = ReadOptions { hash_rows: Some(hash_rows), ..ReadOptions::default() };
        assert_eq!(parse_file(&file, &options).unwrap().len(), expected);
    }
}

#[test]
fn ignores_windows_1252_bytes_outside_the_used_cells() {
    let text = format!("Gesch\u{e4}fte\n{HEADER},r\u{e9}f\n{ROW},caf\u{e9}\n");
    let actual = parse_file(encoding_rs::WINDOWS_1252.encode(&text).0, &ReadOptions::default());
    assert_eq!(actual.unwrap(), parse_file(text, &ReadOptions::default()).unwrap());
}

#[test]
fn skips_control_records_but_never_a_damaged_trade() {
    let expected = parse_file(format!("{HEADER}\n{ROW}\n"), &ReadOptions::default()).unwrap();
    for record in [
        "HDR,utility-000,20300131,120000,001,1",
        "TRL,1,1234.5",
        "99,1",
        "C,\"END OF REPORT\",3",
        "EOF",
        "Record count: 1",
        "Exported 2030-01-30 12:00 by utility-000",
    ] {
        let text = format!("{record}\n{HEADER}\n{ROW}\n{record}\n");
        assert_eq!(parse_file(text, &ReadOptions::default()).as_ref(), Ok(&expected), "{record}");
        assert_refused(&format!("{HEADER}\n{record}\n{ROW}"), "row 2");
    }
    let truncated_rows = (3..ROW.len() - "-50.25".len()).map(|length| ROW[..length].to_owned());
    let damaged_rows = [
        ROW.replace(',', ";"),
        ROW.replace("utility", "u").replace("zone", "z"),
        "T-2,,,,,,1,2".into(),
    ];
    for row in truncated_rows.chain(damaged_rows) {
        assert_refused(&format!("{HEADER}\n{ROW}\n{row}\nEOF"), "row 3");
    }
}

#[test]
fn never_reads_a_commented_row_or_a_total_as_a_trade() {
    let text = format!("{HEADER}\n# {ROW}\n\u{feff}# a, b, c, d\n{ROW}\n");
    assert_eq!(parse_file(text, &ReadOptions::default()).unwrap().len(), 1);
    for row in [format!("#{ROW}"), ROW.replace("T-1", "\"#T-1\""), format!(" ##{ROW}")] {
        assert_refused(&format!("{HEADER}\n{row}\n"), "row 2: it starts with #");
    }
    assert_refused(&format!("note,{HEADER}\n#,{ROW}\n"), "row 2: it starts with #");
    assert_refused(&create_file("T-1", &["Total"]), "row 2, column trade_id");
}

#[test]
fn refuses_an_invisible_character_or_a_stray_quote_in_a_trade_id() {
    for trade_id in ["\u{feff}T-1", "\u{feff}\"T-1\"", "T\u{200b}-1", "T\u{ad}1", "T-1\""] {
        assert_refused(&format!("{HEADER}\n{}\n", ROW.replace("T-1", trade_id)), "row 2");
    }
    let trades = parse_file(create_file("T-1", &["5\"\" pipe"]), &ReadOptions::default());
    assert_eq!(trades.unwrap()[0].trade_id.as_str(), "5\" pipe");
}

#[test]
fn skips_no_header_of_another_order_and_no_whole_file_as_comments() {
    let swapped = HEADER.replace("buyer,seller", "seller,buyer").replace("mwh", "kwh");
    assert_refused(&format!("# {HEADER}\n{ROW}\n# {swapped}\n{ROW}\n"), "row 3 is a header");
    assert_refused(&format!("{HEADER}\n# {ROW}\n"), "row 2: it starts with #");
    assert_refused(&format!("a,b,{HEADER}\n,,{ROW}\n,# 2,{ROW}\n").replace(',', "\t"), "row 3");
}

#[test]
fn takes_no_row_in_another_encoding_and_no_truncated_row_for_a_note() {
    let encode = |text: &str| Vec::from_iter(text.encode_utf16().flat_map(u16::to_le_bytes));
    let (file, row) = (format!("\u{feff}{HEADER}\n{ROW}\n"), format!("{ROW}\n"));
    for parts in [[file.clone().into(), encode(&row)], [encode(&file), row.into()]] {
        let error = parse_file(parts.concat(), &ReadOptions::default()).unwrap_err();
        assert!(error.contains("row 3"), "{error}");
        let table = TableOptions { assume_complete: true, ..Default::default() };
        let error = parse_file(parts.concat(), &ReadOptions { table, ..Default::default() });
        assert!(error.is_err_and(|error| error.contains("row 3")));
    }
    assert_refused(&format!("{file}Deal 2,utility-000,util"), "row 3");
}
