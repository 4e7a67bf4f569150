//! Continues a chain that release 0.1.0 started, and reads the files that it wrote.
//!
//! The fixture is a stopped devnet of that release with checkpoints every 8 blocks. Its chain has 49
//! blocks, with the settled trades `first` and `second`, the payment `BANK-1`, the removal of
//! validator-4 and the pending confirmation `open`. Beside it are the receipts, the payment's
//! transaction file, an export, a statement and the feed of utility-000.

use std::collections::BTreeSet;
use std::fs;
use std::process::Command;

use hinterland_devnet::reserve_addresses;
use hinterland_types::DateTime;
use serde_json::Value;

use crate::harness::Workspace;

const FIXTURE_DIRECTORY: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/fixtures");
const MEMBERS: &str =
    "leader-0 producer-0 producer-1 validator-0 validator-1 validator-2 validator-3 archive-0";

fn unpack_archive(name: &str) -> Workspace {
    let workspace = Workspace::new();
    let path = format!("{FIXTURE_DIRECTORY}/{name}.tar.gz");
    let status =
        Command::new("tar").args(["-xzf", &path]).current_dir(workspace.resolve_path("")).status();
    assert!(status.unwrap().success());
    workspace
}

/// Unpacks the fixture, and replaces its paths and ports.
fn unpack_fixture() -> Workspace {
    let workspace = unpack_archive("release-0.1.0");
    let root = workspace.resolve_path("");
    let mut names = workspace.list_files("net/config");
    names.extend(["net/genesis.json", "net/devnet.json"].map(String::from));
    let texts: Vec<_> = names.iter().map(|name| read_text(&workspace, name)).collect();
    let list_ports = |text: &String| {
        Vec::from_iter(text.split("127.0.0.1:").skip(1).map(|rest| rest[..5].to_owned()))
    };
    let ports: BTreeSet<_> = texts.iter().flat_map(list_ports).collect();
    let addresses = reserve_addresses(&workspace.resolve_path("net/devnet.json"), ports.len());
    let addresses = addresses.unwrap();
    for (name, text) in names.iter().zip(texts) {
        let text = text.replace("WORKSPACE/", root.to_str().unwrap()).replace("127.0.0.1:", "OLD:");
        let replace_port = |text: String, (port, address)| {
            text.replace(&format!("OLD:{port}"), &ToString::to_string(address))
        };
        workspace.write_file(name, &ports.iter().zip(&addresses).fold(text, replace_port));
    }
    workspace
}

fn read_text(workspace: &Workspace, name: &str) -> String {
    fs::read_to_string(workspace.resolve_path(name)).unwrap()
}

fn parse_lines(text: &str) -> Vec<Value> {
    text.lines().map(|line| serde_json::from_str(line).unwrap()).collect()
}

fn list_trade_rows(statement: &str) -> Vec<&str> {
    statement.lines().filter(|line| line.contains("\"trade\"")).collect()
}

