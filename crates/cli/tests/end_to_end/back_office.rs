use hinterland_devnet::Signal;
use hinterland_types::Amount;
use serde_json::{Value, json};

use crate::harness::{Workspace, wait_for_value};

/// Every command fails over from the validator that falsifies its answers.
const LYING_VALIDATOR: &str = "--fault validator-0=invalid";

fn read_feed(workspace: &Workspace, after: &str) -> Vec<Value> {
    let output =
        workspace.run_command(&format!("feed --dir net --as utility-001 --after {after}"), 0);
    output.stdout.lines().map(|line| serde_json::from_str(line).unwrap()).collect()
}

fn run_for_json(workspace: &Workspace, arguments: &str) -> Value {
    serde_json::from_str(&workspace.run_command(arguments, 0).stdout).unwrap()
}

#[test]
fn feed_resumes_from_every_cursor_without_gap_or_duplicate() {
    let workspace = Workspace::with_devnet(LYING_VALIDATOR);
    workspace.submit_as_agent("receipts", &[("a", "10"), ("b", "20")], 0);
    workspace.write_trades("own.csv", &[("c", "30")]);
    wait_for_value("a pending confirmation", || {
        let arguments = "submit --dir net --as utility-000 --receipts own --timeout-s 1 own.csv";
        (workspace.run_command(arguments, 1).list_results() == ["pending"]).then_some(())
    });
    workspace.run_command("submit --dir net --as utility-001 --receipts own own.csv", 0);

    let events = wait_for_value("the last result", || {
        let events = read_feed(&workspace, "0");
        let last = events.last()?;
        (last["trade"]["trade_id"] == "c" && last["status"] == "settled").then_some(events)
    });
    let describe = |event: &Value| json!([event["trade"]["trade_id"], event["status"]]);
    let mut descriptions: Vec<_> = events.iter().map(describe).collect();
    descriptions.dedup();
    let expected = [["a", "settled"], ["b", "settled"], ["c", "pending"], ["c", "settled"]];
    assert_eq!(json!(descriptions), json!(expected));
    workspace.signal_node("producer-1", Signal::SIGKILL);
    for (index, event) in events.iter().enumerate() {
        let cursor = event["cursor"].as_str().unwrap();
        wait_for_value("a node that has the last result", || {
            let rest = read_feed(&workspace, cursor);
            assert!(events[index + 1..].starts_with(&rest), "{cursor}: {rest:?}");
            (rest == events[index + 1..]).then_some(())
        });
    }
}

#[test]
fn lookups_and_statement_agree_with_the_submitted_trades() {
    let workspace = Workspace::with_devnet(LYING_VALIDATOR);
    workspace.submit_as_agent("receipts", &[("=1+1", "10"), ("b", "-2.50")], 0);
    let member = "--dir net --as utility-000";
    let lookup = format!("trade {member} --buyer utility-000 --seller utility-001");
    let trade = run_for_json(&workspace, &format!("{lookup} --receipt b.json b"));
    assert_eq!(
        json!([trade["status"], trade["trade"]["price_per_mwh"]]),
        json!(["settled", "-2.50"])
    );
    workspace.run_command("verify --genesis net/genesis.json b.json", 0);
    workspace.run_command(&format!("{lookup} unknown"), 1);
    // Every node then has both trades.
    for index in 0..4 {
        let height = workspace.get_status("producer-0").unwrap().finalized_height.next();
        workspace.read_buyer_balance(&format!("validator-{index}"), &json!(height));
    }
    assert_eq!(run_for_json(&workspace, &format!("account {member}"))["cash_balance"], "-15.00000");
    let positions = run_for_json(&workspace, &format!("positions {member}"));
    assert_eq!(positions["positions"][0]["net_quantity_mwh"], "4.00000");
    assert_eq!(positions["cash_balance"], "-15.00000");

    let day = &trade["trade"]["delivery_start"].as_str().unwrap()[..10];
    let statement = format!("statement {member} --day {day} --time-zone UTC");
    let summary = &run_for_json(&workspace, &format!("{statement} --format json"))["summary"];
    assert_eq!(json!([summary["trade_count"], summary["net_cash"]]), json!([2, "-15.00000"]));
    workspace.run_command(&format!("{statement} --output day.csv"), 0);
    let text = std::fs::read_to_string(workspace.resolve_path("day.csv")).unwrap();
    assert!(text.contains("\n\"'=1+1\",\"trade\",\"buy\",\"utility-001\""), "{text}");
    workspace.run_command(&format!("{statement} --participant utility-001"), 1);
    workspace.run_command(&format!("statement {member} --day {day} --time-zone Berlin"), 2);
}

