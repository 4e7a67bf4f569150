//! What the outbox does across restarts, outages and restores.

use std::fs;

use serde_json::{Value, json};

use super::databases::*;
use super::support::*;
use crate::epochs::wait_until_healthy;
use crate::harness::wait_for_value;
use crate::operation::copy_directory;
use crate::restore::support::{back_up_network, kill_nodes, start_nodes};

#[test]
fn requests_from_an_outage_take_effect_in_order_after_a_kill() {
    let workspace = start_small_devnet();
    let buyer = Gateway::start(&workspace, "utility-000", "");
    let trades = json!(["replaced", "withdrawn"].map(|trade_id| create_trade(trade_id, "1")));
    buyer.api.send_request("POST", "/v1/trades/bulk", &trades, 202);
    let nodes = workspace.list_node_names().join(" ");
    kill_nodes(&workspace, &nodes);
    for price in ["2", "3"] {
        buyer.api.send_request(
            "PUT",
            "/v1/trades?wait=accepted",
            &create_trade("replaced", price),
            202,
        );
    }
    let path = format!("/v1/trades?wait=accepted&{}", format_identity("withdrawn"));
    buyer.api.send_request("DELETE", &path, &Value::Null, 202);
    buyer.api.send_request("POST", "/v1/trades?wait=accepted", &create_trade("new", "1"), 202);
    drop(buyer);

    start_nodes(&workspace, &nodes);
    let buyer = Gateway::start(&workspace, "utility-000", "");
    let mut expected = ["superseded", "withdrawn", "superseded", "pending", "withdrawn", "pending"];
    buyer.api.wait_for_statuses(&expected);
    drop(buyer);

    let seller = Gateway::start(&workspace, "utility-001", "");
    let trades = json!([create_trade("replaced", "3"), create_trade("new", "1")]);
    seller.api.send_request("POST", "/v1/trades/bulk?timeout_s=60", &trades, 200);
    let buyer = Gateway::start(&workspace, "utility-000", "");
    (expected[3], expected[5]) = ("settled", "settled");
    buyer.api.wait_for_statuses(&expected);
    kill_nodes(&workspace, &nodes);
    assert_eq!(buyer.api.get_json("/v1/submissions/4/receipt")["trade"]["price_per_mwh"], "3.00");
}

#[test]
fn a_restart_keeps_the_order_of_a_replacement_and_the_submissions_of_another_process() {
    let workspace = start_small_devnet();
    let submit_terms = |trade_id| {
        workspace.write_trades("trades.csv", &[(trade_id, "60")]);
        let command = "submit --dir net --as utility-000 --receipts out --timeout-s 3 trades.csv";
        assert_eq!(workspace.run_command(command, 1).list_results(), ["pending"]);
    };
    submit_terms("earlier");
    let buyer = Gateway::start(&workspace, "utility-000", "");
    let nodes = workspace.list_node_names().join(" ");
    kill_nodes(&workspace, &nodes);
    for trade_id in ["earlier", "later"] {
        buyer.api.send_request(
            "PUT",
            "/v1/trades?wait=accepted",
            &create_trade(trade_id, "50"),
            202,
        );
    }
    drop(buyer);

    start_nodes(&workspace, &nodes);
    wait_until_healthy(&workspace);
    submit_terms("later");
    let buyer = Gateway::start(&workspace, "utility-000", "");
    buyer.api.wait_for_statuses(&["pending", "superseded"]);
}

#[test]
fn a_withdrawal_that_overtakes_a_replacement_withdraws_the_terms_of_another_process() {
    let workspace = start_small_devnet();
    workspace.write_trades("trades.csv", &[("T", "60")]);
    let command = "submit --dir net --as utility-000 --receipts out --timeout-s 3 trades.csv";
    assert_eq!(workspace.run_command(command, 1).list_results(), ["pending"]);
    let buyer = Gateway::start(&workspace, "utility-000", "");
    let nodes = workspace.list_node_names().join(" ");
    kill_nodes(&workspace, &nodes);
    // No terms leave, because the stopped nodes cannot check their id.
    for (method, price) in [("POST", "1"), ("PUT", "50")] {
        buyer.api.send_request(method, "/v1/trades?wait=accepted", &create_trade("T", price), 202);
    }
    let path = format!("/v1/trades?wait=accepted&{}", format_identity("T"));
    buyer.api.send_request("DELETE", &path, &Value::Null, 202);
    start_nodes(&workspace, &nodes);
    buyer.api.wait_for_statuses(&["superseded", "superseded", "withdrawn"]);
    assert_eq!(buyer.api.get_json("/v1/submissions/3/receipt")["trade"]["price_per_mwh"], "60.00");
}

