use std::collections::BTreeMap;
use std::io::{self, BufRead, BufReader};
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::time::Duration;
use std::{fs, thread};

use hinterland_devnet::Signal;
use xxhash_rust::xxh3::xxh3_64;

use crate::harness::{Workspace, wait_for_value};

fn stop_node(workspace: &Workspace, name: &str) {
    workspace.signal_node(name, Signal::SIGTERM);
    let is_running = || workspace.list_running_nodes().contains(&name.parse().unwrap());
    wait_for_value("the node's exit", || (!is_running()).then_some(()));
}

/// Replaces `destination` with a copy of `source`, as the backup guide does.
pub fn copy_directory(workspace: &Workspace, source: &str, destination: &str) {
    let [source, destination] = [source, destination].map(|name| workspace.resolve_path(name));
    fs::remove_dir_all(&destination).ok();
    assert!(Command::new("cp").arg("-a").args([source, destination]).status().unwrap().success());
}

fn read_files(directory: &Path) -> BTreeMap<PathBuf, Vec<u8>> {
    let read_entry = |path: PathBuf| match path.is_dir() {
        true => read_files(&path),
        false => BTreeMap::from([(path.clone(), fs::read(path).unwrap())]),
    };
    directory.read_dir().unwrap().flat_map(|entry| read_entry(entry.unwrap().path())).collect()
}

#[test]
fn a_validator_restored_from_a_backup_catches_up_and_votes() {
    let workspace = Workspace::with_devnet("");
    workspace.submit_as_agent("first", &[("a", "10")], 0);
    stop_node(&workspace, "validator-0");
    copy_directory(&workspace, "net/data/validator-0", "backup");
    workspace.run_command("devnet start --dir net validator-0", 0);
    workspace.submit_as_agent("second", &[("b", "20")], 0);

    stop_node(&workspace, "validator-0");
    copy_directory(&workspace, "backup", "net/data/validator-0");
    workspace.run_command("devnet start --dir net validator-0", 0);
    workspace.run_command("status --genesis net/genesis.json --wait-s 60", 0);
    // The quorum of three now includes the restored validator.
    stop_node(&workspace, "validator-1");
    let output = workspace.submit_as_agent("third", &[("c", "30")], 0);
    let height: u64 = output.stdout.split('\t').nth(4).unwrap().parse().unwrap();
    assert_eq!(workspace.read_buyer_balance("validator-0", &height.into()), "-120.00000");
}

#[test]
fn a_network_restored_from_a_backup_of_all_nodes_keeps_its_receipts() {
    let workspace = Workspace::with_devnet("");
    let original = workspace.submit_as_agent("out", &[("a", "10")], 0);
    workspace.run_command("devnet down --dir net", 0);
    copy_directory(&workspace, "net/data", "backup");
    copy_directory(&workspace, "backup", "net/data");
    let devnet = workspace.open_devnet();
    let names: Vec<_> = devnet.nodes().iter().map(|node| node.name.to_string()).collect();
    workspace.run_command(&format!("devnet start --dir net {}", names.join(" ")), 0);
    fs::remove_dir_all(workspace.resolve_path("out")).unwrap();
    assert_eq!(workspace.submit_as_agent("out", &[("a", "10")], 0).stdout, original.stdout);
    workspace.submit_as_agent("out", &[("b", "20")], 0);
}

#[test]
fn feed_refuses_a_cursor_of_a_block_that_a_restore_has_removed() {
    let workspace = Workspace::with_devnet("");
    let devnet = workspace.open_devnet();
    let names: Vec<_> = devnet.nodes().iter().map(|node| node.name.to_string()).collect();
    let restart_with_copy = |source, destination| {
        workspace.run_command("devnet down --dir net", 0);
        copy_directory(&workspace, source, destination);
        workspace.conceal_rollback(&names.join(" "));
        workspace.run_command(&format!("devnet start --dir net {}", names.join(" ")), 0);
    };
    let run_feed = |cursor: &str, expected_status| {
        let arguments = format!("feed --dir net --as utility-000 --after {cursor}");
        workspace.run_command(&arguments, expected_status)
    };
    // Returns the cursors of the only event after `cursor`, and of the end of the feed.
    let read_event = |cursor: &str, trade_id: &str| {
        let output = wait_for_value("an event", || {
            Some(run_feed(cursor, 0)).filter(|output| !output.stdout.is_empty())
        });
        let event: serde_json::Value = serde_json::from_str(&output.stdout).unwrap();
        assert_eq!(event["trade"]["trade_id"], trade_id);
        [event["cursor"].as_str(), output.stderr.split_whitespace().last()]
            .map(|cursor| cursor.unwrap().to_owned())
    };
    workspace.submit_as_agent("out", &[("kept", "10")], 0);
    let kept_cursors = read_event("0", "kept");
    restart_with_copy("net/data", "backup");
    workspace.submit_as_agent("out", &[("lost", "20")], 0);
    let lost_cursors = read_event(&kept_cursors[0], "lost");
    restart_with_copy("backup", "net/data");
    workspace.submit_as_agent("out", &[("new", "30")], 0);

    for cursor in lost_cursors {
        for arguments in [cursor.clone(), format!("{cursor} --follow")] {
            let output = run_feed(&arguments, 1);
            assert!(output.stdout.is_empty() && output.stderr.contains("restored"), "{output:?}");
        }
    }
    for cursor in kept_cursors {
        read_event(&cursor, "new");
        // Version 0.1.0 printed cursors without a block id.
        read_event(cursor.split_once(':').unwrap().0, "new");
    }
    let output = run_feed("1000000-0", 1);
    assert!(output.stderr.contains("does not contain the block of cursor 1000000"), "{output:?}");
}

