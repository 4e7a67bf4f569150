//! The health checks while blocks have too few copies, and the repairs that restore the copies.

use std::io::Write;
use std::process::Command;
use std::sync::mpsc;
use std::{fs, thread};

use hinterland_api_types::ProblemKind;
use hinterland_devnet::Signal;
use hinterland_node::NodeConfig;
use hinterland_types::Role;
use serde_json::Value;

use crate::harness::{Workspace, wait_for_value};
use crate::history::{corrupt_file, find_files, start_devnet};
use crate::operation::copy_directory;

impl Workspace {
    fn wait_until_status_passes(&self) {
        self.run_command("status --genesis net/genesis.json --wait-s 60", 0);
    }

    /// Stops all nodes, calls `damage`, and starts them.
    fn restart_network(&self, damage: impl FnOnce()) {
        let devnet = self.open_devnet();
        devnet.stop_nodes().unwrap();
        damage();
        let names = Vec::from_iter(devnet.nodes().iter().map(|node| node.name.to_string()));
        self.run_command(&format!("devnet start --dir net {}", names.join(" ")), 0);
    }

    /// Waits until every node that is no archive has deleted its first `segment_count` segments.
    pub fn wait_for_deletions(&self, segment_count: u32) {
        for node in self.open_devnet().nodes().iter().filter(|node| node.role != Role::Archive) {
            let first_retained = node.data_directory.join(format!("{:010}", segment_count + 1));
            wait_for_value("the deletion of segments", || {
                (find_files(&node.data_directory, "log")[0] > first_retained).then_some(())
            });
        }
    }
}

fn start_pruned_devnet() -> (Workspace, Value) {
    let (workspace, receipt) = start_devnet("--archives 2");
    // A restart empties the cache of blocks.
    drop(workspace.restart_node("validator-3", &|_| {}));
    workspace.wait_until_pruned("validator-3", &receipt);
    (workspace, receipt)
}

#[test]
fn every_health_check_fails_until_a_block_that_all_nodes_lack_is_restored() {
    let (workspace, receipt) = start_devnet("");
    workspace.wait_for_blocks(40);
    let path = find_files(&workspace.get_node("producer-0").data_directory, "log").remove(0);
    let backup = fs::read(&path).unwrap();
    // Only scrubbing finds this damage, because no start or client reads the first blocks.
    workspace.restart_network(|| {
        for node in workspace.open_devnet().nodes() {
            corrupt_file(&find_files(&node.data_directory, "log")[0]);
        }
    });
    wait_for_value("the failure of status", || {
        let output =
            workspace.create_command("status --genesis net/genesis.json").output().unwrap();
        let is_reported = String::from_utf8(output.stderr)
            .unwrap()
            .contains("error: 9 of 9 nodes lack older blocks");
        is_reported.then(|| assert_eq!(output.status.code(), Some(1)))
    });
    for node in ["leader-0", "producer-0", "validator-0"] {
        let (status, body) = workspace.send_read(node, "/health/ready").unwrap();
        assert_eq!((status, body["code"].as_str()), (503, Some("storage_unavailable")));
        wait_for_value("the problem missing_blocks", || {
            workspace
                .list_problems(node)?
                .into_iter()
                .find(|problem| problem.kind == ProblemKind::MissingBlocks)
        });
    }
    drop(workspace.restart_node("producer-0", &|_| fs::write(&path, &backup).unwrap()));
    workspace.wait_until_status_passes();
    workspace.assert_serves_old_trade("validator-0", &receipt);
}

#[test]
fn archives_that_apply_their_logs_again_repair_each_others_gaps() {
    let (workspace, receipt) = start_devnet("--archives 2");
    workspace.wait_for_deletions(20);
    workspace.restart_network(|| {
        for (archive, segment_index) in [("archive-0", 0), ("archive-1", 4)] {
            let directory = workspace.get_node(archive).data_directory;
            fs::remove_dir_all(directory.join("state")).unwrap();
            fs::remove_file(&find_files(&directory, "log")[segment_index]).unwrap();
        }
    });
    workspace.wait_until_status_passes();
    workspace.assert_serves_old_trade("archive-0", &receipt);
}