#[test]
fn chain_and_files_of_release_0_1_0_continue_to_work() {
    let workspace = unpack_fixture();
    let receipts = workspace.list_files("receipts");
    assert_eq!(receipts.len(), 3);
    workspace.run_command(&format!("verify --genesis net/genesis.json {}", receipts.join(" ")), 0);
    workspace.run_command("audit replay --genesis net/genesis.json chain.export", 0);

    workspace.run_command(&format!("devnet start --dir net {MEMBERS}"), 0);
    workspace.run_command("status --genesis net/genesis.json --wait-s 60", 0);
    let output = workspace.submit_as_agent("new-receipts", &[("third", "10")], 0);
    assert_eq!(output.list_results(), ["settled"]);
    let account = workspace.run_command("account --dir net --as utility-000", 0).stdout;
    assert_eq!(parse_lines(&account)[0]["cash_balance"], "-188.40000");

    // The payment is not credited again, whichever file names it.
    let submission = "transaction submit --dir net --receipts new-receipts payment.json";
    assert!(workspace.run_command(submission, 0).stdout.contains("applied at height 34"));
    let payment = "transaction apply --dir net payment-from utility-000 100 --reference";
    for reference in ["BANK-1", "bank-1"] {
        let output = workspace.run_command(&format!("{payment} {reference}"), 1);
        assert!(output.stdout.contains("duplicate_reference at height"), "{output:?}");
        assert!(output.stderr.contains("at height 34 with reference \"BANK-1\""), "{output:?}");
    }
    let output = workspace.run_command(&format!("{payment} Bank-l"), 1);
    assert!(output.stderr.contains("--allow-similar-reference"), "{output:?}");
    workspace.run_command(&format!("{payment} B\u{410}nk-1"), 2);

    let old_events = parse_lines(&read_text(&workspace, "feed.jsonl"));
    let cursor = old_events[1]["cursor"].as_str().unwrap();
    let feed =
        workspace.run_command(&format!("feed --dir net --as utility-000 --after {cursor}"), 0);
    let events = parse_lines(&feed.stdout);
    for (event, old_event) in events.iter().zip(&old_events[2..]) {
        assert_eq!(
            (&event["height"], &event["trade"]),
            (&old_event["height"], &old_event["trade"])
        );
    }
    assert!(events.iter().any(|event| event["trade"]["trade_id"] == "third"), "{events:?}");

    let statement = "statement --dir net --as utility-000 --day 2027-01-12 --time-zone UTC";
    let statement = workspace.run_command(statement, 0).stdout;
    // That release quoted empty cells.
    let old_statement = read_text(&workspace, "statement.csv").replace(",\"\"", ",");
    // It also left a trade's last cell, `block_time`, empty.
    let remove_block_time = |row: &&str| {
        let (other_cells, block_time) = row.rsplit_once(',').unwrap();
        serde_json::from_str::<DateTime>(block_time).unwrap();
        format!("{other_cells},")
    };
    let rows = Vec::from_iter(list_trade_rows(&statement)[..2].iter().map(remove_block_time));
    assert_eq!(rows, list_trade_rows(&old_statement));

    workspace.run_command("bench --dir net --rate 200 --duration-s 2", 0);
    workspace.run_command("audit export --dir net --as auditor --output chain.export", 0);
    workspace.run_command("audit replay --genesis net/genesis.json chain.export", 0);
}

/// That release exported the evidence and the chain from a devnet with four faulty nodes.
#[test]
fn evidence_of_release_0_1_0_proves_every_kind_of_offence() {
    let workspace = unpack_archive("evidence-0.1.0");
    let verify = "evidence verify --genesis genesis.json --chain chain.export evidence.json";
    let verdicts = workspace.run_command(verify, 0).stdout;
    assert_eq!(verdicts.lines().filter(|line| line.starts_with("proven")).count(), 11);
    for offence in [
        "leader-0\tsigned two proposals",
        "producer-1\tsigned an invalid block",
        "producer-2\tsigned two blocks",
        "validator-3\tsigned two votes",
    ] {
        assert!(verdicts.contains(offence), "{verdicts}");
    }
}

/// `scripts/record_chain.py` recorded the chain with the released executables. A valid replay
/// reproduces every block's roots, and so every outcome.
fn replay_recorded_chain(name: &str) {
    let workspace = unpack_archive(name);
    let output = workspace.run_command("audit replay --genesis genesis.json chain.export", 0);
    assert_eq!(output.stdout, read_text(&workspace, "replay.txt"));
}

#[test]
fn recorded_chain_of_rules_version_2_replays() {
    replay_recorded_chain("chain-rules-2");
}

#[test]
fn recorded_chain_of_rules_version_3_replays() {
    replay_recorded_chain("chain-rules-3");
}

#[test]
fn recorded_chain_of_rules_version_4_replays() {
    replay_recorded_chain("chain-rules-4");
}

#[test]
fn recorded_chain_upgraded_from_rules_version_1_to_3_replays() {
    replay_recorded_chain("chain-rules-1-2-3");
}
