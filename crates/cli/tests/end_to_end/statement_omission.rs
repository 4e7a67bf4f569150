//! Nodes that omit settled trades from a statement, or deny them.

use std::fs;
use std::io::{self, BufRead, BufReader, Write};
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::thread;

use hinterland_api_types::SettlementPage;
use hinterland_devnet::Signal;
use hinterland_types::{Height, Role, encode};
use serde_json::{Value, json};

use crate::harness::{Workspace, wait_for_value};
use crate::history::start_devnet;

const MEMBERS: [&str; 2] = ["utility-000", "auditor --participant utility-000"];

/// Answers each request for settlements with none, and forwards other GET requests to `target`.
fn serve_connection(mut client: &TcpStream, target: SocketAddr) -> io::Result<()> {
    let lines = BufReader::new(client).lines().map_while(Result::ok);
    let head = String::from_iter(lines.take_while(|line| !line.is_empty()).map(|l| l + "\r\n"));
    if head.contains("/settlements?") {
        let height = Height(u32::MAX.into());
        let page = SettlementPage { height, next_height: height, next_index: 0, blocks: vec![] };
        let body = encode(&page);
        let headers = format!("connection: close\r\ncontent-length: {}", body.len());
        write!(client, "HTTP/1.1 200 OK\r\n{headers}\r\n\r\n")?;
        return client.write_all(&body);
    }
    if !head.starts_with("GET") {
        return Ok(());
    }
    let mut server = TcpStream::connect(target)?;
    write!(server, "{head}connection: close\r\n\r\n")?;
    io::copy(&mut server, &mut client).map(drop)
}

fn spawn_liar(listener: TcpListener, target: SocketAddr) {
    thread::spawn(move || {
        for client in listener.incoming().map_while(Result::ok) {
            thread::spawn(move || serve_connection(&client, target));
        }
    });
}

fn get_address(workspace: &Workspace, node: &str) -> SocketAddr {
    workspace.get_node(node).api_url.trim_start_matches("http://").parse().unwrap()
}

/// Settles two trades whose energy cancels, so that no position shows their absence. Returns their
/// day and the height of the second.
fn settle_opposite_trades(workspace: &Workspace) -> (String, String) {
    workspace.submit_as_agent("out", &[("a", "50")], 0);
    let text = fs::read_to_string(workspace.resolve_path("trades.csv")).unwrap();
    let text = text.replace("000,utility-001", "001,utility-000").replace(",50", ",80");
    workspace.write_file("trades.csv", &text);
    let output =
        workspace.run_command("submit --dir net --as exchange --receipts out trades.csv", 0);
    let day = &text.split_once("zone-0,").unwrap().1[.."2030-01-31".len()];
    (day.into(), output.stdout.split('\t').nth(4).unwrap().into())
}

#[test]
fn statement_has_the_trades_that_its_first_source_omits() {
    check_reads_with_lying_archives(&["archive-0"]);
}

#[test]
fn statement_has_the_trades_that_all_archives_omit() {
    check_reads_with_lying_archives(&["archive-0", "archive-1"]);
}