#[test]
fn nodes_fetch_their_pruned_blocks_when_only_one_archive_remains() {
    let (workspace, receipt) = start_pruned_devnet();
    workspace.run_command("devnet change --dir net --remove archive-1", 0);
    workspace.wait_until_status_passes();
    workspace.assert_serves_old_trade("validator-3", &receipt);
}

#[test]
fn pruning_continues_after_an_archive_is_replaced() {
    let (workspace, _) = start_devnet("--archives 2");
    workspace.run_command("devnet change --dir net --add archive-2 --remove archive-0", 0);
    workspace.submit_as_agent("new", &[("new", "1")], 0);
    let height = &workspace.read_json(&workspace.list_files("new")[0])["height"];
    let path = format!("/v1/chain?from_height={height}");
    wait_for_value("pruning", || {
        workspace.send_read("validator-0", &path).filter(|(status, _)| *status == 410)
    });
}

#[test]
fn archive_applies_the_blocks_above_its_gap_from_its_own_log() {
    let (workspace, receipt) = start_devnet("--archives 1");
    // The loss must extend beyond height 63, up to which one answer of the archive repairs a peer.
    workspace.wait_for_blocks(120);
    workspace.restart_network(|| {
        for node in workspace.open_devnet().nodes() {
            let segments = find_files(&node.data_directory, "log");
            if node.role == Role::Archive {
                fs::remove_dir_all(node.data_directory.join("state")).unwrap();
                let mut bytes = fs::read(&segments[0]).unwrap();
                bytes[100..1_000].fill(0);
                fs::write(&segments[0], bytes).unwrap();
            } else {
                // Only the archive holds the blocks that all these ranges have in common.
                segments[1..segments.len() - 3].iter().for_each(|path| corrupt_file(path));
            }
        }
    });
    workspace.wait_until_status_passes();
    workspace.assert_serves_old_trade("archive-0", &receipt);
}

const VOTING_NODES: &str =
    "leader-0 leader-1 producer-0 producer-1 producer-2 validator-0 validator-1 validator-2";

const UNKNOWN_TRADE: &str = "/v1/trades/utility-000/utility-001/unknown";

/// Restores every node but validator-3.
fn restore_backups(workspace: &Workspace) {
    for name in VOTING_NODES.split(' ').chain(["archive-0", "archive-1"]) {
        copy_directory(workspace, &format!("backup/{name}"), &format!("net/data/{name}"));
    }
}

/// Settles the trade `later` after a backup, and waits until validator-3 has pruned its block. Then restores
/// every other node, keeps their data in `newest`, and returns the receipt of the trade `old`.
fn restore_all_nodes_but_one() -> (Workspace, Value) {
    let (workspace, old_receipt) = start_devnet("--archives 2");
    (restore_running_nodes_but_one(workspace), old_receipt)
}

fn restore_running_nodes_but_one(workspace: Workspace) -> Workspace {
    workspace.restart_network(|| copy_directory(&workspace, "net/data", "backup"));
    workspace.submit_as_agent("later", &[("later", "50")], 0);
    let later_receipt = workspace.read_json(&workspace.list_files("later")[0]);
    workspace.wait_for_blocks(10);
    // A restart empties the cache of blocks.
    drop(workspace.restart_node("validator-3", &|_| {}));
    workspace.wait_until_pruned("validator-3", &later_receipt);
    // The restore abandons every block that validator-3 lacks, so archive-1 must hold none of those.
    workspace.signal_node("archive-1", Signal::SIGKILL);
    workspace.submit_as_agent("last", &[("last", "1")], 0);
    let last_receipt = workspace.read_json(&workspace.list_files("last")[0]);
    workspace.read_buyer_balance("validator-3", &last_receipt["height"]);
    workspace.run_command("devnet down --dir net", 0);
    copy_directory(&workspace, "net/data", "newest");
    restore_backups(&workspace);
    workspace
}

/// Returns the status of a read of `path`, once `node` answers reads.
fn read_status_code(workspace: &Workspace, node: &str, path: &str) -> u16 {
    let is_readable =
        |body: &Value| body["code"] != "syncing" && body["code"] != "height_not_reached";
    wait_for_value("an answer", || {
        workspace.send_read(node, path).filter(|(_, body)| is_readable(body))
    })
    .0
}

