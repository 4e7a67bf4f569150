//! Checkpoints, snapshots, backfill, damaged disks and pruning.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};

use hinterland_api_types::ProblemKind;
use hinterland_devnet::Signal;
use hinterland_node::{HistoryConfig, NodeConfig};
use serde_json::Value;

use crate::harness::{Workspace, wait_for_value};

const OLD_TRADE: &str = "/v1/trades/utility-000/utility-001/old";

/// Starts a devnet with short history limits, settles `OLD_TRADE`, and returns its receipt.
pub fn start_devnet(extra_arguments: &str) -> (Workspace, Value) {
    start_configured_devnet(extra_arguments, |_, _| {})
}

/// Like [`start_devnet`], and calls `configure` for each node.
pub fn start_configured_devnet(
    extra_arguments: &str,
    configure: impl Fn(&Workspace, &mut NodeConfig),
) -> (Workspace, Value) {
    let workspace = Workspace::with_devnet(&format!("--block-interval-ms 100 {extra_arguments}"));
    let devnet = workspace.open_devnet();
    for node in devnet.nodes() {
        let mut config = NodeConfig::load(&node.config_file).unwrap();
        config.history = HistoryConfig {
            checkpoint_interval_blocks: 8.try_into().unwrap(),
            snapshot_threshold_blocks: 20,
            retention_blocks: 20,
            segment_bytes: 16_384,
            ..config.history
        };
        configure(&workspace, &mut config);
        config.save(&node.config_file).unwrap();
    }
    devnet.stop_nodes().unwrap();
    let names: Vec<_> = devnet.nodes().iter().map(|node| node.name.to_string()).collect();
    workspace.run_command(&format!("devnet start --dir net {}", names.join(" ")), 0);
    workspace.submit_as_agent("old", &[("old", "50")], 0);
    let receipt = workspace.read_json(&workspace.list_files("old")[0]);
    // A node that got the block only after a restart would keep it in its cache of blocks.
    for name in &names {
        wait_for_value("the block of the trade", || {
            workspace
                .get_status(name)
                .filter(|status| Some(status.finalized_height.0) >= receipt["height"].as_u64())
        });
    }
    (workspace, receipt)
}

impl Workspace {
    /// Only a retryable error may precede the receipt.
    pub fn assert_serves_old_trade(&self, node: &str, receipt: &Value) {
        let (status, body) = wait_for_value("the old trade", || {
            self.send_read(node, OLD_TRADE).filter(|(status, _)| *status != 503)
        });
        assert_eq!((status, &body["receipt"]["block_id"]), (200, &receipt["block_id"]), "{body}");
    }

    pub fn wait_for_blocks(&self, block_count: u64) {
        let get_height = || Some(self.get_status("producer-0")?.finalized_height.0);
        let height = wait_for_value("a status", get_height) + block_count;
        wait_for_value("further blocks", || get_height().filter(|&other| other >= height));
    }

    /// Kills the node, calls `damage` with its data directory, and starts it. Returns its new log.
    pub fn restart_node(&self, name: &str, damage: &dyn Fn(&Path)) -> impl Fn() -> String + use<> {
        let node = self.get_node(name);
        self.signal_node(name, Signal::SIGKILL);
        wait_for_value("an exit", || {
            (!self.list_running_nodes().contains(&node.name)).then_some(())
        });
        damage(&node.data_directory);
        fs::write(&node.log_file, "").unwrap();
        self.run_command(&format!("devnet start --dir net {name}"), 0);
        move || fs::read_to_string(&node.log_file).unwrap()
    }

    pub fn wait_until_pruned(&self, node: &str, receipt: &Value) {
        let path = format!("/v1/blocks/{}", receipt["height"]);
        wait_for_value("pruning", || {
            self.send_read(node, &path).filter(|(_, body)| body["code"] == "pruned")
        });
    }

    fn read_metric(&self, node: &str, name: &str) -> u64 {
        self.read_gauge(node, name).unwrap() as u64
    }

    /// Checks that validator-1 votes, by making the quorum depend on it.
    fn assert_validator_votes(&self) {
        self.signal_node("validator-2", Signal::SIGKILL);
        self.submit_as_agent("new", &[("new", "1")], 0);
    }

