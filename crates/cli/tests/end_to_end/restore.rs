//! Rollbacks of the whole network, and the restore that ends them.

mod hosts;
mod members;
mod property;
pub mod support;

use std::fs;

use hinterland_api_types::ProblemKind;
use hinterland_types::NodeState;
use rand::seq::SliceRandom;
use serde_json::Value;

use self::support::*;
use crate::epochs::{change_nodes, wait_until_healthy};
use crate::harness::{Workspace, wait_for_value};
use crate::operation::copy_directory;

const VALIDATORS: [&str; 4] = ["validator-0", "validator-1", "validator-2", "validator-3"];

/// Settles `trade_id` with its receipt in the directory of that name, and returns its height.
fn settle_trade(workspace: &Workspace, trade_id: &str, price: &str) -> Value {
    workspace.submit_as_agent(trade_id, &[(trade_id, price)], 0);
    workspace.read_json(&workspace.list_files(trade_id)[0])["height"].clone()
}

#[track_caller]
fn assert_kept(workspace: &Workspace, trade_id: &str) {
    workspace.run_command(&format!("verify --genesis net/genesis.json {trade_id}"), 0);
    let output = workspace.submit_as_agent("conflicts", &[(trade_id, "99")], 1);
    assert_eq!(output.list_results(), ["conflict"]);
}

#[track_caller]
fn assert_abandoned(workspace: &Workspace, trade_id: &str) {
    let output = workspace.run_command(&format!("verify --genesis net/genesis.json {trade_id}"), 1);
    assert!(format!("{output:?}").contains("restore"), "{output:?}");
}

fn stop_network(workspace: &Workspace) {
    workspace.run_command("devnet down --dir net", 0);
}

/// Starts one node at a time, each after the previous one has loaded its data.
fn start_in_random_order(workspace: &Workspace, mut names: Vec<String>) {
    names.shuffle(&mut rand::rng());
    println!("start order: {names:?}");
    for name in &names {
        start_nodes(workspace, name);
        wait_for_value(name, || workspace.get_status(name));
    }
    wait_until_healthy(workspace);
}

#[test]
fn rolled_back_quorum_waits_and_says_what_to_do() {
    let workspace = Workspace::with_devnet("");
    let names = workspace.list_node_names().join(" ");
    stop_network(&workspace);
    copy_directory(&workspace, "net/data", "backup");
    copy_directory(&workspace, "net/keys", "keys-backup");
    start_nodes(&workspace, &names);
    settle_trade(&workspace, "abandoned", "10");
    for (restores_keys, cause) in [(false, "is older than"), (true, "is a copy")] {
        stop_network(&workspace);
        restore_backups(&workspace, &names);
        if restores_keys {
            copy_directory(&workspace, "keys-backup", "net/keys");
        }
        start_nodes(&workspace, &names);
        workspace.wait_for_problem("leader-0", ProblemKind::RolledBack, &VALIDATORS);
        let status = workspace.run_command("status --genesis net/genesis.json --wait-s 3", 1);
        assert!(status.stderr.contains("hinterland restore"), "{status:?}");
        assert_eq!(workspace.get_status("validator-0").unwrap().find_readable_height(), None);
        let log = fs::read_to_string(workspace.get_node("validator-0").log_file).unwrap();
        assert!(log.contains(cause) && log.contains("hinterland restore"), "{log}");
    }
    let output = workspace.run_command("restore run --dir net", 1);
    assert!(output.stderr.contains("cannot load the stopped node"), "{output:?}");
    stop_network(&workspace);
    workspace.restore_network("");
    start_nodes(&workspace, &names);
    wait_until_healthy(&workspace);
    assert_abandoned(&workspace, "abandoned");
    workspace.submit_as_agent("again", &[("abandoned", "20")], 0);
}

#[test]
fn network_resumes_unattended_after_kills_at_any_moment() {
    let workspace = Workspace::with_devnet("--block-interval-ms 100");
    let names = workspace.list_node_names().join(" ");
    settle_trade(&workspace, "kept", "10");
    // The first vote, which replaces the watermark, falls into this range.
    for run_time_ms in (0..12).map(|index| index * 100) {
        kill_nodes(&workspace, &names);
        start_nodes(&workspace, &names);
        std::thread::sleep(std::time::Duration::from_millis(run_time_ms));
    }
    wait_until_healthy(&workspace);
    assert_kept(&workspace, "kept");
    for name in VALIDATORS {
        let log = fs::read_to_string(workspace.get_node(name).log_file).unwrap();
        assert!(!log.contains("rolled"), "{log}");
    }
}

