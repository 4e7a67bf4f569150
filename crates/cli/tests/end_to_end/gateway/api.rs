//! The routes, their description and their guards.

use std::collections::BTreeSet;
use std::fs;
use std::io::{Read, Write};
use std::net::TcpStream;
use std::os::unix::fs::PermissionsExt;

use serde_json::{Value, json};

use super::support::*;
use crate::restore::support::start_minimal_devnet;

/// Checks each response against the OpenAPI description, and records which operations were used.
struct DescribedApi {
    api: ApiClient,
    description: Value,
    unused_operations: BTreeSet<(String, String)>,
}

impl DescribedApi {
    fn new(api: &ApiClient) -> Self {
        let description = api.get_json("/openapi.json");
        let paths = description["paths"].as_object().unwrap().iter();
        let unused_operations = BTreeSet::from_iter(paths.flat_map(|(path, item)| {
            item.as_object().unwrap().keys().map(|method| (method.clone(), path.clone()))
        }));
        Self { api: api.clone(), description, unused_operations }
    }

    #[track_caller]
    fn send_request(&mut self, method: &str, path: &str, body: &Value, expected: u16) -> Value {
        let response = self.api.send_request(method, path, body, expected);
        let segments = Vec::from_iter(path.split('?').next().unwrap().split('/'));
        let is_template = |template: &&String| {
            let mut pairs = template.split('/').zip(&segments);
            template.split('/').count() == segments.len()
                && pairs.all(|(part, segment)| part == *segment || part.starts_with('{'))
        };
        let paths = self.description["paths"].as_object().unwrap();
        let (method, template) = (method.to_lowercase(), paths.keys().find(is_template).unwrap());
        let key = if expected < 400 { expected.to_string() } else { "default".into() };
        let content = &paths[template][&method]["responses"][key]["content"];
        let schema = &content["application/json"]["schema"];
        let root = json!({"allOf": [schema], "components": self.description["components"]});
        if let Err(error) = jsonschema::validator_for(&root).unwrap().validate(&response) {
            panic!("{method} {path}: {error}");
        }
        self.unused_operations.remove(&(method, template.clone()));
        response
    }

    #[track_caller]
    fn get_json(&mut self, path: &str) -> Value {
        self.send_request("GET", path, &Value::Null, 200)
    }
}

