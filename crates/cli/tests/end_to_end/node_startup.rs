//! What a node and the commands that start it report about a start or a pause.

use std::fs;
use std::process::{Command, Stdio};
use std::thread::sleep;
use std::time::{Duration, Instant};

use hinterland_api_types::ProblemKind;
use hinterland_devnet::Signal;

use crate::harness::{Workspace, wait_for_value};

#[test]
fn start_fails_for_a_node_that_refuses_its_directory_after_its_api_has_answered() {
    let workspace = Workspace::with_devnet("");
    workspace.run_command("devnet down --dir net", 0);
    let [directory, other] =
        ["validator-0", "validator-1"].map(|name| workspace.get_node(name).data_directory);
    fs::remove_dir_all(&directory).unwrap();
    fs::rename(other, &directory).unwrap();
    // The node waits at this pipe while it opens its log, as on a slow disk.
    let pipe = directory.join("0000000000-0000000000000000.log");
    assert!(Command::new("mkfifo").arg(&pipe).status().unwrap().success());
    let mut command = workspace.create_command("devnet start --dir net validator-0");
    let start = command.stdout(Stdio::null()).stderr(Stdio::piped()).spawn().unwrap();
    wait_for_value("the API", || workspace.read_body("validator-0", "/health/live"));
    assert_eq!(
        workspace.read_body("validator-0", "/v1/status").unwrap()["is_first_scrub_pending"],
        true
    );
    sleep(Duration::from_millis(300));
    fs::write(pipe, []).unwrap();
    let output = start.wait_with_output().unwrap();
    let stderr = String::from_utf8(output.stderr).unwrap();
    assert_eq!(output.status.code(), Some(1), "{stderr}");
    assert!(stderr.contains("belongs to node validator-1"), "{stderr}");
}

#[test]
fn node_blames_no_producer_for_its_own_pause() {
    let workspace = Workspace::with_devnet("");
    workspace.wait_for_health("validator-0");
    // The others stay paused, so the node is right to blame them once they have had time to answer.
    let names = Vec::from_iter(workspace.list_running_nodes().iter().map(ToString::to_string));
    names.iter().rev().for_each(|name| workspace.signal_node(name, Signal::SIGSTOP));
    sleep(Duration::from_secs(3));
    let resumed_at = Instant::now();
    workspace.signal_node("validator-0", Signal::SIGCONT);
    workspace.wait_for_problem(
        "validator-0",
        ProblemKind::NoProducer,
        &["producer-0", "producer-1", "producer-2"],
    );
    assert!(resumed_at.elapsed() > Duration::from_secs(1), "a heartbeat is sent once a second");
}

#[test]
fn start_fails_for_a_node_that_exits_at_its_first_write() {
    let workspace = Workspace::with_devnet("--block-interval-ms 100");
    workspace.wait_for_blocks(5);
    workspace.signal_node("validator-1", Signal::SIGKILL);
    let node = workspace.get_node("validator-1");
    wait_for_value("an exit", || {
        (!workspace.list_running_nodes().contains(&node.name)).then_some(())
    });
    fs::write(&node.log_file, "").unwrap();
    let segment = crate::history::find_files(&node.data_directory, "log").pop().unwrap();
    // The limit leaves room for the sync marker of the start, but not for a block.
    let limit = fs::metadata(segment).unwrap().len() + 100;
    let script =
        format!("trap '' XFSZ; exec prlimit --fsize={limit} \"$0\" devnet start --dir \"$@\"");
    let mut command = Command::new("sh");
    command.args(["-c", &script, env!("CARGO_BIN_EXE_hinterland")]);
    // The command returns at the exit, so the long time only tolerates a busy machine.
    command.arg(workspace.resolve_path("net")).args(["--observe-s=60", "validator-1"]);
    let output = command.output().unwrap();
    let stderr = String::from_utf8(output.stderr).unwrap();
    assert!(output.status.code() == Some(1) && stderr.contains("File too large"), "{stderr}");
}
