//! What nodes, `status` and `submit` say about a fault of the network.
#![cfg(all(target_os = "linux", target_env = "gnu"))]

use std::fs::{self, File};
use std::time::{Duration, Instant};

use hinterland_api_types::{BINARY_MEDIA_TYPE, ProblemKind};
use hinterland_devnet::{Devnet, DevnetOptions, Signal};
use hinterland_types::{Batch, BatchContent, Nonce, Timestamp, encode};
use serde_json::Value;

use crate::failed_fsync::compile_library;
use crate::harness::{Workspace, wait_for_value};
use crate::separate_hosts::NodeProcess;

/// The promised time from a fault to its diagnosis.
const DIAGNOSIS_TIMEOUT: Duration = Duration::from_secs(5);

impl Workspace {
    /// Restarts `nodes` with `faulty_host.c`, and with the environment variable that configures it.
    pub fn restart_on_faulty_host(&self, nodes: &[&str], (name, value): (&str, &str)) {
        let library = self.resolve_path("faulty_host.so");
        if !library.exists() {
            compile_library(self, "faulty_host");
        }
        nodes.iter().for_each(|node| self.signal_node(node, Signal::SIGKILL));
        let mut start = self.create_command(&format!("devnet start --dir net {}", nodes.join(" ")));
        assert!(start.env("LD_PRELOAD", library).env(name, value).status().unwrap().success());
    }

    /// Posts a batch with the first trade of `trades.csv`, and returns the body of the response.
    pub fn post_batch(&self, node: &str) -> Value {
        let devnet = self.open_devnet();
        let signer = "exchange".parse().unwrap();
        let output = self.run_command("submit --dir net --as exchange --dry-run trades.csv", 0);
        let trades = vec![serde_json::from_str(&output.stdout).unwrap()];
        let expiry_slot = devnet.chain().get_slot_at(Timestamp::now());
        let content = BatchContent { signer, nonce: Nonce(rand::random()), expiry_slot, trades };
        let batch = Batch::sign(devnet.chain(), &devnet.read_member_key(signer).unwrap(), content);
        let config = ureq::Agent::config_builder().proxy(None).http_status_as_error(false);
        let request =
            ureq::Agent::from(config.build()).post(self.get_node(node).api_url + "/v1/batches");
        let mut response = request.content_type(BINARY_MEDIA_TYPE).send(encode(&batch)).unwrap();
        serde_json::from_reader(response.body_mut().as_reader()).unwrap()
    }

    /// Asserts that `status` and an unanswered `submit` both print `expected_cause`.
    #[track_caller]
    fn assert_commands_report(&self, expected_cause: &str, status_exit_code: i32) {
        self.write_trades("trades.csv", &[("a", "50")]);
        let submit = "submit --dir net --as exchange --timeout-s 4 --receipts out trades.csv";
        let submit = self.run_command(submit, 1);
        let status = self.run_command("status --genesis net/genesis.json", status_exit_code);
        for output in [submit, status] {
            assert!(has_cause(&output.stderr, expected_cause), "{output:?}");
        }
    }

    /// Applies `cause_stall`, and asserts that `status` and a `submit` that starts then both print
    /// `expected_cause` within `DIAGNOSIS_TIMEOUT`.
    #[track_caller]
    fn assert_commands_report_in_time(&self, expected_cause: &str, cause_stall: impl FnOnce()) {
        self.write_trades("trades.csv", &[("a", "50")]);
        cause_stall();
        let start = Instant::now();
        let arguments = "submit --dir net --as exchange --timeout-s 60 --receipts out trades.csv";
        let stderr = File::create(self.resolve_path("submit.log")).unwrap();
        let _submit = NodeProcess(self.create_command(arguments).stderr(stderr).spawn().unwrap());
        wait_for_value(expected_cause, || {
            let status = self.create_command("status --genesis net/genesis.json").output().unwrap();
            let outputs = [status.stderr, fs::read(self.resolve_path("submit.log")).unwrap()];
            let is_named =
                |stderr: &Vec<u8>| has_cause(&String::from_utf8_lossy(stderr), expected_cause);
            outputs.iter().all(is_named).then_some(())
        });
        assert!(start.elapsed() < DIAGNOSIS_TIMEOUT, "{expected_cause} took {:?}", start.elapsed());
    }
}

