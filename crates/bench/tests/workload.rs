use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use hinterland_bench::{Pattern, ScheduledTrade, Workload, WorkloadError, parse_workload};
use hinterland_trade_import::TableOptions;
use hinterland_types::testing::{FIXTURE_GENESIS_TIME, Fixture, FixtureConfig, get_utility_name};
use hinterland_types::{Chain, QuarterHour, Timestamp, Trade};

const HEADER: &str = "offset_ms,trade_id,buyer,seller,zone,delivery_offset_min,duration_min,\
                      quantity_mwh,price_per_mwh";
const START: Timestamp = FIXTURE_GENESIS_TIME;
const END: Timestamp = Timestamp(START.0 + 3_500_000);

fn create_fixture() -> Fixture {
    Fixture::new(&FixtureConfig { participant_count: 40, ..FixtureConfig::default() })
}

fn list_trades(chain: &Chain, workload: Workload) -> Vec<ScheduledTrade> {
    let parties = workload.list_parties(chain.genesis_directory(), |_| true);
    workload
        .into_schedule(chain, chain.genesis_directory().settings(), &parties, START, END)
        .collect()
}

fn generate_trades(rate: u32, duration_s: u32, seed: u64) -> Vec<ScheduledTrade> {
    list_trades(
        &create_fixture().chain,
        Workload::Generated { rate, duration_s, seed, pattern: Pattern::Zipf },
    )
}

fn count_by_key<K: Ord>(rows: &[ScheduledTrade], get_key: fn(&ScheduledTrade) -> K) -> Vec<usize> {
    let mut counts = BTreeMap::new();
    rows.iter().for_each(|row| *counts.entry(get_key(row)).or_default() += 1);
    counts.into_values().collect()
}

#[test]
fn generates_exactly_rate_times_duration_trades_in_order() {
    for (rate, duration_s) in [(1, 1), (3, 7), (3000, 10), (100_000, 1)] {
        let rows = generate_trades(rate, duration_s, 1);
        assert_eq!(rows.len(), (rate * duration_s) as usize);
        assert!(rows.is_sorted_by_key(|row| row.offset));
        assert!(rows.last().unwrap().offset < Duration::from_secs(duration_s.into()));
    }
}

#[test]
fn generates_clustered_arrivals_at_the_mean_rate() {
    let rows = generate_trades(3000, 20, 1);
    let second_counts = count_by_key(&rows, |row| row.offset.as_secs());
    assert!(second_counts.iter().all(|count| (2250..3750).contains(count)), "{second_counts:?}");
    let cluster_sizes = count_by_key(&rows, |row| row.offset);
    assert!(cluster_sizes.contains(&1) && cluster_sizes.iter().any(|&size| size > 30));
}

#[test]
fn generates_a_few_busy_participants_and_contracts() {
    let rows = generate_trades(3000, 20, 1);
    let buyer_counts = count_by_key(&rows, |row| row.trade.buyer);
    assert_eq!(buyer_counts.len(), 40);
    assert!(buyer_counts[0] > 25 * buyer_counts[39], "{buyer_counts:?}");
    let contract_counts = count_by_key(&rows, |ScheduledTrade { trade, .. }| {
        (trade.delivery_start, trade.zone, trade.duration_min)
    });
    assert!(contract_counts[0] > 10 * rows.len() / contract_counts.len());
}

#[test]
fn generates_valid_and_varied_trades_whose_gates_stay_open() {
    let chain = create_fixture().chain;
    let gate_closure = Duration::from_mins(chain.parameters().gate_closure_min.into());
    let rows = generate_trades(3000, 10, 1);
    for ScheduledTrade { trade, .. } in &rows {
        chain.genesis_directory().check_trade(trade.buyer, trade).unwrap();
        assert!(trade.delivery_start.start() > END + gate_closure);
    }
    let id_lengths: BTreeSet<_> = rows.iter().map(|r| r.trade.trade_id.as_str().len()).collect();
    assert_eq!(id_lengths, [36, 45].into());
    let id_prefix_counts = count_by_key(&rows, |row| row.trade.trade_id.as_str()[..8].to_owned());
    assert!(id_prefix_counts.len() > rows.len() - 10, "ids share their first 8 characters");
    assert_eq!(count_by_key(&rows, |row| row.trade.duration_min).len(), 3);
    assert_eq!(count_by_key(&rows, |row| row.trade.price_per_mwh.0 < 0).len(), 2);
}

