//! The SQL tables.

use serde_json::json;

use super::databases::*;
use super::support::*;
use crate::harness::wait_for_value;

#[test]
fn both_databases_hold_each_kind_of_cash_entry_and_keep_text_as_text() {
    let workspace = start_small_devnet();
    let server = PostgresqlServer::create();
    let auditor = Gateway::start(&workspace, "auditor", &server.format_arguments());
    let agent = Gateway::start(&workspace, "exchange", "");
    let trade_ids = ["'); DROP TABLE results; --", "\\N", "\\.", "é\"\\t"];
    let mut trades = trade_ids.map(|trade_id| create_trade(trade_id, "84.21"));
    (trades[1]["duration_min"], trades[1]["quantity_mwh"]) = (json!(60), json!("0.001"));
    (trades[2]["seller"], trades[2]["price_per_mwh"]) = (json!("utility-002"), json!("-5.00"));
    agent.api.send_request("POST", "/v1/trades/bulk", &json!(trades), 200);
    workspace.run_command("keygen --role participant --output new", 0);
    workspace.apply_action("open-house-account new --public-key new.public.json");
    workspace
        .write_file("receipt.json", &agent.api.get_json("/v1/submissions/4/receipt").to_string());
    workspace.write_file("fees.csv", "participant,amount\nutility-000,-1.50\nnew,1.50\n");
    for action in [
        "cancel-trade receipt.json --replacement-id corrected --price-per-mwh 70",
        "post-entries fees.csv --reference fees",
        "payment-from new 7 --reference P-1",
        "payment-to utility-001 0.01 --reference P-2",
        &format!(
            "close-cycle first --value-date {}",
            &trades[0]["delivery_start"].as_str().unwrap()[..10]
        ),
        "payment-from utility-000 400 --reference P-3",
        "reverse-payment-from utility-000 400 --reference P-3",
    ] {
        workspace.apply_action(action);
    }

    // This gateway starts after the events, and reads them from the history.
    let buyer = Gateway::start(&workspace, "utility-000", "");
    assert_tables_equal_ledger(&buyer, &Tables::Sqlite(&buyer), &["utility-000"]);
    let participants = [&PARTICIPANTS[..], &["new"]].concat();
    assert_tables_equal_ledger(&auditor, &Tables::Postgresql(&server), &participants);
    for (gateway, tables) in
        [(&buyer, Tables::Sqlite(&buyer)), (&auditor, Tables::Postgresql(&server))]
    {
        assert_eq!(
            tables.query_rows("SELECT trade_id FROM trades ORDER BY height, leaf_index"),
            [&trade_ids[..3], &["corrected"]].concat()
        );
        let query = "SELECT kind FROM cash_entries WHERE participant = 'utility-000' \
                     AND kind <> 'trade' ORDER BY height";
        assert_eq!(
            tables.query_rows(query),
            ["cancellation", "transfer", "obligation", "payment", "payment_reversal"]
        );
        assert_eq!(tables.query_rows("SELECT count(*) FROM trades WHERE price_per_mwh > 9"), ["3"]);
        assert_eq!(
            gateway.api.get_json("/v1/results?trade_id=%5CN")["results"][0]["trade"],
            trades[1]
        );
    }
    let list_leaves =
        |tables: Tables| tables.query_rows("SELECT height, leaf_index FROM results ORDER BY 1, 2");
    assert_eq!(list_leaves(Tables::Postgresql(&server)), list_leaves(Tables::Sqlite(&buyer)));
    assert!(buyer.api.get_json("/v1/results")["results"][1]["cancellation_height"].is_u64());
    assert_tables_equal_ledger(&agent, &Tables::Sqlite(&agent), &["exchange"]);
    let query = "SELECT trade_id FROM trades ORDER BY height, leaf_index";
    assert_eq!(Tables::Sqlite(&agent).query_rows(query), trade_ids[..3]);
    // The agent repeats its request, and the buyer sends the terms for the first time.
    let identity = format_identity("%C3%A9%22%5Ct");
    for api in [&agent.api, &buyer.api] {
        let submission = api.send_request("POST", "/v1/trades", &trades[3], 200);
        assert_eq!(submission["status"], "cancelled");
        assert_eq!(api.get_json(&format!("/v1/submissions/{}", submission["id"])), submission);
        assert_eq!(api.get_json(&format!("/v1/trades?{identity}"))["submissions"][0], submission);
        let withdrawal =
            api.send_request("DELETE", &format!("/v1/trades?{identity}"), &json!(null), 200);
        assert_eq!(withdrawal["status"], "cancelled");
    }
    assert_eq!(
        agent.api.list_statuses(),
        ["settled", "settled", "settled", "cancelled", "cancelled"]
    );
    assert!(agent.api.get_json("/v1/results")["results"][0]["cancellation_height"].is_u64());
    auditor.api.send_request("POST", "/v1/trades", &trades[0], 403);

    let mut other = Gateway::start(&workspace, "utility-001", &server.format_arguments());
    assert!(other.wait_for_failure().contains("holds the tables of auditor"));
    let without_roots = format!("--database {}", server.format_url());
    let other = Gateway::start(&workspace, "utility-001", &without_roots);
    let error = wait_for_value("the error", || {
        other.api.get_json("/v1/status")["mirror"]["error"].as_str().map(String::from)
    });
    assert!(error.contains("certificate"), "{error}");
}
