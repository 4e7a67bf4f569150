use std::process::Command;
use std::time::Duration;
use std::{fs, thread};

use hinterland_devnet::{Devnet, DevnetOptions, Fault, Signal};
use hinterland_types::Height;

use crate::harness::{SMALL_CLUSTER, Workspace, wait_for_value};

#[test]
fn up_returns_with_a_final_block_and_down_stops_paused_nodes() {
    let workspace = Workspace::with_devnet("--archives 1");
    let descriptor = workspace.read_json("net/devnet.json");
    assert!(fs::exists(descriptor["genesis_file"].as_str().unwrap()).unwrap());
    assert!(descriptor["auditor_token"].is_string());
    let nodes = descriptor["nodes"].as_array().unwrap();
    assert_eq!(nodes.len(), 10);
    for node in nodes {
        let status = workspace.get_status(node["name"].as_str().unwrap()).unwrap();
        assert!(status.finalized_height > Height(0) && node["pid"].is_u64(), "{node}: {status:?}");
        assert_eq!(node["role"], status.role.to_string());
    }
    let output = workspace.run_command(&format!("devnet up --dir net {SMALL_CLUSTER}"), 1);
    assert!(output.stderr.contains("already holds a devnet"), "{output:?}");
    assert_eq!(workspace.read_json("net/devnet.json"), descriptor);

    workspace.signal_node("validator-0", Signal::SIGSTOP);
    let output = workspace.run_command("devnet status --dir net", 0);
    let row = output.stdout.lines().find(|line| line.starts_with("validator-0")).unwrap();
    assert!(row.contains("unresponsive"), "{row}");
    workspace.run_command("devnet down --dir net", 0);
    assert_eq!(workspace.list_running_nodes(), []);
}

#[test]
fn down_waits_for_a_client_that_writes_the_trust_file() {
    let workspace = Workspace::with_devnet("");
    let lock = fs::File::create(workspace.resolve_path("net/trust.json.lock")).unwrap();
    lock.lock().unwrap();
    let output = workspace.run_command("devnet down --dir net", 0);
    assert!(output.stderr.contains("a client may still be writing"), "{output:?}");
    assert_eq!(workspace.list_running_nodes(), []);
    lock.unlock().unwrap();
    assert_eq!(workspace.run_command("devnet down --dir net", 0).stderr, "");
}

#[test]
fn concurrent_starts_record_every_pid_and_fault() {
    let workspace = Workspace::with_devnet("--fault producer-1=censor");
    let names = ["producer-1", "producer-2", "validator-0", "leader-1"];
    let old_pids = names.map(|name| workspace.get_node(name).pid);
    thread::scope(|scope| {
        for name in names {
            let workspace = &workspace;
            scope.spawn(move || {
                let fault = if name == "producer-2" { "--fault producer-2=mute" } else { "" };
                workspace.signal_node(name, Signal::SIGKILL);
                workspace.run_command(&format!("devnet start --dir net {fault} {name}"), 0);
            });
        }
    });
    let nodes = names.map(|name| workspace.get_node(name));
    assert!(nodes.iter().all(|node| !old_pids.contains(&node.pid)), "{nodes:?}");
    assert_eq!(nodes.map(|node| node.fault), [None, Some(Fault::Mute), None, None]);
    assert_eq!(workspace.list_running_nodes().len(), 9);
}

#[test]
fn down_does_not_signal_a_reused_pid() {
    let workspace = Workspace::with_devnet("");
    workspace.run_command("devnet down --dir net", 0);
    let mut other_process = Command::new("sleep").arg("60").spawn().unwrap();
    let mut descriptor = workspace.read_json("net/devnet.json");
    descriptor["nodes"][0]["pid"] = other_process.id().into();
    workspace.write_file("net/devnet.json", &descriptor.to_string());
    workspace.write_file("net/run/leader-0.pid", &other_process.id().to_string());
    workspace.run_command("devnet down --dir net", 0);
    let exit_status = other_process.try_wait().unwrap();
    other_process.kill().unwrap();
    other_process.wait().unwrap();
    assert_eq!(exit_status, None);
}

#[test]
fn start_reports_a_node_that_exits_at_once() {
    let workspace = Workspace::with_devnet("");
    workspace.run_command("devnet down --dir net", 0);
    workspace.write_file("net/keys/validator-0.secret.json", "");
    let output = workspace.run_command("devnet start --dir net validator-0", 1);
    assert!(output.stderr.contains("validator-0.secret.json"), "{output:?}");
}

#[test]
fn up_stops_its_nodes_when_no_block_becomes_final() {
    let workspace = Workspace::new();
    let faults = "--fault validator-0=mute --fault validator-1=mute";
    let output = workspace
        .run_command(&format!("devnet up --dir net {SMALL_CLUSTER} {faults} --timeout-s 2"), 1);
    assert!(output.stderr.contains("timeout of 2s"), "{output:?}");
    assert_eq!(workspace.list_running_nodes(), []);
}

#[test]
fn launch_rotates_back_to_leader_0_after_a_slow_start_has_ended_its_term() {
    let workspace = Workspace::new();
    let options = DevnetOptions {
        validator_count: 4,
        producer_count: 3,
        leader_count: 2,
        participant_count: 2,
        genesis_delay: Duration::from_secs(2),
        ..DevnetOptions::default()
    };
    let mut devnet = Devnet::create(&workspace.resolve_path("net"), &options).unwrap();
    let rotation_length = devnet.chain().rotation_length();
    let get_term = |name| workspace.get_status(name).map(|status| status.term.0);
    thread::scope(|scope| {
        scope.spawn(|| {
            wait_for_value("leader-0", || get_term("leader-0"));
            workspace.signal_node("leader-0", Signal::SIGSTOP);
            wait_for_value("a new term", || get_term("leader-1").filter(|&term| term > 0));
            workspace.signal_node("leader-0", Signal::SIGCONT);
        });
        let executable = env!("CARGO_BIN_EXE_hinterland");
        let timeout = Duration::from_mins(1);
        let faults = Default::default();
        let is_interrupted = Default::default();
        devnet.launch_cluster(executable.as_ref(), &faults, timeout, &is_interrupted).unwrap();
    });
    for node in devnet.nodes() {
        let status = workspace.get_status(&node.name.to_string()).unwrap();
        assert!(status.term.0 >= rotation_length, "{status:?}");
    }
}

#[test]
fn demo_settles_trades_and_deletes_its_directory() {
    let workspace = Workspace::new();
    let mut command = workspace.create_command("demo --validators 4 --duration-s 2");
    let output = command.env("TMPDIR", workspace.resolve_path(".")).output().unwrap();
    assert!(output.status.success(), "{output:?}");
    assert!(String::from_utf8_lossy(&output.stdout).contains("6000 settled"), "{output:?}");
    assert!(workspace.list_files(".").is_empty());
}