#[test]
fn archives_skip_blocks_that_no_node_has_and_apply_them_once_one_does() {
    let (workspace, old_receipt) = restore_all_nodes_but_one();
    workspace.run_command("devnet start --dir net validator-3", 0);
    workspace.run_command(&format!("devnet start --dir net archive-0 archive-1 {VOTING_NODES}"), 0);
    let old_block = format!("/v1/blocks/{}", old_receipt["height"]);
    let read_trade = |trade_id| {
        let path = format!("/v1/trades/utility-000/utility-001/{trade_id}");
        read_status_code(&workspace, "archive-0", &path)
    };
    assert_eq!(read_status_code(&workspace, "archive-0", &old_block), 200);
    workspace.submit_as_agent("again", &[("old", "50"), ("new", "1")], 0);
    workspace.wait_for_blocks(20);
    assert_eq!(["old", "later", "unknown"].map(read_trade), [200, 503, 503]);
    drop(workspace.restart_node("archive-0", &|_| {}));
    assert_eq!(["old", "new", "later", "unknown"].map(read_trade), [200, 200, 503, 503]);
    workspace.run_command("status --genesis net/genesis.json", 1);

    install_newest_archive(&workspace);
    wait_for_value("a complete index", || (read_trade("unknown") == 404).then_some(()));
    assert_eq!(["old", "new", "later"].map(read_trade), [200; 3]);
    workspace.wait_until_status_passes();
}

/// Starts the nodes after [`restore_all_nodes_but_one`], and waits until `archives` have skipped the gap.
fn start_restored_nodes(workspace: &Workspace, archives: &str) {
    workspace.run_command("devnet start --dir net validator-3", 0);
    workspace.run_command(&format!("devnet start --dir net {archives} {VOTING_NODES}"), 0);
    for archive in archives.split_whitespace() {
        assert_eq!(read_status_code(workspace, archive, UNKNOWN_TRADE), 503);
    }
}

fn install_newest_archive(workspace: &Workspace) {
    let install = |_: &_| copy_directory(workspace, "newest/archive-1", "net/data/archive-1");
    drop(workspace.restart_node("archive-1", &install));
}

#[test]
fn export_holds_every_block_before_lost_ones_and_fails() {
    let (workspace, old_receipt) = restore_all_nodes_but_one();
    start_restored_nodes(&workspace, "archive-0 archive-1");
    let export = "audit export --dir net --as auditor --timeout-s 5 --output chain.bin";
    let stderr = workspace.run_command(export, 1).stderr;
    let (_, end) =
        stderr.split_once("chain.bin is incomplete, and ends at height ").expect(&stderr);
    let height: u64 = end.split(':').next().unwrap().parse().unwrap();
    assert!(height >= old_receipt["height"].as_u64().unwrap(), "{stderr}");
    let replay = workspace.run_command("audit replay --genesis net/genesis.json chain.bin", 0);
    assert!(replay.stdout.contains(&format!("up to height {height},")), "{replay:?}");
    let next_block = format!("/v1/blocks/{}", height + 1);
    assert_eq!(read_status_code(&workspace, "archive-0", &next_block), 503, "{stderr}");
}

#[test]
fn archive_returns_to_its_index_although_an_older_block_is_lost() {
    let (workspace, _) = start_devnet("--archives 2");
    // Only the archives then hold their first segments, and their checkpoints are above those.
    workspace.wait_for_deletions(3);
    let workspace = restore_running_nodes_but_one(workspace);
    for directory in ["net/data/archive-0", "net/data/archive-1", "newest/archive-1"] {
        fs::remove_file(&find_files(&workspace.resolve_path(directory), "log")[0]).unwrap();
    }
    start_restored_nodes(&workspace, "archive-0 archive-1");
    install_newest_archive(&workspace);
    wait_for_value("a complete index", || {
        (read_status_code(&workspace, "archive-0", UNKNOWN_TRADE) == 404).then_some(())
    });
    assert_eq!(read_status_code(&workspace, "archive-0", "/v1/blocks/1"), 503);
}