#[test]
fn generates_no_drift_in_the_busiest_balance() {
    let party = get_utility_name(0);
    let mut net_amount = 0;
    let mut gross_amount = 0;
    for ScheduledTrade { trade, .. } in generate_trades(100_000, 4, 1) {
        let amount = trade.compute_amount().0;
        net_amount +=
            amount * (i128::from(trade.seller == party) - i128::from(trade.buyer == party));
        gross_amount += amount.abs() * i128::from(trade.has_party(party));
    }
    assert!(net_amount.abs() < gross_amount / 50, "net {net_amount}, gross {gross_amount}");
}

#[test]
fn repeats_traffic_but_not_trade_ids_for_one_seed() {
    let [first, second, other] = [7, 7, 8].map(|seed| generate_trades(500, 2, seed));
    let ids: BTreeSet<_> = first.iter().chain(&second).map(|row| &row.trade.trade_id).collect();
    assert_eq!(ids.len(), 2000);
    let remove_ids = |rows: Vec<ScheduledTrade>| -> Vec<_> {
        let trade_id = "none".parse::<hinterland_types::TradeId>().unwrap();
        let remove_id = |trade| Trade { trade_id: trade_id.clone(), ..trade };
        rows.into_iter().map(|row| (row.offset, remove_id(row.trade))).collect()
    };
    let [first, second, other] = [first, second, other].map(remove_ids);
    assert_eq!(first, second);
    assert_ne!(first, other);
}

fn parse_text(chain: &Chain, text: &str) -> Result<Workload, WorkloadError> {
    Ok(parse_workload(chain.genesis_directory(), text, &TableOptions::default())?.0)
}

#[test]
fn schedules_file_rows_by_offset_from_the_next_quarter_hour() {
    let chain = create_fixture().chain;
    let text = format!(
        "{HEADER}\n20,b,utility-001,utility-002,zone-0,30,60,1.5,-3.25\n\
         0.5,a,utility-002,utility-001,zone-1,-15,15,2,40\n"
    );
    let rows = list_trades(&chain, parse_text(&chain, &text).unwrap());
    let boundary = QuarterHour::containing(START).0 + 1;
    let actual: Vec<_> = rows
        .iter()
        .map(|row| (row.row_index, row.offset.as_micros(), row.trade.delivery_start.0))
        .collect();
    assert_eq!(actual, [(1, 500, boundary - 1), (0, 20_000, boundary + 2)]);
    assert_eq!(rows[1].trade.compute_amount().to_string(), "-4.87500");
}

#[test]
fn reads_a_spreadsheet_export_like_a_clean_file() {
    let chain = create_fixture().chain;
    let row = "0,a,utility-001,utility-002,zone-0,30,60,1.5,3";
    let exported_header = HEADER.to_uppercase().replace('_', " ");
    let exported = format!("\u{feff}{exported_header}\r\n\r\n{}\r\n,,\r\n", row.replace(',', ", "));
    let [actual, expected] = [exported, format!("{HEADER}\n{row}\n")]
        .map(|text| list_trades(&chain, parse_text(&chain, &text).unwrap()));
    assert_eq!((actual, expected.len()), (expected, 1));
}

