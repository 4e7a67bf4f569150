use std::collections::BTreeMap;

use hinterland_reports::*;
use hinterland_types::testing::{Fixture, parse_name};
use hinterland_types::*;
use serde_json::{Value, json};

use crate::audit::build_records;

const BLOCK_TIME: &str = "2030-01-01T00:00:00Z";
/// The clocks go back on this day in Berlin.
const LONG_DAY: &str = "2030-10-27";

fn create_trade(trade_id: &str, buyer_index: u16, start: &str, duration_min: u8) -> Trade {
    let trade = Fixture::default().create_trade(trade_id, buyer_index, 1 - buyer_index);
    Trade { delivery_start: start.parse().unwrap(), duration_min, ..trade }
}

/// Starts the statement of `utility-000` for [`LONG_DAY`], with `trades` settled.
fn create_writer<'a>(
    format: StatementFormat,
    trades: &[Trade],
    output: &'a mut Vec<u8>,
) -> StatementWriter<&'a mut Vec<u8>> {
    let fixture = Fixture::default();
    let scope = StatementScope {
        participant: parse_name("utility-000"),
        day: LocalDay::parse(LONG_DAY, "Europe/Berlin").unwrap(),
        header: build_records(&fixture, 1)[0].block.header().clone(),
    };
    let mut writer = StatementWriter::new(&fixture.chain, scope, format, output).unwrap();
    for trade in trades {
        let (block_time, trade) = (BLOCK_TIME.parse().unwrap(), trade.clone());
        let event = TradeEvent { height: Height(1), block_time, trade, is_cancellation: false };
        writer.add_event(event).unwrap();
    }
    writer
}

#[test]
fn day_has_92_96_or_100_quarter_hours() {
    let cases = [
        ("2030-03-31", "Europe/Berlin", 92),
        ("2030-06-01", "Europe/Berlin", 96),
        (LONG_DAY, "europe/berlin", 100),
        (LONG_DAY, "UTC", 96),
        // The clocks change at midnight.
        ("2030-03-10", "America/Havana", 92),
        ("2030-06-01", "Asia/Kathmandu", 96),
    ];
    for (date, time_zone, expected) in cases {
        assert_eq!(LocalDay::parse(date, time_zone).unwrap().periods().len(), expected);
    }
}

#[test]
fn malformed_day_or_time_zone_is_refused() {
    for date in ["2030-02-30", "01/02/2030", "1969-12-31", "9999-12-31", "2030-01-01T05:00"] {
        assert_eq!(LocalDay::parse(date, "UTC").unwrap_err().value, date);
    }
    let error = LocalDay::parse("2011-12-30", "Pacific/Apia").unwrap_err();
    assert!(error.to_string().contains("a day that exists"), "{error}");
    for time_zone in ["", "Berlin", "Etc/Unknown", "+01:00"] {
        assert_eq!(LocalDay::parse(LONG_DAY, time_zone).unwrap_err().value, time_zone);
    }
}

#[test]
fn trade_across_midnight_splits_its_energy_and_pays_on_its_first_day() {
    let trades = [
        create_trade("before", 0, "2030-10-26T23:00:00+02:00", 60),
        create_trade("into", 0, "2030-10-26T23:15:00+02:00", 60),
        create_trade("repeated-hour", 1, "2030-10-27T02:00:00+01:00", 15),
        create_trade("out-of", 1, "2030-10-27T23:45:00+01:00", 30),
        create_trade("after", 0, "2030-10-28T00:00:00+01:00", 15),
    ];
    let mut output = Vec::new();
    create_writer(StatementFormat::Json, &trades, &mut output).finish().unwrap();
    let statement: Value = serde_json::from_slice(&output).unwrap();
    let select_fields = |list: &str, first: &str, second: &str| -> Vec<Value> {
        let rows = statement[list].as_array().unwrap().iter();
        rows.map(|row| json!([row[first], row[second]])).collect()
    };
    let expected = [["into", "0.00000"], ["repeated-hour", "50.00000"], ["out-of", "50.00000"]];
    assert_eq!(json!(select_fields("trades", "trade_id", "cash")), json!(expected));
    let expected = [["into", "0.250"], ["repeated-hour", "1.000"], ["out-of", "0.500"]];
    assert_eq!(json!(select_fields("trades", "trade_id", "quantity_mwh")), json!(expected));
    let expected = json!([
        ["2030-10-27T00:00:00+02:00", 15],
        ["2030-10-27T02:00:00+01:00", 15],
        ["2030-10-27T23:45:00+01:00", 15],
    ]);
    assert_eq!(json!(select_fields("trades", "delivery_start", "duration_min")), expected);
    let mut positions = select_fields("positions", "delivery_start", "net_quantity_mwh");
    assert_eq!(positions.len(), 100);
    positions.retain(|position| position[1] != "0.00000");
    let expected = [
        ["2030-10-27T00:00:00+02:00", "0.25000"],
        ["2030-10-27T02:00:00+01:00", "-1.00000"],
        ["2030-10-27T23:45:00+01:00", "-0.50000"],
    ];
    assert_eq!(json!(positions), json!(expected));
    assert_eq!(statement["summary"]["net_cash"], "100.00000");
}