#[test]
fn two_members_correct_settle_and_withdraw_trades_as_described() {
    let workspace = start_small_devnet();
    let gateways = ["utility-000", "utility-001"].map(|name| Gateway::start(&workspace, name, ""));
    let (mut buyer, seller) = (DescribedApi::new(&gateways[0].api), &gateways[1].api);
    let [wrong, right] = ["48.00", "84.00"].map(|price| create_trade("T-1", price));

    assert_eq!(buyer.send_request("POST", "/v1/trades", &wrong, 202)["status"], "pending");
    assert_eq!(seller.send_request("POST", "/v1/trades", &right, 200)["status"], "mismatch");
    let items = crate::harness::wait_for_value("the mismatch", || {
        Some(buyer.get_json("/v1/open-items"))
            .filter(|list| list["items"][0]["refused_trade"] == right)
    });
    assert_eq!(items["items"][0]["differing_fields"], json!(["price_per_mwh"]));
    assert_eq!(buyer.send_request("PUT", "/v1/trades", &right, 202)["status"], "pending");
    let repetition = buyer.send_request("POST", "/v1/trades", &wrong, 200);
    assert_eq!((&repetition["id"], &repetition["status"]), (&json!(1), &json!("superseded")));
    assert_eq!(seller.send_request("POST", "/v1/trades", &right, 200)["status"], "settled");
    assert_eq!(buyer.get_json("/v1/submissions/2?wait=result")["status"], "settled");

    let mut receipt = buyer.get_json("/v1/submissions/2/receipt");
    workspace.write_file("receipt.json", &receipt.to_string());
    workspace.run_command("verify --genesis net/genesis.json receipt.json", 0);
    let identity = format_identity("T-1");
    assert_eq!(buyer.get_json(&format!("/v1/receipts?{identity}"))["trade"], right);
    assert_eq!(buyer.send_request("POST", "/v1/receipts/verify", &receipt, 200)["trade"], right);
    receipt["trade"] = wrong;
    assert_eq!(buyer.send_request("POST", "/v1/receipts/verify", &receipt, 200)["is_valid"], false);
    buyer.send_request("GET", "/v1/submissions/1/receipt", &Value::Null, 404);
    let lookup = buyer.get_json(&format!("/v1/trades?{identity}"));
    assert_eq!((&lookup["status"], &lookup["trade"]), (&json!("settled"), &right));
    assert_eq!(buyer.get_json("/v1/account")["cash_balance"], "-168.00000");
    assert_eq!(buyer.get_json("/v1/positions")["positions"][0]["net_quantity_mwh"], "2.00000");
    let day = &right["delivery_start"].as_str().unwrap()[..10];
    let statement = format!("/v1/statements/{day}?time_zone=UTC");
    let height = buyer.get_json(&statement)["summary"]["height"].clone();
    let command = format!("statement --dir net --as utility-000 --day {day} --time-zone UTC");
    assert_eq!(
        buyer.api.get_json(&format!("{statement}&format=csv&height={height}")),
        workspace.run_command(&format!("{command} --height {height}"), 0).stdout
    );

    let trades = json!(["a", "b", "a"].map(|trade_id| create_trade(trade_id, "1.00")));
    let bulk = buyer.send_request("POST", "/v1/trades/bulk", &trades, 202);
    assert_eq!([0, 1, 2].map(|index| bulk["submissions"][index]["id"].clone()), [3, 4, 3]);
    workspace.write_trades("other.csv", &[("other", "1")]);
    workspace
        .run_command("submit --dir net --as utility-000 --receipts r --timeout-s 3 other.csv", 1);
    for (trade_id, expected) in
        [("a", "withdrawn"), ("a", "withdrawn"), ("other", "withdrawn"), ("T-1", "settled")]
    {
        let path = format!("/v1/trades?{}", format_identity(trade_id));
        assert_eq!(buyer.send_request("DELETE", &path, &Value::Null, 200)["status"], expected);
    }
    let path = format!("/v1/trades?{}", format_identity("unknown"));
    buyer.send_request("DELETE", &path, &Value::Null, 404);
    assert_eq!(buyer.get_json("/v1/submissions?status=pending")["submissions"][0]["id"], 4);
    assert_eq!(buyer.get_json("/v1/status")["outbox"]["open_count"], 1);
    let path = "/v1/results?trade_id=T-1";
    let results = crate::harness::wait_for_value("the result's row", || {
        Some(buyer.get_json(path)).filter(|list| list["results"] != json!([]))
    });
    assert_eq!(results["results"][0]["trade"], right);
    assert_eq!(buyer.get_json("/v1/headroom")["exposure"], "168.00000");
    workspace.apply_action(&format!("close-cycle first --value-date {day}"));
    assert_eq!(buyer.get_json("/v1/obligations")["obligations"][0]["amount"], "168.00000");
    assert_eq!(buyer.unused_operations, BTreeSet::new());
}

#[test]
fn an_idempotency_key_tells_a_return_to_earlier_terms_from_a_repetition() {
    let workspace = start_small_devnet();
    let gateway = Gateway::start(&workspace, "utility-000", "");
    for (key, price, expected_id) in [("a", "1", 1), ("b", "2", 2), ("c", "1", 3), ("b", "2", 2)] {
        let (headers, body) = ([("Idempotency-Key", key)], create_trade("T", price).to_string());
        let (_, submission) = gateway.api.try_send("PUT", "/v1/trades", &headers, &body).unwrap();
        assert_eq!(submission["id"], expected_id);
    }
    assert_eq!(gateway.api.list_statuses(), ["superseded", "superseded", "pending"]);
}

