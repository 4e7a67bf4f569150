//! Commands whose pipes close, whose disk fails, or that get a signal.

use std::fs;
use std::io::{BufRead, BufReader, Write};
use std::process::{Child, Command, Stdio};

use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;

use crate::harness::{Workspace, wait_for_value};

const SUBMIT_AS_BUYER: &str = "submit --dir net --as utility-000 --receipt-file run trades.csv";
const OPEN_ITEMS: &str = "open-items --dir net --as utility-000";

fn send_signal(child: &Child, signal: Signal) {
    kill(Pid::from_raw(child.id() as i32), signal).unwrap();
}

fn wait_for_output(child: Child, expected_status: i32) -> String {
    let output = child.wait_with_output().unwrap();
    assert_eq!(output.status.code(), Some(expected_status), "{output:?}");
    String::from_utf8(output.stdout).unwrap()
}

#[test]
fn failed_receipt_write_still_prints_every_result() {
    let workspace = Workspace::with_devnet("");
    workspace.submit_as_agent("out", &[("a", "1")], 0);
    let path = workspace.resolve_path(&workspace.list_files("out")[0]);
    fs::remove_file(&path).unwrap();
    std::os::unix::fs::symlink("/dev/full", path).unwrap();
    let output = workspace.submit_as_agent("out", &[("a", "1"), ("b", "2")], 1);
    assert_eq!(output.list_results(), ["settled", "settled"]);
    assert!(output.stderr.contains("No space left on device"), "{output:?}");
}

#[test]
fn failed_receipt_write_still_prints_every_withdrawal() {
    let workspace = Workspace::with_devnet("");
    workspace.submit_as_agent("out", &[("a", "1"), ("b", "2")], 0);
    for path in workspace.list_files("out").iter().map(|name| workspace.resolve_path(name)) {
        fs::remove_file(&path).unwrap();
        std::os::unix::fs::symlink("/dev/full", path).unwrap();
    }
    let command = "withdraw --dir net --as utility-000 --receipts out --buyer utility-000 --seller utility-001 a b";
    let output = workspace.run_command(command, 1);
    assert_eq!(output.list_results(), ["settled", "settled"]);
    assert!(output.stderr.contains("No space left on device"), "{output:?}");
}

#[test]
fn interrupt_while_connecting_prints_unknown_and_leaves_no_receipt_file() {
    let workspace = Workspace::with_devnet("");
    workspace.write_trades("trades.csv", &[("a", "1")]);
    for node in workspace.list_running_nodes() {
        workspace.signal_node(&node.to_string(), Signal::SIGSTOP);
    }
    let child = workspace.create_command(SUBMIT_AS_BUYER).stdout(Stdio::piped()).spawn().unwrap();
    wait_for_value("the receipt file", || workspace.resolve_path("run").exists().then_some(()));
    send_signal(&child, Signal::SIGINT);
    assert!(wait_for_output(child, 1).starts_with("a\tunknown"));
    assert!(!workspace.resolve_path("run").exists());
}

#[test]
fn submit_under_nohup_ignores_a_hangup() {
    let workspace = Workspace::with_devnet("");
    workspace.write_trades("trades.csv", &[("a", "1")]);
    let mut command = Command::new("nohup");
    command.arg(env!("CARGO_BIN_EXE_hinterland")).args(SUBMIT_AS_BUYER.split(' '));
    command.current_dir(workspace.resolve_path(".")).stdout(Stdio::piped()).stderr(Stdio::piped());
    let child = command.spawn().unwrap();
    wait_for_value("the open item", || workspace.run_command(OPEN_ITEMS, 0).stdout.pop());
    send_signal(&child, Signal::SIGHUP);
    // This takes a block, so a command that the signal ends does not see the result of `a`.
    workspace.submit_as_agent("out", &[("b", "1")], 0);
    workspace.submit_as_agent("out", &[("a", "1")], 0);
    assert!(wait_for_output(child, 0).starts_with("a\tsettled"));
}

#[test]
fn file_from_a_pipe_is_read_once() {
    let workspace = Workspace::with_devnet("");
    workspace.write_trades("trades.csv", &[("a", "fifty")]);
    let (reader, mut writer) = std::io::pipe().unwrap();
    writer.write_all(&fs::read(workspace.resolve_path("trades.csv")).unwrap()).unwrap();
    drop(writer);
    let mut command =
        workspace.create_command(&SUBMIT_AS_BUYER.replace("trades.csv", "/dev/stdin"));
    let stderr = String::from_utf8(command.stdin(reader).output().unwrap().stderr).unwrap();
    assert!(stderr.contains("row 2, column price_per_mwh"), "{stderr}");
}

#[test]
fn closed_standard_error_leaves_the_exit_status_to_the_operation() {
    let workspace = Workspace::new();
    let (_, writer) = std::io::pipe().unwrap();
    let mut command = workspace.create_command("verify --genesis missing receipt.json");
    assert_eq!(command.stderr(writer).status().unwrap().code(), Some(1));
}

#[test]
fn followed_open_items_end_when_their_reader_has_exited() {
    let workspace = Workspace::with_devnet("");
    workspace.write_trades("trades.csv", &[("a", "1")]);
    let buyer = workspace.create_command(SUBMIT_AS_BUYER).stdout(Stdio::piped()).spawn().unwrap();
    let mut command = workspace.create_command(&format!("{OPEN_ITEMS} --follow"));
    let mut follower = command.stdout(Stdio::piped()).stderr(Stdio::null()).spawn().unwrap();
    BufReader::new(follower.stdout.take().unwrap()).read_line(&mut String::new()).unwrap();
    workspace.submit_as_agent("out", &[("a", "1")], 0);
    wait_for_output(buyer, 0);
    assert!(wait_for_value("the command to end", || follower.try_wait().unwrap()).success());
}