    fn start_load(&self) -> Child {
        let mut command = self.create_command("bench --dir net --rate 200 --duration-s 8");
        command.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap()
    }
}

/// Lists the files under `directory` that have `extension`, sorted by path.
pub fn find_files(directory: &Path, extension: &str) -> Vec<PathBuf> {
    let mut paths = Vec::new();
    for path in directory.read_dir().unwrap().map(|entry| entry.unwrap().path()) {
        if path.is_dir() {
            paths.extend(find_files(&path, extension));
        } else if path.extension() == Some(extension.as_ref()) {
            paths.push(path);
        }
    }
    paths.sort();
    paths
}

pub fn corrupt_file(path: &Path) {
    let mut bytes = fs::read(path).unwrap();
    bytes.iter_mut().skip(100).step_by(50).for_each(|byte| *byte ^= 1);
    fs::write(path, bytes).unwrap();
}

#[test]
fn wiped_validator_joins_by_snapshot_under_load_votes_and_backfills() {
    let (workspace, receipt) = start_devnet("");
    let load = workspace.start_load();
    workspace.wait_for_blocks(40);
    let read_log = workspace.restart_node("validator-1", &|path| fs::remove_dir_all(path).unwrap());
    workspace.assert_serves_old_trade("validator-1", &receipt);
    assert!(read_log().contains("installing a snapshot"), "{}", read_log());
    // The quorum now depends on validator-1.
    workspace.signal_node("validator-2", Signal::SIGKILL);
    let output = load.wait_with_output().unwrap();
    assert!(output.status.success(), "{output:?}");
    workspace.submit_as_agent("new", &[("new", "1")], 0);
}

#[test]
fn validator_recovers_from_a_corrupt_block_checkpoint_or_index() {
    let (workspace, receipt) = start_devnet("");
    workspace.wait_for_blocks(30);
    // This restart writes a run of the index.
    let read_log = workspace.restart_node("validator-1", &|_| {});
    workspace.assert_serves_old_trade("validator-1", &receipt);
    assert!(!read_log().contains("checkpoint_height=0"), "{}", read_log());
    for (extension, expected_log) in [
        ("run", "discarding a run of the trade index"),
        ("checkpoint", "skipping a checkpoint"),
        ("log", "corrupt log record"),
    ] {
        let read_log = workspace.restart_node("validator-1", &|directory| {
            find_files(directory, extension).iter().for_each(|path| corrupt_file(path));
        });
        workspace.assert_serves_old_trade("validator-1", &receipt);
        assert!(read_log().contains(expected_log), "{}", read_log());
    }
    workspace.assert_validator_votes();
}

#[test]
fn validator_that_cannot_write_exits_without_a_vote() {
    let workspace = Workspace::with_devnet("");
    workspace.signal_node("validator-2", Signal::SIGKILL);
    workspace.submit_as_agent("out", &[("a", "50")], 0);
    workspace.signal_node("validator-1", Signal::SIGKILL);
    // Every vote that validator-1 has sent is counted by the time that the chain stalls.
    let get_stalled_height = || {
        let status = workspace.get_status("producer-0")?;
        (status.state.to_string() == "stalled").then_some(status.finalized_height)
    };
    let height = wait_for_value("a stall", get_stalled_height);
    let node = workspace.get_node("validator-1");
    let segment = find_files(&node.data_directory, "log").pop().unwrap();
    // The limit leaves room for the start, which appends a sync marker, but not for a vote.
    let limit = fs::metadata(segment).unwrap().len() + 100;
    let script = format!("trap '' XFSZ; exec prlimit --fsize={limit} \"$0\" run --config \"$1\"");
    let mut command = Command::new("sh");
    command.args(["-c", &script, env!("CARGO_BIN_EXE_hinterland")]).arg(node.config_file);
    let output = command.output().unwrap();
    let log = String::from_utf8(output.stderr).unwrap();
    assert!(!output.status.success() && log.contains("File too large"), "{log}");
    assert!(log.contains("restored the ledger"), "{log}");
    assert_eq!(get_stalled_height(), Some(height));

    workspace.run_command("devnet start --dir net validator-1", 0);
    workspace.submit_as_agent("out", &[("b", "50")], 0);
}