#[test]
fn corrected_terms_do_not_settle_after_the_correction_is_refused() {
    let workspace = start_small_devnet();
    let [buyer, seller] = ["utility-000", "utility-001"].map(|n| Gateway::start(&workspace, n, ""));
    seller.api.send_request("POST", "/v1/trades", &create_trade("T", "500"), 202);
    // No terms leave, because the stopped nodes cannot check their id.
    let nodes = workspace.list_node_names().join(" ");
    kill_nodes(&workspace, &nodes);
    for (method, price) in [("POST", "1"), ("POST", "500"), ("PUT", "50")] {
        buyer.api.send_request(method, "/v1/trades?wait=accepted", &create_trade("T", price), 202);
    }
    start_nodes(&workspace, &nodes);
    buyer.api.wait_for_statuses(&["superseded", "superseded", "mismatch"]);
    assert_eq!(seller.api.list_statuses(), ["pending"]);
}

#[test]
fn terms_that_are_withdrawn_in_an_outage_are_not_sent_after_it() {
    let workspace = start_small_devnet();
    let [buyer, seller] = ["utility-000", "utility-001"].map(|n| Gateway::start(&workspace, n, ""));
    seller.api.send_request("POST", "/v1/trades", &create_trade("T", "1"), 202);
    let nodes = workspace.list_node_names().join(" ");
    kill_nodes(&workspace, &nodes);
    buyer.api.send_request("POST", "/v1/trades?wait=accepted", &create_trade("T", "1"), 202);
    let path = format!("/v1/trades?wait=accepted&{}", format_identity("T"));
    buyer.api.send_request("DELETE", &path, &Value::Null, 202);
    start_nodes(&workspace, &nodes);
    buyer.api.wait_for_statuses(&["retracted", "not_pending"]);
    assert_eq!(seller.api.list_statuses(), ["pending"]);
}

#[test]
fn a_rotation_does_not_revive_terms_that_another_process_has_replaced() {
    let workspace = start_small_devnet();
    let mut buyer = Gateway::start(&workspace, "utility-000", "");
    let trades = json!(["replaced", "kept"].map(|trade_id| create_trade(trade_id, "1")));
    buyer.api.send_request("POST", "/v1/trades/bulk", &trades, 202);
    workspace.write_trades("trades.csv", &[("replaced", "60")]);
    let arguments = "--dir net --as utility-000 --receipts out --timeout-s 3 --replace trades.csv";
    workspace.run_command(&format!("submit {arguments}"), 1);
    buyer.api.wait_for_statuses(&["superseded", "pending"]);
    workspace.run_command("keygen --role participant --output rotated", 0);
    workspace.apply_action("rotate-key utility-000 --public-key rotated.public.json");
    buyer.wait_for_failure();

    let buyer = Gateway::start(&workspace, "utility-000", "--key rotated.secret.json");
    let seller = Gateway::start(&workspace, "utility-001", "");
    seller.api.send_request("POST", "/v1/trades/bulk", &trades, 202);
    buyer.api.wait_for_statuses(&["superseded", "settled"]);
    seller.api.wait_for_statuses(&["pending", "settled"]);
}

#[test]
#[should_panic(expected = "the replaced terms settle")]
fn a_rotation_does_not_revive_terms_that_were_replaced_while_the_gateway_was_down() {
    let workspace = start_small_devnet();
    let trade = create_trade("replaced", "1");
    Gateway::start(&workspace, "utility-000", "").api.send_request(
        "POST",
        "/v1/trades",
        &trade,
        202,
    );
    workspace.write_trades("trades.csv", &[("replaced", "60")]);
    workspace.run_command(
        "submit --dir net --as utility-000 --receipts out --timeout-s 3 --replace trades.csv",
        1,
    );
    workspace.run_command("keygen --role participant --output rotated", 0);
    workspace.apply_action("rotate-key utility-000 --public-key rotated.public.json");

    let buyer = Gateway::start(&workspace, "utility-000", "--key rotated.secret.json");
    let seller = Gateway::start(&workspace, "utility-001", "");
    seller.api.try_send("POST", "/v1/trades", &[], &trade.to_string()).unwrap();
    let submission = buyer.api.get_json("/v1/submissions/1?wait=result&timeout_s=60");
    assert_eq!(submission["status"], "superseded", "the replaced terms settle");
}