fn check_reads_with_lying_archives(archives: &[&'static str]) {
    let workspace = Workspace::with_devnet(&format!("--archives {}", archives.len()));
    let (day, height) = settle_opposite_trades(&workspace);
    for &archive in archives {
        workspace.signal_node(archive, Signal::SIGKILL);
        let bind = || TcpListener::bind(get_address(&workspace, archive)).ok();
        let listener = wait_for_value("the port of the archive", bind);
        spawn_liar(listener, get_address(&workspace, "validator-0"));
    }
    let check_reads = |options: &str| {
        for member in MEMBERS {
            let arguments = format!("statement --dir net --as {member} --day {day} {options}");
            let output = workspace.run_command(&arguments, 0);
            assert!(output.stderr.contains("net cash 60.00000"), "{output:?}");
            assert!(output.stderr.contains("omits 2 settled trades"), "{output:?}");
        }
        let parties = "--buyer utility-000 --seller utility-001";
        let arguments = format!("trade --dir net --as utility-001 {parties} --day {day} {options}");
        let trade = workspace.run_command(&format!("{arguments} a"), 0).stdout;
        assert_eq!(serde_json::from_str::<Value>(&trade).unwrap()["status"], json!("settled"));
    };
    check_reads("--time-zone UTC");

    // The proof of completeness needs only one validator.
    workspace.read_buyer_balance("validator-0", &height.parse().unwrap());
    (1..4).for_each(|index| workspace.signal_node(&format!("validator-{index}"), Signal::SIGKILL));
    check_reads(&format!("--time-zone UTC --min-height {height}"));
    let statement = format!("statement --dir net --as utility-000 --day {day} --time-zone UTC");
    let output = workspace.run_command(&format!("{statement} --height {height}"), 0);
    assert!(output.stderr.contains("net cash 60.00000"), "{output:?}");
}

/// Writes `liars.json`, in which each node of `roles` has the URL of a liar.
fn write_genesis_with_liars(workspace: &Workspace, roles: &[Role]) {
    // The chain id does not cover the URLs.
    let mut genesis = fs::read_to_string(workspace.resolve_path("net/genesis.json")).unwrap();
    for node in workspace.open_devnet().nodes().iter().filter(|node| roles.contains(&node.role)) {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let url = format!("http://{}\"", listener.local_addr().unwrap());
        genesis = genesis.replace(&format!("{}\"", node.api_url), &url);
        spawn_liar(listener, get_address(workspace, &node.name.to_string()));
    }
    workspace.write_file("liars.json", &genesis);
}

#[test]
fn statement_comes_from_a_producer_and_a_validator_deletes_its_member_index() {
    let workspace = Workspace::with_devnet("");
    let (day, _) = settle_opposite_trades(&workspace);
    write_genesis_with_liars(&workspace, &[Role::Validator]);
    let member = "--genesis liars.json --key net/keys/utility-000.secret.json --as utility-000";
    let output =
        workspace.run_command(&format!("statement {member} --day {day} --time-zone UTC"), 0);
    assert!(output.stderr.contains("net cash 60.00000"), "{output:?}");
    assert!(!output.stderr.contains("omits"), "{output:?}");

    let get_directory = |node| workspace.get_node(node).data_directory.join("members");
    assert!(get_directory("producer-0").exists() && !get_directory("validator-0").exists());
    workspace.signal_node("validator-0", Signal::SIGKILL);
    fs::create_dir(get_directory("validator-0")).unwrap();
    fs::write(get_directory("validator-0").join("1-2.v1.members"), "index").unwrap();
    workspace.run_command("devnet start --dir net validator-0", 0);
    wait_for_value("the deletion", || (!get_directory("validator-0").exists()).then_some(()));
}

#[test]
fn statement_and_lookup_fail_if_every_node_omits_the_trades() {
    let workspace = Workspace::with_devnet("--archives 2");
    let (day, _) = settle_opposite_trades(&workspace);
    write_genesis_with_liars(&workspace, &Role::ALL);
    workspace.write_file("day.csv", "earlier");
    let member = "--genesis liars.json --key net/keys/utility-000.secret.json --as utility-000";
    for command in [
        "statement",
        "statement --output day.csv",
        "trade --buyer utility-000 --seller utility-001 a",
    ] {
        let arguments = format!("{command} {member} --day {day} --time-zone UTC");
        let output = workspace.run_command(&arguments, 1);
        assert_eq!(output.stdout, "");
        assert!(output.stderr.contains("omits 2 settled trades"), "{output:?}");
    }
    assert_eq!(fs::read_to_string(workspace.resolve_path("day.csv")).unwrap(), "earlier");
}

#[test]
fn statement_of_a_pruned_day_comes_from_an_archive_and_fails_once_its_blocks_are_gone() {
    let (workspace, receipt) = start_devnet("--archives 2");
    workspace.submit_as_agent("new", &[("new", "10")], 0);
    workspace.wait_for_deletions(3);
    workspace.wait_for_eviction("archive-0");
    workspace.wait_for_eviction("archive-1");
    let day = &receipt["trade"]["delivery_start"].as_str().unwrap()[.."2030-01-31".len()];
    let member = format!("--dir net --as utility-000 --day {day}");
    let statement = format!("statement {member} --time-zone UTC");
    let lookup = format!("trade {member} --buyer utility-000 --seller utility-001 old");
    assert!(workspace.run_command(&statement, 0).stderr.contains("2 trades in 96"));
    assert!(workspace.run_command(&lookup, 0).stdout.contains("\"settled\""));

    let devnet = workspace.open_devnet();
    devnet.stop_nodes().unwrap();
    for directory in ["net/data/archive-0", "net/data/archive-1"] {
        // A pack's name starts with its first height.
        let end = format!("{:012}", receipt["height"].as_u64().unwrap() + 1);
        let packs = workspace.list_packs(directory).into_iter();
        packs
            .take_while(|path| path.file_name().unwrap() < end.as_str())
            .for_each(|path| fs::remove_file(path).unwrap());
    }
    for node in devnet.nodes() {
        // The member index is a copy of the results.
        fs::remove_dir_all(node.data_directory.join("members")).ok();
    }
    let names = Vec::from_iter(devnet.nodes().iter().map(|node| node.name.to_string()));
    workspace.run_command(&format!("devnet start --dir net {}", names.join(" ")), 0);
    workspace.submit_as_agent("new", &[("after", "10")], 0);
    let assert_failures = |expected: &str| {
        for command in [&statement, &lookup] {
            let output = workspace.run_command(&format!("{command} --timeout-s 5"), 1);
            assert!(output.stdout.is_empty() && output.stderr.contains(expected), "{output:?}");
        }
    };
    assert_failures("/settlements");

    let last_height = workspace.get_status("producer-0").unwrap().finalized_height;
    let genesis_id = devnet.chain().genesis_block().id;
    let action = format!("declare-lost-blocks 1 {last_height} {genesis_id}");
    workspace.run_command(&format!("transaction apply --dir net {action}"), 0);
    assert_failures("their blocks are lost");
}