#[test]
fn a_node_refuses_an_unknown_format_version_and_changes_nothing() {
    let workspace = Workspace::with_devnet("");
    workspace.submit_as_agent("out", &[("a", "10")], 0);
    stop_node(&workspace, "validator-0");
    let data_directory = workspace.get_node("validator-0").data_directory;
    let mut files = read_files(&data_directory);
    let (path, segment) =
        files.iter_mut().find(|(path, _)| path.extension() == Some("log".as_ref())).unwrap();
    // The header is an envelope: the version, 43 bytes of content and their checksum.
    segment[..4].copy_from_slice(&99u32.to_le_bytes());
    let checksum = xxh3_64(&segment[..47]);
    segment[47..55].copy_from_slice(&checksum.to_le_bytes());
    fs::write(path, segment).unwrap();

    for option in ["--check", ""] {
        let output =
            workspace.run_command(&format!("run --config net/config/validator-0.toml {option}"), 1);
        assert!(output.stderr.contains("version 99"), "{output:?}");
    }
    assert!(read_files(&data_directory) == files, "the node changed its data directory");
}

#[test]
fn a_node_refuses_a_checkpoint_of_an_unknown_version_and_changes_nothing() {
    let workspace = Workspace::with_devnet("");
    stop_node(&workspace, "validator-0");
    let data_directory = workspace.get_node("validator-0").data_directory;
    // The file is an envelope without content, and the length of that envelope.
    let mut checkpoint = 99u32.to_le_bytes().to_vec();
    checkpoint.extend(xxh3_64(&checkpoint).to_le_bytes());
    checkpoint.extend((checkpoint.len() as u32).to_le_bytes());
    fs::write(data_directory.join("state/000001/000000000001.checkpoint"), checkpoint).unwrap();
    // Opening the log would truncate this torn tail.
    let mut files = read_files(&data_directory);
    let (path, segment) =
        files.iter_mut().find(|(path, _)| path.extension() == Some("log".as_ref())).unwrap();
    segment.push(0);
    fs::write(path, segment).unwrap();

    let output = workspace.run_command("run --config net/config/validator-0.toml", 1);
    assert!(output.stderr.contains("version 99"), "{output:?}");
    assert!(read_files(&data_directory) == files, "the node changed its data directory");
}

#[test]
fn a_closed_output_pipe_is_no_error() {
    let workspace = Workspace::with_devnet("");
    for arguments in ["devnet status --dir net", "token --dir net --as exchange"] {
        let (_, writer) = io::pipe().unwrap();
        let output = workspace.create_command(arguments).stdout(writer).output().unwrap();
        assert!(output.status.success() && output.stderr.is_empty(), "{arguments}: {output:?}");
    }
}

#[test]
fn a_rolling_restart_under_load_misses_no_slot() {
    // With this interval, a slot is skipped only after 3 s without a block.
    let workspace = Workspace::with_devnet("--block-interval-ms 1000");
    let mut bench =
        workspace.create_command("bench --dir net --rate 100 --duration-s 10 --report report.json");
    let mut bench = bench.stdout(Stdio::piped()).spawn().unwrap();
    BufReader::new(bench.stdout.take().unwrap()).read_line(&mut String::new()).unwrap();
    let mut status_commands = Vec::new();
    for node in workspace.list_running_nodes() {
        stop_node(&workspace, &node.to_string());
        workspace.run_command(&format!("devnet start --dir net {node}"), 0);
        // The table appears once the nodes are healthy, and the exit may wait for stale warnings.
        let mut status = workspace.create_command("status --genesis net/genesis.json --wait-s 60");
        let mut status = status.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
        BufReader::new(status.stdout.as_mut().unwrap()).read_line(&mut String::new()).unwrap();
        status_commands.push(status);
        thread::sleep(Duration::from_millis(500));
    }
    for status in status_commands {
        let output = status.wait_with_output().unwrap();
        assert!(output.status.success(), "{output:?}");
    }
    assert!(bench.wait().unwrap().success());
    let report = workspace.read_json("report.json");
    assert_eq!((&report["settled_count"], &report["missed_slot_count"]), (&1000.into(), &0.into()));
}

#[test]
fn backup_and_restore_commands_of_the_manual_can_be_repeated() {
    let guide = include_str!("../../../../docs/guides/operators/back-up-a-node.md");
    let steps = guide.split_once("## 1. ").unwrap().1;
    let blocks =
        Vec::from_iter(steps.split("```sh").skip(1).flat_map(|text| text.split("```").next()));
    let workspace = Workspace::new();
    let run_script = |script: &str| {
        let script = script.replace("stop_node", "true").replace("start_node", "true");
        let mut command = Command::new("sh");
        command.args(["-ec", &script]).env("data_root", "data");
        assert!(command.current_dir(workspace.resolve_path("")).status().unwrap().success());
    };
    run_script("mkdir -p data/validator-0 backups");
    for content in ["first", "second"] {
        workspace.write_file("data/validator-0/file", content);
        run_script(blocks[0]);
    }
    let latest_backup = workspace.list_files("backups").pop().unwrap();
    workspace.write_file("data/validator-0/later", "");
    run_script(&blocks[1].replace("$backup", &latest_backup));
    let expected = [(workspace.resolve_path("data/validator-0/file"), b"second".to_vec())];
    assert_eq!(read_files(&workspace.resolve_path("data/validator-0")), expected.into());
}
