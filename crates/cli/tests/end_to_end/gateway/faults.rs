//! Kills the gateways, the database and nodes under load, and checks what the clients were told.

use std::collections::BTreeMap;
use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;
use std::time::Duration;

use hinterland_types::Amount;
use rand::seq::IndexedRandom;
use serde_json::{Value, json};

use super::databases::*;
use super::support::*;
use crate::harness::wait_for_value;
use crate::restore::support::{kill_nodes, start_nodes};

const NAMES: [&str; 2] = ["utility-000", "utility-001"];
const WRITER_COUNT: usize = 4;
const REQUEST_TRADE_COUNT: usize = 25;
/// `HINTERLAND_FAULT_ROUNDS` replaces it for a longer run.
const DEFAULT_ROUND_COUNT: usize = 3;

/// Repeats a request until a gateway acknowledges it, as a member's program does.
fn send_until_acknowledged(api: &Mutex<ApiClient>, query: &str, trades: &Value) -> Vec<Value> {
    let (path, body) = (format!("/v1/trades/bulk?timeout_s=1&{query}"), trades.to_string());
    wait_for_value("an acknowledgement", || {
        let api = api.lock().unwrap().clone();
        let (status, mut body) = api.try_send("POST", &path, &[], &body).ok()?;
        assert!([200, 202, 429, 503].contains(&status), "{body}");
        serde_json::from_value(body["submissions"].take()).ok()
    })
}

/// The buyer first confirms wrong terms for some trades, and replaces or withdraws them.
fn write_trades(apis: &[Mutex<ApiClient>; 2], prefix: &str) -> [Vec<Value>; 2] {
    let create_trades = |kind: &str, price: &str| {
        json!(Vec::from_iter((0..REQUEST_TRADE_COUNT).map(|index| {
            let mut trade = create_trade(&format!("{kind}-{prefix}-{index}"), price);
            trade["zone"] = json!(format!("zone-{}", index % 8));
            trade["duration_min"] = json!([15, 30, 60][index % 3]);
            trade["quantity_mwh"] = json!(format!("0.{:03}", index + 1));
            trade
        })))
    };
    let mut acknowledged = [Vec::new(), Vec::new()];
    for (party, query, kind, price) in [
        (0, "wait=accepted", "replaced", "1"),
        (0, "wait=accepted&intent=replace", "replaced", "2"),
        (0, "wait=accepted&intent=replace", "replaced", "3.33"),
        (1, "wait=accepted", "plain", "50.01"),
        (0, "wait=accepted", "withdrawn", "1"),
        (0, "wait=accepted&intent=withdraw", "withdrawn", "1"),
        (0, "wait=executed", "plain", "50.01"),
    ] {
        acknowledged[party].extend(send_until_acknowledged(
            &apis[party],
            query,
            &create_trades(kind, price),
        ));
    }
    acknowledged
}

fn list_submissions(api: &ApiClient) -> Vec<Value> {
    let mut submissions = Vec::new();
    loop {
        let page = api.get_json(&format!("/v1/submissions?after_id={}", submissions.len()));
        match page["submissions"].as_array().unwrap().as_slice() {
            [] => return submissions,
            page => submissions.extend_from_slice(page),
        }
    }
}

fn wait_for_outbox(api: &ApiClient, counter: &str) {
    wait_for_value(counter, || (api.get_json("/v1/status")["outbox"][counter] == 0).then_some(()));
}