#[test]
fn an_agent_that_is_revoked_while_it_is_down_reports_the_results_of_its_trades_in_flight() {
    let workspace = start_small_devnet();
    let agent = Gateway::start(&workspace, "exchange", "");
    let settled =
        agent.api.send_request("POST", "/v1/trades?timeout_s=60", &create_trade("T", "1"), 200);
    let path = agent.directory.join("outbox.sqlite");
    drop(agent);
    // This is the file of a gateway that was killed before the result arrived.
    let update = "UPDATE submissions SET status = 'accepted', was_executed = 0, height = NULL, \
                  recorded_height = NULL, leaf_index = NULL, proof_id = NULL";
    rusqlite::Connection::open(path).unwrap().execute(update, ()).unwrap();
    for party in ["utility-000", "utility-001"] {
        workspace.apply_action(&format!("revoke-agent {party} exchange"));
    }
    let agent = Gateway::start(&workspace, "exchange", "");
    agent.api.wait_for_statuses(&["settled"]);
    assert_eq!(agent.api.get_json("/v1/submissions/1"), settled);
    workspace.write_file("T.json", &agent.api.get_json("/v1/submissions/1/receipt").to_string());
    workspace.run_command("verify --genesis net/genesis.json T.json", 0);
}

#[test]
fn trades_beyond_the_quota_settle_in_opposite_order() {
    let workspace = start_small_devnet();
    workspace.apply_action("set-pending-quota 2");
    let mut trades = Vec::from_iter((0..8).map(|index| create_trade(&index.to_string(), "1")));
    let gateways = ["utility-000", "utility-001"].map(|name| {
        let gateway = Gateway::start(&workspace, name, "");
        gateway.api.send_request("POST", "/v1/trades/bulk?wait=accepted", &json!(trades), 202);
        trades.reverse();
        gateway
    });
    gateways.iter().for_each(|gateway| gateway.api.wait_for_statuses(&["settled"; 8]));
}

#[test]
#[cfg(all(target_os = "linux", target_env = "gnu"))]
fn a_request_is_not_acknowledged_unless_its_sync_succeeds() {
    use crate::failed_fsync::{MARKED_TRADE_ID, compile_library};

    let workspace = crate::restore::support::start_minimal_devnet();
    let mut command = Gateway::create_command(&workspace, "exchange", "--dir net");
    command.env("LD_PRELOAD", compile_library(&workspace, "failed_wal_sync"));
    let mut gateway = Gateway::spawn_command(&workspace, "exchange", command);
    gateway.api.send_request("POST", "/v1/trades", &create_trade("first", "1"), 200);
    let body = create_trade(MARKED_TRADE_ID, "1").to_string();
    let response = gateway.api.try_send("POST", "/v1/trades?wait=accepted", &[], &body);
    assert!(matches!(response, Ok((503, _)) | Err(_)), "{response:?}");
    assert!(gateway.wait_for_failure().contains("the outbox has failed"));
}