#[test]
fn archive_stops_on_a_signal_during_its_restart() {
    let (workspace, _) = restore_all_nodes_but_one();
    let node = workspace.get_node("archive-0");
    let mut config = NodeConfig::load(&node.config_file).unwrap();
    let genesis = fs::read(&config.genesis_file).unwrap();
    config.genesis_file = workspace.resolve_path("genesis-copy.json");
    fs::write(&config.genesis_file, &genesis).unwrap();
    config.save(&node.config_file).unwrap();
    start_restored_nodes(&workspace, "archive-0 archive-1");
    // The restart blocks at this FIFO.
    fs::remove_file(&config.genesis_file).unwrap();
    assert!(Command::new("mkfifo").arg(&config.genesis_file).status().unwrap().success());
    install_newest_archive(&workspace);
    let has_logged = |text| fs::read_to_string(&node.log_file).unwrap().find(text);
    wait_for_value("the restart", || has_logged("the archive restarts"));
    fs::write(&node.log_file, "").unwrap();
    let (sender, receiver) = mpsc::channel();
    thread::spawn(move || sender.send(fs::File::options().write(true).open(config.genesis_file)));
    let mut fifo = wait_for_value("a reader of the FIFO", || receiver.try_recv().ok()).unwrap();
    workspace.signal_node("archive-0", Signal::SIGTERM);
    wait_for_value("the receipt of the signal", || has_logged("stopping on SIGTERM"));
    fifo.write_all(&genesis).unwrap();
    drop(fifo);
    wait_for_value("an exit", || {
        (!workspace.list_running_nodes().contains(&node.name)).then_some(())
    });
}

#[test]
fn archive_skips_lost_blocks_only_once_a_dead_archive_is_removed() {
    let (workspace, old_receipt) = restore_all_nodes_but_one();
    start_restored_nodes(&workspace, "");
    workspace.run_command("devnet start --dir net archive-0", 0);
    workspace.wait_for_blocks(100);
    assert!(!workspace.get_status("archive-0").unwrap().state.may_answer_reads());
    workspace.run_command("devnet change --dir net --remove archive-1", 0);
    let old_block = format!("/v1/blocks/{}", old_receipt["height"]);
    assert_eq!(read_status_code(&workspace, "archive-0", &old_block), 200);
}

/// An open defect. An archive states only the height below its first gap.
#[test]
#[should_panic(expected = "lost blocks pause the pruning of later ones")]
fn nodes_prune_the_blocks_after_lost_ones() {
    let (workspace, _) = restore_all_nodes_but_one();
    start_restored_nodes(&workspace, "archive-0 archive-1");
    let height = workspace.get_status("archive-0").unwrap().finalized_height.next();
    workspace.wait_for_blocks(100);
    let status = read_status_code(&workspace, "validator-3", &format!("/v1/blocks/{height}"));
    assert_eq!(status, 410, "lost blocks pause the pruning of later ones");
}

#[test]
fn node_serves_no_abandoned_block_below_a_snapshot_while_the_archives_are_down() {
    let (workspace, _) = start_devnet("--archives 2");
    workspace.restart_network(|| copy_directory(&workspace, "net/data", "backup"));
    workspace.submit_as_agent("lost", &[("lost", "50")], 0);
    let height = &workspace.read_json(&workspace.list_files("lost")[0])["height"];
    workspace.read_buyer_balance("validator-3", height);
    workspace.run_command("devnet down --dir net", 0);
    restore_backups(&workspace);
    workspace.run_command(&format!("devnet start --dir net archive-0 archive-1 {VOTING_NODES}"), 0);
    workspace.wait_for_blocks(100);
    // Only the archives still have the child of the last abandoned block.
    let pruned_height = serde_json::json!({ "height": height.as_u64().unwrap() + 40 });
    for name in VOTING_NODES.split(' ') {
        workspace.wait_until_pruned(name, &pruned_height);
    }
    for name in ["archive-0", "archive-1"] {
        workspace.signal_node(name, Signal::SIGKILL);
    }
    workspace.run_command("devnet start --dir net validator-3", 0);
    let assert_refusals = || {
        for path in ["/v1/blocks/", "/v1/chain?from_height="].map(|path| format!("{path}{height}"))
        {
            assert_eq!(read_status_code(&workspace, "validator-3", &path), 503, "{path}");
        }
    };
    assert_refusals();
    drop(workspace.restart_node("validator-3", &|_| {}));
    assert_refusals();
    workspace.run_command("devnet start --dir net archive-0", 0);
    let log_file = workspace.get_node("validator-3").log_file;
    wait_for_value("the detection of the fork", || {
        fs::read_to_string(&log_file).unwrap().find("a verified proof contradicts the final block")
    });
}