#[test]
fn statement_covers_one_height_and_reaches_a_link_a_descriptor_or_standard_output() {
    let workspace = Workspace::with_devnet(LYING_VALIDATOR);
    let output = workspace.submit_as_agent("receipts", &[("first", "10")], 0);
    let height = output.stdout.split('\t').nth(4).unwrap();
    workspace.submit_as_agent("receipts", &[("second", "20")], 0);
    let day = read_delivery_day(&workspace);
    let statement = format!("statement --dir net --as utility-000 --day {day} --time-zone UTC");
    assert!(workspace.run_command(&statement, 0).stdout.contains("\"second\""));

    let statement = format!("{statement} --height {height}");
    let mut command = workspace.create_command(&statement);
    let output = command.env("TMPDIR", workspace.resolve_path("absent")).output().unwrap();
    let text = String::from_utf8(output.stdout).unwrap();
    assert!(text.contains("\"first\"") && !text.contains("\"second\""), "{text}");
    assert!(text.contains(&format!(",-20.00000,{height},\"utility-000\"")), "{text}");
    assert_eq!(workspace.run_command(&format!("{statement} --output /dev/fd/1"), 0).stdout, text);
    std::os::unix::fs::symlink("target.csv", workspace.resolve_path("link.csv")).unwrap();
    workspace.run_command(&format!("{statement} --output link.csv"), 0);
    assert_eq!(std::fs::read_to_string(workspace.resolve_path("target.csv")).unwrap(), text);
    assert_eq!(workspace.run_command(&format!("{statement}000000"), 1).stdout, "");
}

fn read_delivery_day(workspace: &Workspace) -> String {
    let text = std::fs::read_to_string(workspace.resolve_path("trades.csv")).unwrap();
    text.split_once("zone-0,").unwrap().1[.."2030-01-31".len()].into()
}

#[test]
fn lookup_proves_presence_and_absence_only_with_a_day() {
    let workspace = Workspace::with_devnet(LYING_VALIDATOR);
    workspace.submit_as_agent("receipts", &[("a", "10")], 0);
    let day = read_delivery_day(&workspace);
    let run_lookup = |member: &str, arguments: &str, expected_status| {
        let parties = "--buyer utility-000 --seller utility-001";
        let arguments = format!("trade --dir net --as {member} {parties} {arguments}");
        let output = workspace.run_command(&arguments, expected_status);
        let value: Value = serde_json::from_str(&output.stdout).unwrap_or_default();
        json!([value["status"], value["is_proven"]])
    };
    for member in ["utility-000", "utility-001", "auditor"] {
        let arguments = format!("--day {day} --receipt {member}.json a");
        assert_eq!(run_lookup(member, &arguments, 0)[0], "settled");
        workspace.run_command(&format!("verify --genesis net/genesis.json {member}.json"), 0);
        for arguments in [&format!("--day {day} b"), "--day 2020-01-01 a"] {
            assert_eq!(run_lookup(member, arguments, 1), json!(["not_settled", true]));
        }
        assert_eq!(run_lookup(member, "b", 1), json!(["unknown", false]));
    }
    run_lookup("exchange", &format!("--day {day} a"), 2);
    run_lookup("utility-000", "--time-zone UTC a", 2);
}

#[test]
fn accounts_have_one_height_and_sum_to_zero_during_trading() {
    let workspace = Workspace::with_devnet(&format!("{LYING_VALIDATOR} --block-interval-ms 100"));
    let mut bench = workspace.create_command("bench --dir net --rate 200 --duration-s 3");
    let mut bench = bench.stdout(std::process::Stdio::null()).spawn().unwrap();
    loop {
        let has_ended = bench.try_wait().unwrap().is_some();
        let output = workspace.run_command("account --dir net --as operator-0", 0);
        let lines: Vec<Value> =
            output.stdout.lines().map(|line| serde_json::from_str(line).unwrap()).collect();
        assert_eq!(lines.len(), 4);
        assert!(lines.iter().all(|line| line["height"] == lines[0]["height"]), "{output:?}");
        let get_balance = |line: &Value| line["cash_balance"].as_str().unwrap().parse().unwrap();
        let balances: Vec<Amount> = lines.iter().map(get_balance).collect();
        assert_eq!(balances.iter().map(|balance| balance.0).sum::<i128>(), 0, "{output:?}");
        if has_ended {
            break assert!(balances.iter().any(|balance| balance.0 != 0), "{output:?}");
        }
    }
}