#[test]
fn nodes_prune_only_what_both_archives_hold_and_clients_fail_over_to_them() {
    let (workspace, receipt) = start_devnet("--archives 2");
    // A restart empties the cache of blocks.
    for node in ["producer-0", "producer-1", "producer-2"].into_iter().chain([
        "validator-0",
        "validator-1",
        "validator-2",
        "validator-3",
    ]) {
        drop(workspace.restart_node(node, &|_| {}));
        workspace.wait_until_pruned(node, &receipt);
    }
    workspace.assert_serves_old_trade("archive-0", &receipt);
    workspace.submit_as_agent("again", &[("old", "50")], 0);
    let original = workspace.read_json(&workspace.list_files("again")[0]);
    assert_eq!(original["block_id"], receipt["block_id"]);

    workspace.signal_node("archive-0", Signal::SIGKILL);
    workspace.submit_as_agent("unarchived", &[("unarchived", "1")], 0);
    workspace.wait_for_blocks(80);
    let read_log = workspace.restart_node("validator-1", &|_| {});
    let path = "/v1/trades/utility-000/utility-001/unarchived";
    let answer = wait_for_value("an answer", || {
        workspace.send_read("validator-1", path).filter(|(status, _)| *status != 503)
    });
    assert_eq!(answer.0, 200, "{answer:?}\n{}", read_log());
    assert_eq!(workspace.send_read("validator-1", OLD_TRADE).unwrap().0, 410);
    workspace.assert_validator_votes();
}

#[test]
fn no_node_prunes_what_only_one_archive_holds() {
    let (workspace, receipt) = start_devnet("--archives 1");
    workspace.wait_for_blocks(80);
    drop(workspace.restart_node("validator-1", &|_| {}));
    workspace.assert_serves_old_trade("validator-1", &receipt);
}