#[test]
fn validator_that_cannot_update_its_watermark_stops_voting_and_fails_the_status() {
    let workspace = start_minimal_devnet();
    let path =
        workspace.load_config("validator-0").get_watermark_path().with_added_extension("tmp");
    wait_for_value("the end of a write", || fs::create_dir(&path).ok());
    workspace.wait_for_problem("leader-0", ProblemKind::WatermarkOutdated, &["validator-0"]);
    let output = workspace.run_command("status --genesis net/genesis.json", 1);
    assert!(output.stderr.contains("epoch_floor_file cannot be written"), "{output:?}");
    wait_for_value("the chain to stall", || {
        workspace.get_status("producer-0").filter(|status| status.state == NodeState::Stalled)
    });
    fs::remove_dir(path).unwrap();
    wait_until_healthy(&workspace);
    settle_trade(&workspace, "kept", "10");
}

/// One node has the newest backup, one has no data, and each other node has one of two older backups.
fn assert_newest_backup_survives(newest_node: &str) {
    let workspace = Workspace::with_devnet("--archives 1 --block-interval-ms 200");
    let names = workspace.list_node_names();
    back_up_to(&workspace, "oldest");
    settle_trade(&workspace, "early", "10");
    back_up_to(&workspace, "older");
    let height = settle_trade(&workspace, "newest", "20");
    workspace.read_buyer_balance(newest_node, &height);
    back_up_to(&workspace, "backup");
    let mut sources = Vec::from_iter(names.iter().map(|name| match rand::random() {
        _ if name == newest_node => "backup",
        true => "oldest",
        false => "older",
    }));
    sources[names.iter().position(|name| name == "validator-0").unwrap()] = "empty";
    fs::create_dir_all(workspace.resolve_path("empty/validator-0")).unwrap();
    println!("backups: {sources:?}");
    wait_until_healthy(&workspace);
    workspace.wait_for_blocks(3);

    let mut start_blocks = Vec::new();
    for trade_id in ["first-abandoned", "second-abandoned"] {
        let abandoned_height = settle_trade(&workspace, trade_id, "30");
        workspace.wait_for_blocks(2);
        stop_network(&workspace);
        for (name, source) in names.iter().zip(&sources) {
            copy_directory(&workspace, &format!("{source}/{name}"), &format!("net/data/{name}"));
        }
        let summary = workspace.restore_network("");
        assert!(summary["last_voted_height"].as_u64() >= abandoned_height.as_u64(), "{summary}");
        // A second plan, after the validators have signed the first, reports the same loss.
        assert_eq!(
            workspace.restore_network("")["last_voted_height"],
            summary["last_voted_height"]
        );
        start_blocks.push(summary["start_block"].clone());
        start_in_random_order(&workspace, names.clone());
        assert_kept(&workspace, "newest");
        assert_abandoned(&workspace, trade_id);
        assert_eq!(workspace.read_buyer_balance("validator-0", &height), "-60.00000");
    }
    assert_eq!(start_blocks[0], start_blocks[1]);
    assert_abandoned(&workspace, "first-abandoned");
    workspace.run_command("audit export --dir net --as auditor --output chain.bin", 0);
    workspace.run_command("audit replay --genesis net/genesis.json chain.bin", 0);
}

#[test]
fn newest_backup_of_an_archive_survives_two_restores_in_any_start_order() {
    assert_newest_backup_survives("archive-0");
}

#[test]
fn newest_backup_of_a_validator_survives_two_restores_in_any_start_order() {
    assert_newest_backup_survives("validator-2");
}

