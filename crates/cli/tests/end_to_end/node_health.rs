//! Faults of one node's host: its disk, its log, its certificate, and a second process.
#![cfg(all(target_os = "linux", target_env = "gnu"))]

use std::fs;
use std::io::{self, Write};
use std::process::Stdio;
use std::sync::Arc;
use std::thread;

use hinterland_api_types::ProblemKind;
use hinterland_client::{ChainReader, ClientOptions, Credentials};
use hinterland_devnet::{Signal, reserve_addresses};
use hinterland_node::{ApiTlsConfig, NodeConfig};
use hinterland_types::{Chain, NodeState};
use nix::sys::signal::kill;
use nix::unistd::Pid;

use crate::harness::{Workspace, wait_for_value};
use crate::separate_hosts::NodeProcess;

fn load_config(workspace: &Workspace, node: &str) -> NodeConfig {
    NodeConfig::load(&workspace.resolve_path(&format!("net/config/{node}.toml"))).unwrap()
}

fn kill_node(workspace: &Workspace, node: &str) {
    workspace.signal_node(node, Signal::SIGKILL);
    wait_for_exit(workspace, node);
}

fn wait_for_exit(workspace: &Workspace, node: &str) {
    let is_running = || workspace.list_running_nodes().contains(&node.parse().unwrap());
    wait_for_value("the node's exit", || (!is_running()).then_some(()));
}

fn read_state(workspace: &Workspace, node: &str) -> Option<NodeState> {
    serde_json::from_value(workspace.read_body(node, "/v1/status")?["state"].take()).ok()
}

fn wait_for_state(workspace: &Workspace, node: &str, expected: NodeState) {
    wait_for_value(&format!("the state {expected}"), || {
        (read_state(workspace, node)? == expected).then_some(())
    });
}

#[test]
fn a_node_whose_fsync_hangs_is_not_ready_recovers_and_obeys_sigterm() {
    let workspace = Workspace::with_devnet("");
    workspace.restart_on_faulty_host(
        &["validator-1"],
        ("HANG_FILE", workspace.resolve_path("hang").to_str().unwrap()),
    );
    wait_for_state(&workspace, "validator-1", NodeState::Active);
    workspace.write_file("hang", "");
    for node in ["validator-1", "validator-0"] {
        workspace.wait_for_problem(node, ProblemKind::StorageBlocked, &["validator-1"]);
    }
    workspace.wait_for_problem("validator-0", ProblemKind::NoQuorumMargin, &["validator-1"]);
    assert_eq!(read_state(&workspace, "validator-1"), Some(NodeState::Syncing));
    let refusal = workspace.read_body("validator-1", "/health/ready").unwrap();
    assert!(refusal["message"].as_str().unwrap().contains("a write to the disk"), "{refusal}");

    fs::remove_file(workspace.resolve_path("hang")).unwrap();
    wait_for_state(&workspace, "validator-1", NodeState::Active);
    workspace.write_file("hang", "");
    wait_for_state(&workspace, "validator-1", NodeState::Syncing);
    workspace.signal_node("validator-1", Signal::SIGTERM);
    wait_for_exit(&workspace, "validator-1");
}

#[test]
fn a_node_whose_log_is_not_read_votes_and_obeys_sigterm() {
    let workspace = Workspace::with_devnet("");
    kill_node(&workspace, "validator-1");
    let (_reader, writer) = io::pipe().unwrap();
    // The thread keeps the pipe full until `_reader` is dropped.
    let mut filler = writer.try_clone().unwrap();
    thread::spawn(move || while filler.write_all(b"\n").is_ok() {});
    let mut command = workspace.create_command("run --config net/config/validator-1.toml");
    let mut node = NodeProcess(command.env("RUST_LOG", "debug").stderr(writer).spawn().unwrap());
    wait_for_state(&workspace, "validator-1", NodeState::Active);
    // A quorum now requires validator-1.
    workspace.signal_node("validator-2", Signal::SIGKILL);
    workspace.submit_as_agent("out", &[("a", "50")], 0);

    kill(Pid::from_raw(node.0.id() as i32), Signal::SIGTERM).unwrap();
    assert!(wait_for_value("the node's exit", || node.0.try_wait().unwrap()).success());
}