#[test]
fn a_spreadsheet_file_settles_in_one_request() {
    let workspace = start_minimal_devnet();
    let gateway = Gateway::start(&workspace, "exchange", "");
    let expected = create_trade("T-1", "84.20");
    let start = &expected["delivery_start"].as_str().unwrap()[..16];
    let file = format!(
        "\u{feff}Trade_ID;Buyer;Seller;Zone;Delivery_Start;Duration_min;Quantity_MWh;Price_per_MWh\r\n\
         T-1;utility-000;utility-001;zone-0;{start};15;2;84,20\r\n"
    );
    let send_file = |query: &str| {
        let path = format!("/v1/trades/bulk?{query}");
        gateway.api.try_send("POST", &path, &[("Content-Type", "text/csv")], &file).unwrap()
    };
    let (status, error) = send_file("");
    assert!(status == 400 && error["message"].as_str().unwrap().contains("time-zone"), "{error}");
    assert_eq!(send_file("time_zone=UTC&expected_row_count=2").0, 400);
    let in_pounds = file.replace("Price_per_MWh", "Price_per_MWh (£)");
    let (path, headers) = ("/v1/trades/bulk?time_zone=UTC", [("Content-Type", "text/csv")]);
    let (status, error) = gateway.api.try_send("POST", path, &headers, &in_pounds).unwrap();
    assert!(status == 400 && error["message"].as_str().unwrap().contains("is EUR"), "{error}");
    let (status, response) = send_file("time_zone=UTC");
    assert_eq!((status, &response["submissions"][0]["trade"]), (200, &expected));
    assert_eq!(gateway.api.list_statuses(), ["settled"]);
}

#[test]
fn bad_requests_get_a_clear_refusal_and_store_nothing() {
    let workspace = start_minimal_devnet();
    let gateway = Gateway::start(&workspace, "exchange", "");
    let trade = create_trade("T", "1");
    let with_token = |token: &str| {
        let mut api = gateway.api.clone();
        api.token = token.trim().into();
        api
    };
    with_token("wrong").send_request("GET", "/v1/status", &Value::Null, 401);
    with_token("").send_request("POST", "/v1/trades", &trade, 401);
    with_token("wrong").send_request("POST", "/v1/trades/bulk", &json!(vec![&trade; 40_000]), 401);
    let read_only =
        with_token(&fs::read_to_string(gateway.directory.join("read-only-token")).unwrap());
    read_only.get_json("/v1/account");
    let withdrawal = format!("/v1/trades?{}", format_identity("T"));
    for (method, path) in [
        ("POST", "/v1/trades"),
        ("PUT", "/v1/trades"),
        ("POST", "/v1/trades/bulk"),
        ("DELETE", &withdrawal),
    ] {
        read_only.send_request(method, path, &Value::Null, 403);
    }
    let with_field = |field: &str, value: Value| {
        let mut changed = trade.clone();
        changed[field] = value;
        json!([trade, changed])
    };
    for (query, body, status, expected) in [
        ("", with_field("zone", json!("zone-x")), 400, "at index 1: zone zone-x does not exist"),
        ("", with_field("price_per_mwh", json!("1.001")), 400, "[1].price_per_mwh"),
        ("", with_field("side", json!("buy")), 400, "unknown field `side`"),
        ("?intnet=replace", json!([trade]), 400, "unknown field `intnet`"),
        ("?timeout_s=301", json!([trade]), 400, "the limit is 300"),
        ("", json!(vec![&trade; 10_001]), 413, "the limit is 10000"),
        ("", json!(vec![&trade; 1_001]), 400, "would exceed 1000 submissions"),
    ] {
        let path = format!("/v1/trades/bulk{query}");
        let error = gateway.api.send_request("POST", &path, &body, status);
        assert!(error["message"].as_str().unwrap().contains(expected), "{error}");
    }
    let mut stream = TcpStream::connect(&gateway.api.url["http://".len()..]).unwrap();
    let headers = format!("Authorization: Bearer {}\r\nConnection: close", gateway.api.token);
    write!(stream, "POST /v1/trades HTTP/1.1\r\n{headers}\r\nContent-Length: 9000000\r\n\r\n")
        .unwrap();
    let mut response = String::new();
    stream.read_to_string(&mut response).unwrap();
    assert!(response.starts_with("HTTP/1.1 413"), "{response}");
    assert_eq!(gateway.api.list_statuses(), [""; 0]);
    for file in gateway.directory.read_dir().unwrap().map(Result::unwrap) {
        assert_eq!(file.metadata().unwrap().permissions().mode() & 0o077, 0, "{file:?}");
    }

    let run_second = |name: &str| {
        let arguments =
            format!("gateway --dir net --as {name} --data-dir exchange --listen 127.0.0.1:0");
        workspace.run_command(&arguments, 1).stderr
    };
    assert!(run_second("exchange").contains("another gateway uses"));
    drop(gateway);
    assert!(run_second("utility-000").contains("it belongs to exchange"));
    let gateway = Gateway::start(&workspace, "exchange", "--max-requests-per-s 1");
    let get_status = |_| gateway.api.try_send("GET", "/v1/status", &[], "").unwrap().0;
    assert!((0..100).map(get_status).any(|status| status == 429));
}