#[test]
fn second_restore_from_an_older_backup_replaces_the_first() {
    let workspace = start_minimal_devnet();
    settle_trade(&workspace, "kept", "10");
    back_up_to(&workspace, "older");
    wait_until_healthy(&workspace);
    workspace.wait_for_blocks(3);
    settle_trade(&workspace, "abandoned", "20");
    back_up_to(&workspace, "newer");
    for source in ["newer", "older"] {
        wait_until_healthy(&workspace);
        stop_network(&workspace);
        copy_directory(&workspace, source, "net/data");
        assert_eq!(workspace.restore_network("")["epoch"], 0);
        start_nodes(&workspace, &list_roles(0));
    }
    assert_kept(&workspace, "kept");
    assert_abandoned(&workspace, "abandoned");
}

/// The certificate of the first restore is installed, and the copies look as they did before it.
#[test]
fn earlier_certificate_does_not_resume_a_second_rollback() {
    let workspace = start_minimal_devnet();
    back_up_network(&workspace);
    wait_until_healthy(&workspace);
    stop_network(&workspace);
    restore_backups(&workspace, &list_roles(0));
    workspace.restore_network("");
    copy_directory(&workspace, "net/data", "signed");
    copy_directory(&workspace, "net/keys", "signed-keys");
    start_nodes(&workspace, &list_roles(0));
    settle_trade(&workspace, "abandoned", "10");
    for source in ["backup", "signed"] {
        stop_network(&workspace);
        copy_directory(&workspace, source, "net/data");
        start_nodes(&workspace, &list_roles(0));
        workspace.wait_for_problem("leader-0", ProblemKind::RolledBack, &["validator-0"]);
        stop_network(&workspace);
        copy_directory(&workspace, "signed-keys", "net/keys");
    }
}

#[test]
fn restore_keeps_the_changes_of_the_nodes_that_one_backup_has() {
    let workspace = start_minimal_devnet();
    back_up_network(&workspace);
    change_nodes(&workspace, "--add validator-1 validator-2 validator-3");
    change_nodes(&workspace, "--rekey validator-0 producer-0");
    let height = settle_trade(&workspace, "kept", "10");
    workspace.read_buyer_balance("validator-3", &height);
    stop_network(&workspace);
    restore_backups(&workspace, &list_roles(0));
    for name in ["validator-1", "validator-2"] {
        fs::remove_dir_all(workspace.get_node(name).data_directory).unwrap();
    }
    let summary = workspace.restore_network("");
    assert_eq!(summary["epoch"], 2);
    start_in_random_order(&workspace, workspace.list_node_names());
    assert_kept(&workspace, "kept");
    change_nodes(&workspace, "--remove validator-1");
    wait_for_epoch(&workspace, "validator-0", summary["next_epoch"].as_u64().unwrap() + 1);
    settle_trade(&workspace, "later", "10");
}

#[test]
fn lost_nodes_return_with_the_certificate_and_keep_their_abandoned_blocks_aside() {
    let workspace = Workspace::with_devnet("--archives 1");
    settle_trade(&workspace, "kept", "10");
    back_up_network(&workspace);
    wait_until_healthy(&workspace);
    workspace.wait_for_blocks(3);
    let height = settle_trade(&workspace, "abandoned", "20");
    let lost_nodes = ["validator-3", "archive-0"];
    lost_nodes.iter().for_each(|name| drop(workspace.read_buyer_balance(name, &height)));
    stop_network(&workspace);
    let restored_nodes = format!("{COORDINATORS} validator-0 validator-1 validator-2");
    restore_backups(&workspace, &restored_nodes);
    let output =
        workspace.run_command("restore run --dir net --lost validator-2 --lost validator-3", 1);
    assert!(output.stderr.contains("epoch 0"), "{output:?}");
    let epoch = workspace.restore_network(&lost_nodes.join(" "))["next_epoch"].as_u64().unwrap();
    start_nodes(&workspace, &restored_nodes);
    workspace.submit_as_agent("again", &[("abandoned", "30")], 0);
    let height = &workspace.read_json(&workspace.list_files("again")[0])["height"];

    for name in lost_nodes {
        let output = workspace.run_command(&format!("run --config net/config/{name}.toml"), 1);
        assert!(output.stderr.contains("hinterland restore install"), "{output:?}");
        workspace.install_certificate(name, epoch);
        start_nodes(&workspace, name);
        assert_eq!(workspace.read_buyer_balance(name, height), "-80.00000");
        assert!(!workspace.list_files(&format!("net/data/{name}/abandoned")).is_empty());
    }
    wait_until_healthy(&workspace);
    // The quorum now includes the validator that has returned.
    kill_nodes(&workspace, "validator-0");
    assert_kept(&workspace, "kept");
}

