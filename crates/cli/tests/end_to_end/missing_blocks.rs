//! The health checks while blocks have too few copies, and the repairs that restore the copies.

use std::fs;

use hinterland_api_types::ProblemKind;
use hinterland_types::Role;
use serde_json::Value;

use crate::harness::{Workspace, wait_for_value};
use crate::history::{corrupt_file, find_files, start_devnet};

impl Workspace {
    pub fn wait_until_status_passes(&self) {
        let output =
            self.create_command("status --genesis net/genesis.json --wait-s 60").output().unwrap();
        let read_ranges = |name: String| (self.send_read(&name, "/v1/blocks"), name);
        let list_ranges = || Vec::from_iter(self.list_node_names().into_iter().map(read_ranges));
        assert!(output.status.success(), "{output:?}\n{:?}", list_ranges());
    }

    /// Stops all nodes, calls `damage`, and starts them.
    pub fn restart_network(&self, damage: impl FnOnce()) {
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
    // Only the objects then hold the blocks of the first five packs.
    wait_for_value("five packs", || {
        (workspace.list_packs("net/data/archive-1").len() >= 5).then_some(())
    });
    let height = workspace.get_status("archive-1").unwrap().finalized_height;
    for name in workspace.list_node_names() {
        match name.starts_with("archive") {
            true => workspace.wait_for_eviction(&name),
            false => workspace.wait_until_pruned(&name, &serde_json::json!({ "height": height })),
        }
    }
    workspace.restart_network(|| {
        for (archive, pack_index) in [("archive-0", 0), ("archive-1", 4)] {
            workspace.remove_checkpoints(archive);
            fs::remove_file(&workspace.list_packs(&format!("net/data/{archive}"))[pack_index])
                .unwrap();
        }
    });
    workspace.wait_until_status_passes();
    workspace.assert_serves_old_trade("archive-0", &receipt);
}

#[test]
fn nodes_fetch_their_pruned_blocks_when_only_one_archive_remains() {
    let (workspace, receipt) = start_pruned_devnet();
    let stderr = workspace.run_command("devnet change --dir net --remove archive-1", 0).stderr;
    assert!(stderr.contains("warning: this change leaves one archive"), "{stderr}");
    workspace.wait_until_status_passes();
    workspace.assert_serves_old_trade("validator-3", &receipt);
}

#[test]
fn pruning_continues_after_an_archive_is_replaced() {
    let (workspace, _) = start_devnet("--archives 2");
    let change =
        workspace.run_command("devnet change --dir net --add archive-2 --remove archive-0", 0);
    assert!(!change.stderr.contains("warning"), "{change:?}");
    workspace.submit_as_agent("new", &[("new", "1")], 0);
    let height = &workspace.read_json(&workspace.list_files("new")[0])["height"];
    let path = format!("/v1/chain?from_height={height}");
    wait_for_value("pruning", || {
        workspace.send_read("validator-0", &path).filter(|(status, _)| *status == 410)
    });
}

#[test]
fn archive_applies_the_blocks_above_its_gap_from_its_own_objects() {
    let (workspace, receipt) = start_devnet("--archives 1");
    // The loss must extend beyond height 63, up to which one answer of the archive repairs a peer.
    workspace.wait_for_blocks(120);
    workspace.wait_for_eviction("archive-0");
    workspace.restart_network(|| {
        for node in workspace.open_devnet().nodes() {
            let segments = find_files(&node.data_directory, "log");
            if node.role == Role::Archive {
                workspace.remove_checkpoints("archive-0");
                fs::remove_file(&workspace.list_packs("net/data/archive-0")[0]).unwrap();
            } else {
                // Only the archive holds the blocks that all these ranges have in common.
                segments[1..segments.len() - 3].iter().for_each(|path| corrupt_file(path));
            }
        }
    });
    workspace.wait_until_status_passes();
    workspace.assert_serves_old_trade("archive-0", &receipt);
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
fn node_without_disk_space_pauses_its_backfill_and_stays_in_service() {
    let (workspace, receipt) = start_pruned_devnet();
    let marker = workspace.resolve_path("short-disk");
    fs::write(&marker, "").unwrap();
    workspace
        .restart_on_faulty_host(&["validator-3"], ("SHORT_DISK_FILE", marker.to_str().unwrap()));
    workspace.wait_until_status_passes();
    workspace.run_command("devnet change --dir net --remove archive-1", 0);
    wait_for_value("status to name the cause", || {
        let stderr = workspace.run_command("status --genesis net/genesis.json", 1).stderr;
        stderr.find("1 of 10 nodes lack older blocks, and have stopped fetching them")
    });
    workspace.wait_for_blocks(20);
    workspace.wait_until_pruned("validator-3", &receipt);
    wait_for_value("readiness", || {
        workspace.send_read("validator-3", "/health/ready").filter(|(status, _)| *status == 200)
    });
    assert_eq!(workspace.read_gauge("validator-3", "backfill_paused"), Some(1.0));

    fs::remove_file(marker).unwrap();
    workspace.wait_until_status_passes();
    workspace.assert_serves_old_trade("validator-3", &receipt);
}