#[test]
fn a_restore_reopens_the_abandoned_results_and_corrects_the_tables() {
    let workspace = start_small_devnet();
    fs::copy(workspace.resolve_path("net/genesis.json"), workspace.resolve_path("genesis.json"))
        .unwrap();
    let server = PostgresqlServer::create();
    let create_command = |name: &str| {
        let arguments = format!("--genesis genesis.json --key net/keys/{name}.secret.json");
        let database = if name == "auditor" { server.format_arguments() } else { String::new() };
        Gateway::create_command(&workspace, name, &format!("{arguments} {database}"))
    };
    let start_gateway = |name| Gateway::spawn_command(&workspace, name, create_command(name));
    let [mut agent, mut buyer, auditor] = ["exchange", "utility-000", "auditor"].map(start_gateway);
    let kept = agent.api.send_request("POST", "/v1/trades", &create_trade("kept", "1"), 200);
    let trades = json!(["replaced", "withdrawn"].map(|trade_id| create_trade(trade_id, "1")));
    buyer.api.send_request("POST", "/v1/trades/bulk", &trades, 202);
    let get_height = || workspace.get_status("validator-0").unwrap().finalized_height.0;
    let height = get_height() + 5;
    wait_for_value("further blocks", || (get_height() > height).then_some(()));
    back_up_network(&workspace);

    agent.api.send_request("POST", "/v1/trades?timeout_s=60", &create_trade("lost", "10"), 200);
    agent.api.send_request("PUT", "/v1/trades?timeout_s=60", &create_trade("lost", "11"), 200);
    buyer.api.send_request("PUT", "/v1/trades?timeout_s=60", &create_trade("replaced", "2"), 202);
    let path = format!("/v1/trades?{}", format_identity("withdrawn"));
    buyer.api.send_request("DELETE", &path, &Value::Null, 200);
    buyer.api.send_request("POST", "/v1/trades", &create_trade("by-command", "1"), 202);
    let parties = "--buyer utility-000 --seller utility-001";
    workspace.run_command(&format!("withdraw --dir net --as utility-000 {parties} by-command"), 0);
    buyer.api.wait_for_statuses(&["superseded", "withdrawn", "pending", "withdrawn", "withdrawn"]);
    workspace.write_file("old.json", &agent.api.get_json("/v1/submissions/2/receipt").to_string());

    // Unlike the trades, this payment does not return after the restore.
    workspace.apply_action("payment-from utility-000 500 --reference abandoned");
    assert_tables_equal_ledger(&buyer, &Tables::Sqlite(&buyer), &["utility-000"]);
    assert_tables_equal_ledger(&auditor, &Tables::Postgresql(&server), &PARTICIPANTS);
    drop(auditor);

    workspace.run_command("devnet down --dir net", 0);
    copy_directory(&workspace, "backup", "net/data");
    let epoch = workspace.restore_network("")["next_epoch"].clone();
    start_nodes(&workspace, &workspace.list_node_names().join(" "));
    wait_until_healthy(&workspace);
    assert!(agent.wait_for_failure().contains("trust import"));
    buyer.wait_for_failure();
    let import = format!("trust import --genesis genesis.json net/restore-{epoch}.json");
    workspace.run_command(&import, 0);

    let [agent, buyer] = ["exchange", "utility-000"].map(start_gateway);
    agent.api.wait_for_statuses(&["settled", "settled", "conflict"]);
    buyer.api.wait_for_statuses(&[
        "superseded",
        "withdrawn",
        "pending",
        "withdrawn",
        "retracted",
        "not_pending",
    ]);
    assert_eq!(agent.api.get_json("/v1/submissions/1"), kept);
    workspace.write_file("new.json", &agent.api.get_json("/v1/submissions/2/receipt").to_string());
    workspace.run_command("verify --genesis genesis.json new.json", 0);
    workspace.run_command("verify --genesis genesis.json old.json", 1);
    assert_eq!(buyer.api.get_json("/v1/account")["cash_balance"], "-22.00000");
    assert_tables_equal_ledger(&buyer, &Tables::Sqlite(&buyer), &["utility-000"]);
    let auditor = start_gateway("auditor");
    assert_tables_equal_ledger(&auditor, &Tables::Postgresql(&server), &PARTICIPANTS);
    for tables in [Tables::Sqlite(&buyer), Tables::Postgresql(&server)] {
        let rows = tables.query_rows("SELECT trade_id, result FROM results ORDER BY trade_id");
        assert_eq!(rows, ["kept|settled", "lost|settled", "withdrawn|withdrawn"]);
    }
    let items = buyer.api.get_json("/v1/open-items")["items"].take();
    let trades = Vec::from_iter(items.as_array().unwrap().iter().map(|item| item["trade"].clone()));
    assert_eq!(trades, [create_trade("replaced", "2.00")]);
}

#[test]
fn a_restore_reopens_the_results_of_a_fork_whose_heights_it_keeps() {
    let workspace = start_small_devnet();
    let names = workspace.list_node_names().join(" ");
    let wait_for_height = |height| {
        let find_status = || workspace.get_status("validator-0");
        wait_for_value("further blocks", || {
            find_status().filter(|s| s.finalized_height.0 > height)
        });
    };
    wait_for_height(3);
    back_up_network(&workspace);
    let agent = Gateway::start(&workspace, "exchange", "");
    let void =
        agent.api.send_request("POST", "/v1/trades?timeout_s=60", &create_trade("T", "1"), 200);
    drop(agent);
    let last_height = workspace.get_status("validator-0").unwrap().finalized_height.0;
    workspace.run_command("devnet down --dir net", 0);
    copy_directory(&workspace, "backup", "net/data");
    workspace.conceal_rollback(&names);
    start_nodes(&workspace, &names);
    wait_for_height(last_height + 10);
    workspace.run_command("devnet down --dir net", 0);
    workspace.restore_network("");
    start_nodes(&workspace, &names);
    wait_until_healthy(&workspace);

    let agent = Gateway::start(&workspace, "exchange", "");
    agent.api.wait_for_statuses(&["settled"]);
    assert!(agent.api.get_json("/v1/submissions/1")["height"].as_u64() > void["height"].as_u64());
}
