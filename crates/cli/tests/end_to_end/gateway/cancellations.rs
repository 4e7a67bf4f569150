//! Cancellations that the gateway has not seen when they became final.

use std::io::{Read, Write};
use std::net::TcpStream;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use super::databases::*;
use super::support::*;
use crate::harness::{Workspace, wait_for_value};
use crate::member_commands::start_proxies;

fn cancel_first_submission(workspace: &Workspace, api: &ApiClient) {
    workspace.write_file("receipt.json", &api.get_json("/v1/submissions/1/receipt").to_string());
    workspace.apply_action("cancel-trade receipt.json");
}

#[test]
fn request_during_a_lost_link_gets_the_cancellation_that_preceded_it() {
    let workspace = start_small_devnet();
    let is_connected = Arc::new(AtomicBool::new(true));
    let flag = is_connected.clone();
    start_proxies(&workspace, move |_| flag.load(Ordering::Relaxed));
    let arguments = "--genesis proxied.json --key net/keys/utility-000.secret.json";
    let buyer = Gateway::spawn_command(
        &workspace,
        "utility-000",
        Gateway::create_command(&workspace, "utility-000", arguments),
    );
    let trade = create_trade("a", "1");
    buyer.api.send_request("POST", "/v1/trades", &trade, 202);
    is_connected.store(false, Ordering::Relaxed);
    workspace.wait_for_blocks(5);
    let seller = Gateway::start(&workspace, "utility-001", "");
    seller.api.send_request("POST", "/v1/trades?wait=result", &trade, 200);
    cancel_first_submission(&workspace, &seller.api);

    let mut stream = TcpStream::connect(&buyer.api.url["http://".len()..]).unwrap();
    let headers = format!("Authorization: Bearer {}\r\nConnection: close", buyer.api.token);
    write!(stream, "GET /v1/submissions/1?wait=result&timeout_s=60 HTTP/1.1\r\n{headers}\r\n\r\n")
        .unwrap();
    workspace.wait_for_blocks(2);
    is_connected.store(true, Ordering::Relaxed);
    let mut response = String::new();
    stream.read_to_string(&mut response).unwrap();
    assert!(response.contains(r#""status":"cancelled""#), "{response}");
}

#[test]
fn agent_that_is_authorised_again_learns_of_a_cancellation() {
    let workspace = start_small_devnet();
    let agent = Gateway::start(&workspace, "exchange", "");
    agent.api.send_request("POST", "/v1/trades?wait=result", &create_trade("a", "1"), 200);
    assert_tables_equal_ledger(&agent, &Tables::Sqlite(&agent), &["exchange"]);
    drop(agent);
    let apply_to_all = |action| {
        for participant in &PARTICIPANTS[1..] {
            workspace.apply_action(&format!("{action} {participant} exchange"));
        }
    };
    apply_to_all("revoke-agent");
    let agent = Gateway::start(&workspace, "exchange", "");
    apply_to_all("authorise-agent");
    cancel_first_submission(&workspace, &agent.api);
    let tables = Tables::Sqlite(&agent);
    wait_for_value("the cancellation", || {
        tables.query_rows("SELECT trade_id FROM trades").is_empty().then_some(())
    });
}