#[test]
fn a_second_process_with_the_same_keys_is_reported_and_a_restart_is_not() {
    let workspace = Workspace::with_devnet("");
    for _ in 0..2 {
        kill_node(&workspace, "validator-1");
        workspace.run_command("devnet start --dir net validator-1", 0);
        wait_for_state(&workspace, "validator-1", NodeState::Active);
    }
    workspace.wait_for_health("validator-0");
    let read_log = || fs::read_to_string(workspace.get_node("leader-0").log_file).unwrap();
    assert!(!read_log().contains("duplicate_key"));

    let addresses = reserve_addresses(&workspace.resolve_path(""), 4).unwrap();
    let nodes = ["producer-0", "validator-1"];
    let start_copy = |(node, &[peer_listen_address, api_listen_address]): (_, &[_; 2])| {
        let data_directory = workspace.resolve_path(&format!("{node}-copy"));
        let original = load_config(&workspace, node);
        let config =
            NodeConfig { data_directory, peer_listen_address, api_listen_address, ..original };
        config.save(&workspace.resolve_path(&format!("{node}.toml"))).unwrap();
        let mut command = workspace.create_command(&format!("run --config {node}.toml"));
        NodeProcess(command.stderr(Stdio::null()).spawn().unwrap())
    };
    let _copies: Vec<_> = nodes.into_iter().zip(addresses.as_chunks().0).map(start_copy).collect();
    workspace.wait_for_problem("validator-0", ProblemKind::DuplicateKey, &nodes);
    wait_for_value("a warning in the log", || read_log().contains("duplicate_key").then_some(()));
    assert_eq!(workspace.read_gauge("leader-0", r#"problem{kind="duplicate_key"}"#), Some(1.0));
}

#[test]
fn a_nearly_full_disk_is_reported() {
    let workspace = Workspace::with_devnet("");
    workspace.restart_on_faulty_host(&["validator-1"], ("FULL_DISK", "1"));
    wait_for_value("status to name the node", || {
        let output = workspace.run_command("status --genesis net/genesis.json --wait-s 60", 0);
        let is_warning = |line: &str| line.contains("disk is free") && line.contains("validator-1");
        output.stderr.lines().any(is_warning).then_some(())
    });
    let [available_bytes, capacity_bytes] = ["disk_available_bytes", "disk_capacity_bytes"]
        .map(|name| workspace.read_gauge("validator-1", name).unwrap());
    assert_eq!((100.0 * available_bytes / capacity_bytes).round(), 2.0);
}

/// Writes a self-signed certificate and its key, and returns the certificate in PEM.
fn write_certificate(workspace: &Workspace, expiry_year: i32) -> String {
    let mut parameters = rcgen::CertificateParams::new(["127.0.0.1".to_owned()]).unwrap();
    parameters.not_after = rcgen::date_time_ymd(expiry_year, 1, 1);
    let key = rcgen::KeyPair::generate().unwrap();
    let certificate = parameters.self_signed(&key).unwrap().pem();
    workspace.write_file("api.crt", &certificate);
    workspace.write_file("api.key", &key.serialize_pem());
    certificate
}

#[test]
fn an_expired_certificate_is_reported_and_its_renewal_needs_no_restart() {
    let workspace = Workspace::with_devnet("");
    kill_node(&workspace, "validator-1");
    write_certificate(&workspace, 2020);
    let [certificate_file, key_file] = ["api.crt", "api.key"].map(|n| workspace.resolve_path(n));
    let api_tls = Some(ApiTlsConfig { certificate_file, key_file });
    let config = NodeConfig { api_tls, ..load_config(&workspace, "validator-1") };
    config.save(&workspace.resolve_path("net/config/validator-1.toml")).unwrap();
    workspace.run_command("devnet start --dir net validator-1", 0);
    workspace.wait_for_problem("validator-0", ProblemKind::CertificateExpired, &["validator-1"]);

    workspace.write_file("api.crt", "an incomplete renewal");
    let log_file = workspace.get_node("validator-1").log_file;
    wait_for_value("a failed reload", || {
        fs::read_to_string(&log_file).unwrap().contains("cannot reload").then_some(())
    });
    let tls_roots_pem = Some(write_certificate(&workspace, 2100).into());
    workspace.wait_for_health("validator-0");

    let mut genesis = workspace.open_devnet().chain().genesis().clone();
    genesis.validators[1].api_url = format!("https://{}", config.api_listen_address);
    let options = ClientOptions { tls_roots_pem, ..ClientOptions::default() };
    let chain = Arc::new(Chain::new(genesis).unwrap());
    let reader = ChainReader::new(chain, Credentials::Anonymous, &options).unwrap();
    let metrics = tokio::runtime::Runtime::new().unwrap().block_on(reader.get_metrics(config.node));
    assert!(metrics.unwrap().contains("certificate_expiry_timestamp_seconds 4102444800"));
}