#[test]
fn archive_reports_a_lost_object_and_repairs_it_from_the_other_archive() {
    let (workspace, receipt) = start_devnet("--archives 2");
    drop(workspace.restart_node("validator-1", &|_| {}));
    workspace.wait_for_blocks(80);
    workspace.wait_until_pruned("validator-1", &receipt);
    let wait_for_readiness = |expected| {
        wait_for_value("a change of readiness", || {
            workspace.send_read("archive-0", "/health/ready").filter(|(s, _)| *s == expected)
        })
    };
    wait_for_readiness(200);
    workspace.wait_for_eviction("archive-0");
    // No running node has the first blocks now, and nothing but the scrubber reads them.
    workspace.signal_node("archive-1", Signal::SIGKILL);
    let packs = workspace.list_packs("net/data/archive-0");
    fs::remove_file(&packs[0]).unwrap();
    corrupt_file(&packs[2]);
    assert_eq!(wait_for_readiness(503).1["code"], "storage_unavailable");
    let (_, status) = workspace.send_read("archive-0", "/v1/status").unwrap();
    assert!(status["missing_block_count"].as_u64().unwrap() > 0, "{status}");
    workspace.wait_for_problem("validator-0", ProblemKind::MissingBlocks, &["archive-0"]);
    let output = workspace.run_command("status --genesis net/genesis.json --json", 1);
    let row = output.stdout.lines().find(|line| line.contains(r#""node":"archive-0""#)).unwrap();
    let row: Value = serde_json::from_str(row).unwrap();
    assert!(row["missing_block_count"].as_u64().unwrap() > 0, "{row}");
    wait_for_value("the metrics of a gap", || {
        let read_metric = |name| workspace.read_metric("archive-0", name);
        (read_metric("missing_blocks") > 0 && read_metric("archived_height") == 0).then_some(())
    });

    workspace.run_command("devnet start --dir net archive-1", 0);
    wait_for_readiness(200);
    workspace.assert_serves_old_trade("archive-0", &receipt);
    wait_for_value("a statement of the whole chain", || {
        (workspace.read_metric("archive-0", "archived_height") > 80).then_some(())
    });
}

#[test]
fn node_without_its_epoch_proofs_recovers_them_and_keeps_its_checkpoints() {
    let (workspace, receipt) = start_devnet("");
    for node in ["validator-1", "producer-1"] {
        workspace.run_command(&format!("devnet change --dir net --rekey {node}"), 0);
    }
    workspace.wait_for_blocks(30);
    let assert_restores_checkpoint = |read_log: &dyn Fn() -> String| {
        let log = wait_for_value("a restore", || {
            Some(read_log()).filter(|log| log.contains("restored the ledger"))
        });
        assert!(!log.contains("checkpoint_height=0") && !log.contains("skipping a check"), "{log}");
        log
    };
    let assert_recovery = |read_log: &dyn Fn() -> String| {
        let log = assert_restores_checkpoint(read_log);
        assert!(log.contains("recovering the lost proof"), "{log}");
    };
    let remove_floor = |name| {
        let config = NodeConfig::load(&workspace.get_node(name).config_file).unwrap();
        fs::remove_file(config.get_watermark_path()).unwrap();
    };
    // Without the log, the proofs come from other nodes.
    assert_recovery(&workspace.restart_node("validator-1", &|directory| {
        fs::remove_file(directory.join("epochs")).unwrap();
        remove_floor("validator-1");
        find_files(directory, "log").iter().for_each(|path| fs::remove_file(path).unwrap());
    }));
    workspace.assert_serves_old_trade("validator-1", &receipt);
    workspace.assert_validator_votes();

    // Without other nodes, they come from the log.
    workspace.run_command("devnet down --dir net", 0);
    let node = workspace.get_node("validator-0");
    corrupt_file(&node.data_directory.join("epochs"));
    remove_floor("validator-0");
    fs::write(&node.log_file, "").unwrap();
    workspace.run_command("devnet start --dir net validator-0", 0);
    assert_recovery(&|| fs::read_to_string(&node.log_file).unwrap());

    // With an intact floor, they come from that.
    let node = workspace.get_node("validator-2");
    corrupt_file(&node.data_directory.join("epochs"));
    fs::write(&node.log_file, "").unwrap();
    workspace.run_command("devnet start --dir net validator-2", 0);
    assert_restores_checkpoint(&|| fs::read_to_string(&node.log_file).unwrap());
    let (_, body) = wait_for_value("an epoch", || workspace.send_read("validator-2", "/v1/epochs"));
    assert_eq!(body["epoch"], 2);
}

#[cfg(all(target_os = "linux", target_env = "gnu"))]
#[test]
fn validator_starts_with_a_bad_sector_in_every_segment_and_truncates_none() {
    let (workspace, receipt) = start_devnet("");
    workspace.wait_for_blocks(30);
    workspace.run_command("devnet down --dir net", 0);
    let node = workspace.get_node("validator-1");
    let segments = find_files(&node.data_directory, "log");
    let contents = Vec::from_iter(segments.iter().map(|path| fs::read(path).unwrap()));
    // A read that finds damage deletes the summary, so that the next start scans the segment.
    find_files(&node.data_directory, "summary").iter().for_each(|p| fs::remove_file(p).unwrap());
    let names = Vec::from_iter(segments.iter().map(|path| path.to_str().unwrap()));
    let mut start = workspace.create_command("devnet start --dir net validator-1");
    start.env("LD_PRELOAD", crate::failed_fsync::compile_library(&workspace, "bad_sector"));
    assert!(start.env("BAD_SECTOR_FILES", names.join(":")).status().unwrap().success());
    let others = "validator-0 validator-2 validator-3 producer-0 producer-1 producer-2 leader-0";
    workspace.run_command(&format!("devnet start --dir net {others}"), 0);
    workspace.assert_serves_old_trade("validator-1", &receipt);
    workspace.assert_validator_votes();
    assert!(fs::read_to_string(&node.log_file).unwrap().contains("partly unreadable"));
    for (path, content) in segments.iter().zip(contents) {
        assert!(fs::read(path).unwrap().starts_with(&content), "{}", path.display());
    }
}