#[test]
fn plan_lists_the_final_blocks_of_a_dead_branch_although_they_are_higher() {
    let workspace = Workspace::with_devnet("--block-interval-ms 100");
    back_up_network(&workspace);
    wait_until_healthy(&workspace);
    workspace.wait_for_blocks(150);
    let height = settle_trade(&workspace, "abandoned", "20");
    workspace.read_buyer_balance("validator-3", &height);
    stop_network(&workspace);
    let restored_nodes = format!("{COORDINATORS} validator-0 validator-1 validator-2");
    restore_backups(&workspace, &restored_nodes);
    let epoch = workspace.restore_network("validator-3")["next_epoch"].clone();
    start_nodes(&workspace, &restored_nodes);
    settle_trade(&workspace, "kept", "10");
    stop_network(&workspace);

    let summary = workspace.restore_network("");
    assert_eq!(summary["epoch"], epoch);
    let abandoned_blocks = summary["abandoned_blocks"].as_object().unwrap();
    assert_eq!(Vec::from_iter(abandoned_blocks.keys()), ["validator-3"]);
    assert!(abandoned_blocks["validator-3"]["height"].as_u64() >= height.as_u64());
    start_in_random_order(&workspace, workspace.list_node_names());
    assert_kept(&workspace, "kept");
    assert_eq!(workspace.read_buyer_balance("validator-3", &1.into()), "-20.00000");
}

#[test]
fn restore_after_a_fork_from_disk_images_abandons_the_earlier_and_lower_branch() {
    let workspace = Workspace::with_devnet("--block-interval-ms 200");
    back_up_network(&workspace);
    wait_until_healthy(&workspace);
    workspace.wait_for_blocks(3);
    let height = settle_trade(&workspace, "abandoned", "20");
    workspace.read_buyer_balance("validator-3", &height);
    stop_network(&workspace);
    let imaged_nodes = format!("{COORDINATORS} validator-0 validator-1 validator-2");
    restore_backups(&workspace, &imaged_nodes);
    workspace.conceal_rollback(&imaged_nodes);
    start_nodes(&workspace, &imaged_nodes);
    settle_trade(&workspace, "kept", "10");
    workspace.wait_for_blocks(30);
    stop_network(&workspace);

    let summary = workspace.restore_network("");
    assert!(summary["abandoned_blocks"]["validator-3"]["height"].as_u64() >= height.as_u64());
    start_in_random_order(&workspace, workspace.list_node_names());
    assert_abandoned(&workspace, "abandoned");
    assert_kept(&workspace, "kept");
}

#[test]
fn newer_backup_replaces_an_installed_restore_that_has_not_run() {
    let workspace = start_minimal_devnet();
    back_up_to(&workspace, "older");
    wait_until_healthy(&workspace);
    workspace.wait_for_blocks(3);
    settle_trade(&workspace, "kept", "10");
    stop_network(&workspace);
    copy_directory(&workspace, "net/data", "backup");
    copy_directory(&workspace, "older", "net/data");
    workspace.restore_network("");
    restore_backups(&workspace, &list_roles(0));
    workspace.restore_network("");
    start_in_random_order(&workspace, workspace.list_node_names());
    assert_kept(&workspace, "kept");
}

#[test]
fn only_validator_is_restored_from_the_blocks_of_the_other_nodes() {
    let workspace = start_minimal_devnet();
    let height = settle_trade(&workspace, "kept", "10");
    workspace.read_buyer_balance("producer-0", &height);
    kill_nodes(&workspace, "validator-0");
    fs::remove_dir_all(workspace.get_node("validator-0").data_directory).unwrap();
    start_nodes(&workspace, "validator-0");
    workspace.wait_for_problem("leader-0", ProblemKind::RolledBack, &["validator-0"]);
    stop_network(&workspace);
    workspace.restore_network("");
    start_in_random_order(&workspace, workspace.list_node_names());
    assert_kept(&workspace, "kept");
}