#[test]
fn nodes_prune_although_the_clocks_of_the_archives_are_a_minute_off() {
    let (workspace, _) = start_devnet("--archives 2");
    workspace.restart_on_faulty_host(&["archive-0"], ("CLOCK_OFFSET_MS", "60000"));
    workspace.restart_on_faulty_host(&["archive-1"], ("CLOCK_OFFSET_MS", "-60000"));
    let height = workspace.get_status("producer-0").unwrap().finalized_height.0 + 10;
    workspace.wait_until_pruned("validator-3", &serde_json::json!({ "height": height }));
}

#[test]
fn archive_whose_clock_is_ten_minutes_ahead_answers_a_lookup() {
    let (workspace, _) = start_devnet("--archives 2");
    workspace.restart_on_faulty_host(&["archive-0"], ("CLOCK_OFFSET_MS", "600000"));
    workspace.wait_for_blocks(20);
    let command = "trade --dir net --as exchange --buyer utility-000 --seller utility-001 absent";
    let output = workspace.run_command(command, 1);
    assert!(output.stderr.contains("has no confirmation or result"), "{}", output.stderr);
}

#[test]
fn lost_block_below_a_snapshot_does_not_hide_the_history_of_a_chain_without_archives() {
    let (workspace, receipt) = start_devnet("");
    workspace.signal_node("validator-1", Signal::SIGKILL);
    workspace.wait_for_blocks(120);
    workspace.restart_network(|| {
        for name in VOTING_NODES.replace("validator-1", "validator-3").split(' ') {
            let segments = find_files(&workspace.get_node(name).data_directory, "log");
            let lost_segments = &segments[..segments.len() / 2];
            lost_segments.iter().for_each(|path| fs::remove_file(path).unwrap());
        }
    });
    workspace.assert_serves_old_trade("validator-1", &receipt);
    let status = workspace.read_body("validator-1", "/v1/status").unwrap();
    assert!(status["missing_block_count"].as_u64().unwrap() > 0, "{status}");
}

/// An open defect. Only the pruned blocks could show that the backups are of another branch.
#[test]
#[should_panic(expected = "the archive serves an abandoned block")]
fn archives_that_are_restored_from_an_abandoned_branch_do_not_serve_it() {
    let (workspace, _) = start_devnet("--archives 2");
    workspace.restart_network(|| copy_directory(&workspace, "net/data", "backup"));
    workspace.submit_as_agent("lost", &[("lost", "50")], 0);
    let receipt = workspace.read_json(&workspace.list_files("lost")[0]);
    workspace.read_buyer_balance("archive-0", &receipt["height"]);
    workspace.run_command("devnet down --dir net", 0);
    copy_directory(&workspace, "net/data", "abandoned");
    restore_backups(&workspace);
    workspace.run_command(&format!("devnet start --dir net archive-0 archive-1 {VOTING_NODES}"), 0);
    let pruned_height = serde_json::json!({ "height": receipt["height"].as_u64().unwrap() + 60 });
    for name in VOTING_NODES.split(' ') {
        workspace.wait_until_pruned(name, &pruned_height);
    }
    workspace.run_command("devnet down --dir net", 0);
    for name in ["archive-0", "archive-1"] {
        copy_directory(&workspace, &format!("abandoned/{name}"), &format!("net/data/{name}"));
    }
    workspace.run_command(&format!("devnet start --dir net archive-0 archive-1 {VOTING_NODES}"), 0);
    let path = format!("/v1/blocks/{}", receipt["height"]);
    read_status_code(&workspace, "archive-0", &path);
    let block = workspace.read_body("archive-0", &path).unwrap();
    assert_ne!(block["block_id"], receipt["block_id"], "the archive serves an abandoned block");
}