#[test]
fn csv_has_exact_split_quantities_and_unquoted_empty_cells() {
    let trade = create_trade("007", 0, "2030-10-26T23:45:00+02:00", 60);
    let trades = [Trade { quantity_mwh: Quantity(1), ..trade }];
    let mut output = Vec::new();
    create_writer(StatementFormat::Csv, &trades, &mut output).finish().unwrap();
    let text = String::from_utf8(output).unwrap();
    assert!(!text.contains("\"\""), "{text}");
    let rows = csv::Reader::from_reader(text.as_bytes()).into_deserialize();
    let mut rows: Vec<BTreeMap<String, String>> = rows.map(Result::unwrap).collect();
    rows.iter_mut().for_each(|row| row.retain(|_, cell| !cell.is_empty()));
    let start = "2030-10-27T00:00:00+02:00";
    let header = build_records(&Fixture::default(), 1)[0].block.header().clone();
    let block_time = DateTime(Fixture::default().chain.get_slot_start(header.slot));
    let expected = json!([
        {
            "trade_id": "007", "record": "trade", "side": "buy", "counterparty": "utility-001",
            "zone": "zone-0", "delivery_start": start, "duration_min": "45",
            "quantity_mwh": "0.00075", "price_per_mwh": "50.00", "cash": "0.00000", "height": "1",
            "block_time": BLOCK_TIME,
        },
        {
            "record": "position", "zone": "zone-0", "delivery_start": start, "duration_min": "15",
            "net_quantity_mwh": "0.00025", "height": "1", "block_time": block_time,
        },
        {
            "record": "summary", "delivery_start": start, "duration_min": "1500",
            "cash": "0.00000", "height": "1", "participant": "utility-000",
            "time_zone": "Europe/Berlin", "block_id": header.compute_id(),
            "block_time": block_time,
        },
    ]);
    assert_eq!(json!([rows[0], rows[1], rows[101]]), expected);
}

#[test]
fn trade_id_stays_text_in_csv() {
    let cases = [
        ("=1+1", "\"'=1+1\""),
        (" @SUM(A1)", "\"' @SUM(A1)\""),
        ("-2+3", "\"'-2+3\""),
        ("'quoted", "\"''quoted\""),
        ("a;=1", "\"a;=1\""),
        ("a\",=1", "\"a\"\",=1\""),
    ];
    let trades = cases.map(|(trade_id, _)| create_trade(trade_id, 0, "2030-10-27T12:00:00Z", 15));
    let mut output = Vec::new();
    create_writer(StatementFormat::Csv, &trades, &mut output).finish().unwrap();
    let text = String::from_utf8(output).unwrap();
    assert_eq!(text.lines().count(), 1 + cases.len() + 100 + 1);
    for (line, (_, expected)) in text.lines().skip(1).zip(cases) {
        assert!(line.starts_with(&format!("{expected},\"trade\",")), "{line}");
        assert!(line.contains(",-50.00000,"), "{line}");
    }
}