fn has_cause(stderr: &str, expected_cause: &str) -> bool {
    stderr.lines().any(|line| line.starts_with("critical: ") && line.contains(expected_cause))
}

#[test]
fn commands_name_killed_validators_and_killed_producers_within_5_s() {
    for (nodes, expected_cause) in [
        (&["validator-2", "validator-3"][..], "disconnected: validator-2, validator-3"),
        (&["producer-0", "producer-1", "producer-2"], "no producer is available"),
    ] {
        let workspace = Workspace::with_devnet("");
        workspace.wait_for_health("validator-0");
        workspace.assert_commands_report_in_time(expected_cause, || {
            nodes.iter().for_each(|node| workspace.signal_node(node, Signal::SIGKILL));
        });
    }
}

#[test]
fn status_fails_while_a_batch_waits_and_only_empty_blocks_become_final() {
    // One trade takes a quorum 10 s.
    let faults =
        "--fault validator-2=slow-replay:15000000 --fault validator-3=slow-replay:15000000";
    let workspace = Workspace::with_devnet(faults);
    workspace.wait_for_health("validator-0");
    workspace.write_trades("trades.csv", &[("a", "50")]);
    let arguments = "submit --dir net --as exchange --timeout-s 120 --receipts out trades.csv";
    let mut submit = NodeProcess(workspace.create_command(arguments).spawn().unwrap());
    wait_for_value("status to fail", || {
        let status =
            workspace.create_command("status --genesis net/genesis.json").output().unwrap();
        let has_problem = has_cause(&String::from_utf8_lossy(&status.stderr), "no trade settles");
        has_problem.then(|| assert_eq!(status.status.code(), Some(1)))
    });
    workspace.wait_for_problem("validator-0", ProblemKind::SettlementStalled, &[]);

    for node in ["validator-2", "validator-3"] {
        workspace.signal_node(node, Signal::SIGKILL);
    }
    workspace.run_command("devnet start --dir net validator-2 validator-3", 0);
    assert!(submit.0.wait().unwrap().success());
    workspace.run_command("status --genesis net/genesis.json --wait-s 60", 0);
}

#[test]
fn commands_name_clocks_that_are_set_back_within_5_s() {
    for (first_index, expected_cause) in [
        (7, "validator-2 is 60 s behind, validator-3 is 60 s behind"),
        (0, "the clocks are behind the latest final block"),
    ] {
        let workspace = Workspace::with_devnet("");
        let names: Vec<_> =
            workspace.list_running_nodes().iter().map(ToString::to_string).collect();
        let nodes: Vec<_> = names[first_index..].iter().map(String::as_str).collect();
        let step_file = workspace.resolve_path("step");
        workspace.restart_on_faulty_host(&nodes, ("CLOCK_STEP_FILE", step_file.to_str().unwrap()));
        workspace.run_command("status --genesis net/genesis.json --wait-s 60", 0);
        workspace.wait_for_health("validator-0");
        workspace
            .assert_commands_report_in_time(expected_cause, || workspace.write_file("step", ""));
    }
}