#[test]
fn every_accepted_trade_has_one_result_and_the_tables_equal_the_proven_balance() {
    let workspace = start_small_devnet();
    let mut server = PostgresqlServer::create();
    let arguments = [server.format_arguments(), String::new()];
    let start_gateway = |party: usize| Gateway::start(&workspace, NAMES[party], &arguments[party]);
    let mut gateways = [0, 1].map(start_gateway);
    let auditor = Gateway::start(&workspace, "auditor", "");
    let apis = [0, 1].map(|party| Mutex::new(gateways[party].api.clone()));
    let (is_stopped, acknowledged) = (AtomicBool::new(false), Mutex::new([Vec::new(), Vec::new()]));
    let round_count = std::env::var("HINTERLAND_FAULT_ROUNDS").map(|text| text.parse().unwrap());
    let nodes = workspace.list_node_names();

    thread::scope(|scope| {
        for writer in 0..WRITER_COUNT {
            let (apis, is_stopped, acknowledged) = (&apis, &is_stopped, &acknowledged);
            scope.spawn(move || {
                for index in (0..).take_while(|_| !is_stopped.load(Ordering::Relaxed)) {
                    let responses = write_trades(apis, &format!("{writer}-{index}"));
                    let mut acknowledged = acknowledged.lock().unwrap();
                    acknowledged.iter_mut().zip(responses).for_each(|(all, new)| all.extend(new));
                }
            });
        }
        let sleep_randomly = || thread::sleep(Duration::from_millis(rand::random_range(200..900)));
        for _ in 0..round_count.unwrap_or(DEFAULT_ROUND_COUNT) {
            let node = nodes.choose(&mut rand::rng()).unwrap();
            println!("killing {node}");
            kill_nodes(&workspace, node);
            for party in [0, 1] {
                sleep_randomly();
                gateways[party].process.kill().unwrap();
                gateways[party].process.wait().unwrap();
                gateways[party] = start_gateway(party);
                *apis[party].lock().unwrap() = gateways[party].api.clone();
            }
            sleep_randomly();
            server.kill_process();
            start_nodes(&workspace, node);
            server.start_process();
        }
        is_stopped.store(true, Ordering::Relaxed);
    });

    // The seller confirms the last terms, which match only if no earlier ones have returned.
    let [buyer, seller] = &gateways;
    let mut acknowledged = acknowledged.into_inner().unwrap();
    wait_for_outbox(&buyer.api, "unexecuted_count");
    let last_terms = acknowledged[0].iter().map(|submission| &submission["trade"]);
    let last_terms = Vec::from_iter(last_terms.filter(|t| t["price_per_mwh"] == "3.33").cloned());
    for trades in last_terms.chunks(1_000) {
        acknowledged[1].extend(send_until_acknowledged(&apis[1], "wait=accepted", &json!(trades)));
    }
    gateways.iter().for_each(|gateway| wait_for_outbox(&gateway.api, "open_count"));

    let mut settled = [BTreeMap::new(), BTreeMap::new()];
    for party in [0, 1] {
        let submissions = list_submissions(&gateways[party].api);
        for response in &acknowledged[party] {
            let stored = &submissions[response["id"].as_u64().unwrap() as usize - 1];
            assert_eq!(
                (&stored["trade"], &stored["intent"]),
                (&response["trade"], &response["intent"])
            );
            if !["accepted", "pending"].contains(&response["status"].as_str().unwrap()) {
                assert_eq!(stored, response);
            }
        }
        for submission in submissions {
            let trade: hinterland_types::Trade =
                serde_json::from_value(submission["trade"].clone()).unwrap();
            let expected: &[&str] = match trade.price_per_mwh.0 {
                333 | 5_001 => &["settled"],
                _ if trade.trade_id.as_str().starts_with("replaced") => &["superseded"],
                _ if submission["intent"] == "withdraw" => &["withdrawn", "not_pending"],
                _ => &["withdrawn", "retracted"],
            };
            assert!(expected.contains(&submission["status"].as_str().unwrap()), "{submission}");
            if submission["status"] == "settled" {
                let row = format!("{}|{}", trade.trade_id, submission["height"]);
                assert_eq!(settled[party].insert(row, trade.compute_amount()), None);
            }
        }
    }
    println!("{} acknowledged, {} settled", acknowledged[0].len(), settled[0].len());
    assert_eq!(settled[0], settled[1]);
    assert_eq!(settled[0].len(), 2 * last_terms.len());
    let total = Amount(settled[0].values().map(|amount| amount.0).sum()).to_string();
    for (gateway, tables, participants) in [
        (buyer, Tables::Postgresql(&server), &NAMES[..1]),
        (seller, Tables::Sqlite(seller), &NAMES[1..]),
        (&auditor, Tables::Sqlite(&auditor), &PARTICIPANTS[..]),
    ] {
        assert_tables_equal_ledger(gateway, &tables, participants);
        let mut rows = tables.query_rows("SELECT trade_id, height FROM trades");
        rows.sort();
        assert!(
            rows.iter().eq(settled[0].keys()),
            "the table of trades differs for {participants:?}"
        );
    }
    assert_eq!(seller.api.get_json("/v1/account")["cash_balance"], total);
}