#[test]
fn names_the_line_and_the_field_of_an_invalid_row() {
    let chain = create_fixture().chain;
    let cases = [
        ("-1,a,utility-001,utility-002,zone-0,30,60,1,3", "line 2: offset_ms -1 must be from 0"),
        ("NaN,a,utility-001,utility-002,zone-0,30,60,1,3", "line 2: offset_ms NaN must be from 0"),
        ("0,a,nobody,utility-002,zone-0,30,60,1,3", "line 2: buyer nobody is not a participant"),
        ("0,a,utility-001,utility-002,zone-0,20,60,1,3", "line 2: delivery_offset_min 20 must"),
        ("0,a,utility-001,utility-002,zone-0,30,60,1.0001,3", "line 2: quantity_mwh \"1.0001\""),
        ("0,a,utility-001,utility-002,zone-0,30,60,1,3,50", "line 2: the row has 10 fields"),
    ];
    for (row, expected) in cases {
        let error = parse_text(&chain, &format!("{HEADER}\n{row}\n")).unwrap_err();
        assert!(error.to_string().starts_with(expected), "{error}");
    }
    let error = parse_text(&chain, &HEADER.replace(',', ";")).unwrap_err();
    assert!(error.to_string().starts_with("the header has no column offset_ms"), "{error}");
}

#[test]
fn truncation_at_any_byte_changes_no_row() {
    let chain = create_fixture().chain;
    let row = "0,a,utility-001,utility-002,zone-0,30,60,1.5";
    let text = format!("{HEADER}\r\n{row},31.25\r\n{row},\"42.75\"\r\n");
    let expected = list_trades(&chain, parse_text(&chain, &text).unwrap());
    for prefix in (HEADER.len()..text.len()).map(|length| &text[..length]) {
        match parse_text(&chain, prefix) {
            Ok(workload) => {
                let row_count = prefix.lines().count() - 1;
                assert_eq!(list_trades(&chain, workload), expected[..row_count], "{prefix}");
            }
            Err(error) => assert!(error.to_string().contains("--assume-complete"), "{error}"),
        }
    }
}

#[test]
fn applies_the_checks_and_options_of_trade_files() {
    let chain = create_fixture().chain;
    let text = format!("{HEADER},status\n0,a,utility-001,utility-002,zone-0,30,60,1.5,3,void\n");
    let error = parse_text(&chain, &text).unwrap_err().to_string();
    assert!(error.starts_with("line 2: in column status"), "{error}");
    let parse_with_count = |expected_row_count| {
        let ignored_columns = vec!["status".into()];
        let options = TableOptions { expected_row_count, ignored_columns, assume_complete: false };
        parse_workload(chain.genesis_directory(), &text, &options)
    };
    assert_eq!(
        parse_with_count(Some(1)).unwrap().1,
        ["these columns are ignored, and not sent: status"]
    );
    assert!(parse_with_count(Some(2)).unwrap_err().to_string().contains("--expected-row-count"));
}

fn generate_pattern(pattern: Pattern) -> Vec<ScheduledTrade> {
    let workload = Workload::Generated { rate: 20_000, duration_s: 5, seed: 1, pattern };
    list_trades(&create_fixture().chain, workload)
}

#[test]
fn hub_is_a_party_to_half_of_the_trades() {
    let rows = generate_pattern(Pattern::Hub);
    let hub = "utility-000".parse().unwrap();
    let count =
        rows.iter().filter(|row| [row.trade.buyer, row.trade.seller].contains(&hub)).count();
    assert!((49_000..51_000).contains(&count), "count is {count}");
}

#[test]
fn burst_has_up_to_5000_trades_between_two_parties() {
    let rows = generate_pattern(Pattern::Bursts);
    let sizes = count_by_key(&rows, |row| row.offset);
    assert!(sizes.iter().max().is_some_and(|size| (4_500..=5_000).contains(size)), "{sizes:?}");
    let pair_sizes = count_by_key(&rows, |ScheduledTrade { offset, trade, .. }| {
        (*offset, trade.buyer.min(trade.seller), trade.buyer.max(trade.seller))
    });
    assert_eq!(pair_sizes, sizes);
}