#[test]
fn chain_follows_a_step_of_all_clocks_only_once_it_is_confirmed() {
    let workspace = Workspace::with_devnet("");
    let names: Vec<_> = workspace.list_running_nodes().iter().map(ToString::to_string).collect();
    let nodes: Vec<_> = names.iter().map(String::as_str).collect();
    let step_file = workspace.resolve_path("step");
    workspace.restart_on_faulty_host(&nodes, ("CLOCK_ADVANCE_FILE", step_file.to_str().unwrap()));
    let wait_until_healthy =
        || workspace.run_command("status --genesis net/genesis.json --wait-s 60", 0);
    let is_chain_ahead = || {
        let height = workspace.get_status("validator-0")?.finalized_height;
        let block = workspace.read_body("validator-0", &format!("/v1/blocks/{height}"))?;
        Some(block["timestamp_ms"].as_u64()? > Timestamp::now().0 + 60_000)
    };
    wait_until_healthy();

    workspace.write_file("step", "");
    workspace.wait_for_problem("validator-0", ProblemKind::ClockStepped, &nodes);
    workspace.submit_as_agent("during", &[("a", "50")], 0);
    let status = workspace.run_command("status --genesis net/genesis.json", 1);
    assert!(status.stderr.contains("has stepped forward"), "{status:?}");
    fs::remove_file(&step_file).unwrap();
    wait_until_healthy();
    workspace.submit_as_agent("after", &[("b", "50")], 0);
    assert!(!wait_for_value("a block", is_chain_ahead));

    workspace.write_file("step", "");
    for node in ["validator-2", "validator-3"] {
        workspace.open_devnet().signal_node(node.parse().unwrap(), Signal::SIGUSR1).unwrap();
    }
    wait_for_value("a block of the confirmed time", || is_chain_ahead()?.then_some(()));
    workspace.wait_for_health("validator-0");
}

#[test]
fn killed_and_paused_validators_are_named_when_the_margin_and_the_quorum_are_lost() {
    let workspace = Workspace::with_devnet("");
    workspace.wait_for_health("validator-0");
    let faults = [
        ("validator-2", Signal::SIGKILL, ProblemKind::NoQuorumMargin),
        ("validator-3", Signal::SIGSTOP, ProblemKind::QuorumLost),
    ];
    let mut failed_nodes = Vec::new();
    for (name, signal, kind) in faults {
        workspace.signal_node(name, signal);
        failed_nodes.push(name);
        let start = Instant::now();
        for node in ["validator-0", "leader-1", "producer-2"] {
            workspace.wait_for_problem(node, kind, &failed_nodes);
        }
        assert!(start.elapsed() < DIAGNOSIS_TIMEOUT, "{kind} took {:?}", start.elapsed());
    }
    let cause = "2 of 4 validators are available, and 3 are needed \
                 (disconnected: validator-2; unresponsive: validator-3)";
    workspace.assert_commands_report(cause, 1);
    let refusal = workspace.read_body("producer-0", "/health/ready").unwrap();
    assert!(refusal["message"].as_str().unwrap().contains(cause), "{refusal}");
    let refusal = wait_for_value("a refused batch", || {
        Some(workspace.post_batch("producer-0")).filter(|body| body["code"] == "stalled")
    });
    assert!(refusal["message"].as_str().unwrap().contains(cause), "{refusal}");
    let series = r#"problem_node{kind="quorum_lost",subject="validator-3"}"#;
    assert_eq!(workspace.read_gauge("leader-0", series), Some(1.0));
    let problems = workspace.list_problems("validator-0").unwrap();
    assert!(problems.iter().all(|p| p.kind != ProblemKind::NodesUnavailable), "{problems:?}");

    workspace.signal_node("validator-3", Signal::SIGCONT);
    workspace.run_command("devnet start --dir net validator-2", 0);
    workspace.wait_for_health("validator-0");
}