#[test]
fn idle_connections_leave_descriptors_for_the_nodes_and_are_closed() {
    let workspace = start_small_devnet();
    let template = Gateway::create_command(&workspace, "exchange", "--dir net");
    let mut command = std::process::Command::new("prlimit");
    command.arg("--nofile=256").arg(template.get_program()).args(template.get_args());
    command.envs(template.get_envs().filter_map(|(name, value)| Some((name, value?))));
    command.current_dir(template.get_current_dir().unwrap());
    let gateway = Gateway::spawn_command(&workspace, "exchange", command);
    let connect = |_| std::net::TcpStream::connect(&gateway.api.url["http://".len()..]).unwrap();
    let idle_streams = Vec::from_iter((0..250).map(connect));
    idle_streams[0].set_read_timeout(Some(std::time::Duration::from_secs(60))).unwrap();
    std::io::read_to_string(&idle_streams[0]).expect("the gateway closes the connection");
    gateway.api.send_request("POST", "/v1/trades?timeout_s=60", &create_trade("T", "1"), 200);
    assert!(!gateway.read_log().contains("open files"));
}

#[test]
fn a_revoked_agent_lists_its_trades_with_the_cancellations_that_it_may_read() {
    let workspace = start_small_devnet();
    let agent = Gateway::start(&workspace, "exchange", "");
    let trades = json!(["cancelled", "kept"].map(|trade_id| create_trade(trade_id, "1")));
    agent.api.send_request("POST", "/v1/trades/bulk", &trades, 200);
    workspace
        .write_file("receipt.json", &agent.api.get_json("/v1/submissions/1/receipt").to_string());
    workspace.apply_action("revoke-agent utility-000 exchange");
    workspace.apply_action("cancel-trade receipt.json");
    agent.api.wait_for_statuses(&["cancelled", "settled"]);
    let tables = super::databases::Tables::Sqlite(&agent);
    crate::harness::wait_for_value("the cancellation's row", || {
        tables.query_rows("SELECT height FROM cancellations").pop()
    });
    workspace.apply_action("revoke-agent utility-001 exchange");
    assert_eq!(agent.api.list_statuses(), ["cancelled", "unknown"]);
    assert!(
        agent.api.get_json("/v1/results?trade_id=cancelled")["results"][0]["cancellation_height"]
            .is_u64()
    );
}