#[test]
fn the_loss_of_all_producers_is_named_also_without_leaders() {
    let workspace = Workspace::with_devnet("");
    workspace.wait_for_health("validator-0");
    let producers = ["producer-0", "producer-1", "producer-2"];
    producers.iter().for_each(|node| workspace.signal_node(node, Signal::SIGKILL));
    let start = Instant::now();
    workspace.wait_for_problem("validator-0", ProblemKind::NoProducer, &producers);
    assert!(start.elapsed() < DIAGNOSIS_TIMEOUT, "{:?}", start.elapsed());
    assert_eq!(workspace.read_gauge("validator-0", "available_validators"), Some(4.0));
    workspace.assert_commands_report("no producer is available", 1);

    ["leader-0", "leader-1"].iter().for_each(|node| workspace.signal_node(node, Signal::SIGKILL));
    workspace.wait_for_problem(
        "validator-0",
        ProblemKind::NodesUnavailable,
        &["leader-0", "leader-1"],
    );
    workspace.wait_for_problem("validator-0", ProblemKind::NoProducer, &producers);
    assert!(workspace.read_gauge("validator-0", "available_validators").unwrap().is_nan());
}

#[test]
fn a_genesis_time_in_the_future_is_named() {
    let workspace = Workspace::new();
    let options = DevnetOptions {
        validator_count: 4,
        producer_count: 1,
        leader_count: 1,
        participant_count: 3,
        genesis_delay: Duration::from_secs(3_600),
        ..DevnetOptions::default()
    };
    let devnet = Devnet::create(&workspace.resolve_path("net"), &options).unwrap();
    let names: Vec<_> = devnet.nodes().iter().map(|node| node.name.to_string()).collect();
    workspace.assert_commands_report_in_time("is in the future", || {
        workspace.run_command(&format!("devnet start --dir net {}", names.join(" ")), 0);
    });
    workspace.wait_for_problem("validator-0", ProblemKind::GenesisInFuture, &[]);
    workspace.assert_commands_report("is in the future", 0);
}

#[test]
fn wrong_clocks_that_stall_the_chain_are_named() {
    let workspace = Workspace::with_devnet("");
    let skewed_nodes = ["validator-2", "validator-3"];
    workspace.restart_on_faulty_host(&skewed_nodes, ("CLOCK_OFFSET_MS", "-60000"));
    workspace.wait_for_problem("validator-0", ProblemKind::ClockSkew, &skewed_nodes);
    workspace.assert_commands_report("s behind, validator-3 is ", 1);

    workspace
        .restart_on_faulty_host(&["validator-0", "validator-1"], ("CLOCK_OFFSET_MS", "-60000"));
    workspace.wait_for_problem("producer-0", ProblemKind::ClockBehindChain, &[]);
}

#[test]
fn a_producer_with_a_wrong_clock_is_named_and_seals_at_the_start_of_its_slots() {
    let workspace = Workspace::with_devnet("");
    for offset_ms in [-500, 500] {
        workspace
            .restart_on_faulty_host(&["producer-1"], ("CLOCK_OFFSET_MS", &offset_ms.to_string()));
        wait_for_value("the metric of the skew", || {
            let offset_s = workspace.read_gauge("producer-1", "clock_offset_seconds")?;
            ((offset_s * 1e3 - offset_ms as f64).abs() < 50.0).then_some(())
        });
        workspace.wait_for_problem("validator-0", ProblemKind::ClockSkew, &["producer-1"]);
        // The timings follow the wrong clock. Uncorrected, every seal is `offset_ms` early.
        wait_for_value("a block that is sealed at the start of its slot", || {
            let timings = workspace.read_body("producer-1", "/v1/timings")?;
            let timing = timings["timings"].as_array()?.last()?;
            let block =
                workspace.read_body("producer-1", &format!("/v1/blocks/{}", timing["height"]))?;
            let sealed_ms = timing["sealed_unix_us"].as_i64()? / 1_000 - offset_ms;
            let delay_ms = sealed_ms - block["timestamp_ms"].as_i64()?;
            (block["producer_rank"] == 0 && delay_ms.abs() < 100).then_some(())
        });
        // Clients time their batches by it.
        let before = Timestamp::now().0;
        let time_ms = workspace.read_body("producer-1", "/v1/status").unwrap()["time_ms"].as_u64();
        assert!((before - 250..Timestamp::now().0 + 250).contains(&time_ms.unwrap()));
    }
}
