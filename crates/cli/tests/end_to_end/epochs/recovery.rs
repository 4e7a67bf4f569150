//! Restored, emptied and new nodes after changes of the node set.

use std::fs;
use std::path::Path;

use hinterland_api_types::ProblemKind;
use hinterland_node::NodeConfig;
use hinterland_types::{NodeState, NodeUpdate};

use super::{change_nodes, wait_until_healthy};
use crate::descriptors::KillOnDrop;
use crate::harness::{Workspace, wait_for_value};
use crate::history::start_devnet;
use crate::operation::copy_directory;
use crate::restore::support::*;

const ADDED_VALIDATORS: &str = "validator-1 validator-2 validator-3";

fn delete_data_and_watermarks(workspace: &Workspace, names: &str) {
    for config in names.split(' ').map(|name| workspace.load_config(name)) {
        fs::remove_dir_all(&config.data_directory).unwrap();
        let watermark_path = config.get_watermark_path();
        if watermark_path.exists() {
            fs::remove_file(watermark_path).unwrap();
        }
    }
}

/// Two restored validators are f of seven. With one that missed the change they are a quorum of four.
#[test]
fn restored_validators_do_not_resume_a_smaller_epoch_while_the_others_are_unreachable() {
    let workspace = Workspace::with_devnet("");
    back_up_network(&workspace);
    kill_nodes(&workspace, "validator-2");
    change_nodes(&workspace, "--add validator-4 validator-5 validator-6");
    workspace.submit_as_agent("first", &[("a", "50")], 0);
    workspace.run_command("devnet down --dir net", 0);

    let restored_nodes = format!("{COORDINATORS} validator-0 validator-1");
    restore_backups(&workspace, &restored_nodes);
    start_nodes(&workspace, &format!("{restored_nodes} validator-2"));
    wait_for_epoch(&workspace, "validator-2", 1);
    assert_eq!(workspace.get_status("validator-2").unwrap().find_readable_height(), None);
    start_nodes(&workspace, "validator-3 validator-4 validator-5 validator-6");
    wait_until_healthy(&workspace);
    assert_eq!(workspace.submit_as_agent("second", &[("a", "70")], 1).list_results(), ["conflict"]);
}

#[test]
fn nodes_without_data_and_floor_learn_their_epoch_from_nodes_that_they_do_not_know() {
    let workspace = start_minimal_devnet();
    change_nodes(&workspace, "--add validator-1 validator-2 validator-3");
    workspace.submit_as_agent("first", &[("a", "50")], 0);
    kill_nodes(&workspace, &list_roles(0));
    delete_data_and_watermarks(&workspace, &list_roles(0));
    start_nodes(&workspace, &list_roles(0));
    wait_until_healthy(&workspace);
    assert_eq!(workspace.submit_as_agent("second", &[("a", "70")], 1).list_results(), ["conflict"]);
}

/// Returns a stopped network that has grown and settled trade `a`, and whose first nodes have their data of
/// epoch 0 and no watermarks. `keys-backup` has the watermarks of epoch 0.
fn restore_quorum_of_first_epoch() -> Workspace {
    let workspace = start_minimal_devnet();
    back_up_network(&workspace);
    copy_directory(&workspace, "net/keys", "keys-backup");
    change_nodes(&workspace, "--add validator-1 validator-2 validator-3");
    workspace.submit_as_agent("first", &[("a", "50")], 0);
    workspace.run_command("devnet down --dir net", 0);
    delete_data_and_watermarks(&workspace, &list_roles(0));
    restore_backups(&workspace, &list_roles(0));
    workspace
}

/// Returns the epoch of a restore without the validators that the change has added. They get no certificate.
fn abandon_change(workspace: &Workspace) -> u64 {
    workspace.restore_network(ADDED_VALIDATORS)["next_epoch"].as_u64().unwrap()
}

/// The member has no trust file, so only the nodes can prevent it.
fn assert_trade_does_not_settle_again(workspace: &Workspace, options: &str) {
    fs::remove_file(workspace.resolve_path("net/trust.json")).ok();
    workspace.write_trades("second.csv", &[("a", "70")]);
    let submit = &format!("submit --dir net --as exchange {options} --receipts second second.csv");
    assert!(
        !workspace.create_command(submit).output().unwrap().status.success(),
        "the trade settled twice"
    );
}

#[test]
fn restored_quorum_of_an_earlier_epoch_without_floors_or_current_peers_does_not_fork() {
    let workspace = restore_quorum_of_first_epoch();
    start_nodes(&workspace, &list_roles(0));
    workspace.wait_for_problem("validator-0", ProblemKind::RolledBack, &["validator-0"]);
    kill_nodes(&workspace, "validator-0");
    start_nodes(&workspace, "validator-0");
    assert_trade_does_not_settle_again(&workspace, "--timeout-s 5");
    start_nodes(&workspace, "validator-1 validator-2 validator-3");
    wait_until_healthy(&workspace);
    assert_eq!(workspace.submit_as_agent("third", &[("a", "70")], 1).list_results(), ["conflict"]);
}

#[test]
fn isolated_quorum_of_an_earlier_epoch_with_rolled_back_floors_does_not_fork() {
    let workspace = restore_quorum_of_first_epoch();
    copy_directory(&workspace, "keys-backup", "net/keys");
    start_nodes(&workspace, &list_roles(0));
    assert_trade_does_not_settle_again(&workspace, "--timeout-s 60");
}

#[test]
fn restored_network_ignores_a_node_of_an_abandoned_epoch() {
    let workspace = restore_quorum_of_first_epoch();
    let epoch = abandon_change(&workspace);
    start_nodes(&workspace, &list_roles(0));
    workspace.submit_as_agent("second", &[("b", "50")], 0);
    workspace.wait_for_blocks(1);
    kill_nodes(&workspace, "validator-0");
    start_nodes(&workspace, "validator-0 validator-1 validator-2 validator-3");
    wait_for_epoch(&workspace, "validator-1", 1);
    workspace.submit_as_agent("third", &[("c", "50")], 0);
    wait_for_epoch(&workspace, "validator-0", epoch);
}

#[test]
fn node_of_an_abandoned_epoch_can_be_added_again_once_it_has_the_certificate() {
    let workspace = restore_quorum_of_first_epoch();
    let epoch = abandon_change(&workspace);
    workspace.install_certificate("validator-1", epoch);
    start_nodes(&workspace, &format!("{} validator-1", list_roles(0)));
    wait_for_epoch(&workspace, "validator-1", epoch);
    workspace.submit_as_agent("second", &[("a", "70")], 0);
    let node = workspace.get_node("validator-1");
    let address = workspace.load_config("validator-1").peer_listen_address;
    let set =
        format!("--set validator-1 net/keys/validator-1.public.json {address} {}", node.api_url);
    workspace
        .run_command(&format!("transaction apply --dir net change-nodes --epoch {epoch} {set}"), 0);
    assert!(wait_until_healthy(&workspace).contains("validator-1"));
    assert_eq!(workspace.read_buyer_balance("validator-1", &1.into()), "-140.00000");
}

/// A node that catches up stores an epoch proof before the blocks up to it.
fn restore_epoch_proof_without_its_blocks() -> Workspace {
    let workspace = restore_quorum_of_first_epoch();
    let [source, destination] = ["validator-1", "validator-0"]
        .map(|name| workspace.load_config(name).data_directory.join("epochs"));
    fs::copy(source, destination).unwrap();
    workspace
}

fn assert_restores_first_epoch(workspace: &Workspace, lost_nodes: &str) {
    let summary = workspace.restore_network(lost_nodes);
    assert_eq!(summary["epoch"], 0, "the network waits for blocks that no backup has");
    start_nodes(workspace, &list_roles(0));
    workspace.submit_as_agent("second", &[("b", "50")], 0);
}

#[test]
fn stored_epoch_proof_without_its_blocks_does_not_stall_a_restored_network() {
    assert_restores_first_epoch(&restore_epoch_proof_without_its_blocks(), ADDED_VALIDATORS);
}

#[test]
fn restored_network_abandons_an_epoch_without_blocks_after_every_node_has_entered_it() {
    let workspace = restore_epoch_proof_without_its_blocks();
    start_nodes(&workspace, &list_roles(0));
    list_roles(0).split(' ').for_each(|name| wait_for_epoch(&workspace, name, 1));
    kill_nodes(&workspace, &list_roles(0));
    assert_restores_first_epoch(&workspace, ADDED_VALIDATORS);
}

/// Returns a network whose epoch 1 has finalized no block, because validator-1 signed its readiness,
/// never voted and then lost its disk. Trade `a` has settled, and `backup` has the data of epoch 0.
fn stall_after_change_to_failed_validator() -> Workspace {
    let workspace = start_minimal_devnet();
    workspace.submit_as_agent("first", &[("a", "50")], 0);
    back_up_network(&workspace);
    copy_directory(&workspace, "net/keys", "keys-backup");
    let executable = Path::new(env!("CARGO_BIN_EXE_hinterland"));
    let update =
        workspace.open_devnet().prepare_addition(executable, "validator-1".parse().unwrap());
    let NodeUpdate { address, api_url, .. } = update.unwrap();
    kill_nodes(&workspace, "validator-1");
    start_nodes(&workspace, "--fault validator-1=mute validator-1");
    let set = format!("--set validator-1 net/keys/validator-1.public.json {address} {api_url}");
    let change = format!("change-nodes --epoch 0 --remove validator-0 {set}");
    workspace.run_command(&format!("transaction apply --dir net {change}"), 0);
    wait_for_epoch(&workspace, "validator-1", 1);
    wait_for_value("the erasure of a retired voting_key", || {
        let keys = workspace.read_json("net/keys/validator-0.secret.json");
        keys["voting_key"].is_null().then_some(())
    });
    kill_nodes(&workspace, "validator-1");
    delete_data_and_watermarks(&workspace, "validator-1");
    workspace.wait_for_problem("producer-0", ProblemKind::QuorumLost, &["validator-1"]);
    workspace
}

#[test]
fn change_to_a_failed_validator_completes_once_its_keys_run_at_any_address() {
    let workspace = stall_after_change_to_failed_validator();
    let peer_listen_address = "127.0.0.1:0".parse().unwrap();
    let config = NodeConfig { peer_listen_address, ..workspace.load_config("validator-1") };
    config.save(&workspace.get_node("validator-1").config_file).unwrap();
    hinterland_node::init_node(&config).unwrap();
    start_nodes(&workspace, "validator-1");
    wait_until_healthy(&workspace);
    let output = workspace.submit_as_agent("second", &[("a", "70"), ("b", "1")], 1);
    assert_eq!(output.list_results(), ["conflict", "settled"]);
}

#[test]
fn change_to_a_validator_whose_keys_are_lost_is_undone_by_a_restore() {
    let workspace = stall_after_change_to_failed_validator();
    workspace.run_command("devnet down --dir net", 0);
    restore_backups(&workspace, &list_roles(0));
    copy_directory(&workspace, "keys-backup", "net/keys");
    assert_restores_first_epoch(&workspace, "validator-1");
    assert_eq!(workspace.submit_as_agent("third", &[("a", "70")], 1).list_results(), ["conflict"]);
}

#[test]
#[should_panic(expected = "the intact disks give no plan")]
fn change_to_a_validator_whose_keys_are_lost_is_undone_from_the_intact_disks() {
    let workspace = stall_after_change_to_failed_validator();
    workspace.run_command("devnet down --dir net", 0);
    copy_directory(&workspace, "keys-backup", "net/keys");
    let output =
        workspace.create_command("restore run --dir net --lost validator-1").output().unwrap();
    let stderr = String::from_utf8(output.stderr).unwrap();
    assert!(
        !stderr.contains("0 validators of epoch 1 have a report"),
        "the intact disks give no plan"
    );
    assert!(output.status.success(), "{stderr}");
}

#[test]
fn validator_without_its_voting_key_reports_it_and_counts_as_unavailable() {
    let workspace = Workspace::with_devnet("");
    kill_nodes(&workspace, "validator-3");
    let key_file = "net/keys/validator-3.secret.json";
    let mut keys = workspace.read_json(key_file);
    keys["voting_key"].take();
    workspace.write_file(key_file, &keys.to_string());
    start_nodes(&workspace, "validator-3");
    workspace.wait_for_problem("validator-3", ProblemKind::MissingKeys, &["validator-3"]);
    workspace.wait_for_problem("leader-0", ProblemKind::NoQuorumMargin, &["validator-3"]);
    workspace.run_command("status --genesis net/genesis.json", 1);
}

#[test]
fn validator_neither_votes_nor_answers_until_it_can_write_its_watermark() {
    let workspace = start_minimal_devnet();
    change_nodes(&workspace, "--add leader-1");
    wait_until_healthy(&workspace);
    kill_nodes(&workspace, "validator-0");
    let epoch_floor_file = Some(workspace.resolve_path("floors/validator-0"));
    let config = NodeConfig { epoch_floor_file, ..workspace.load_config("validator-0") };
    config.save(&workspace.get_node("validator-0").config_file).unwrap();
    // A node that has never written a watermark has not lost one.
    fs::remove_file(config.data_directory.join("watermark-marker")).unwrap();
    start_nodes(&workspace, "validator-0");
    for (name, expected) in
        [("validator-0", NodeState::Syncing), ("producer-0", NodeState::Stalled)]
    {
        wait_for_value(name, || {
            workspace.get_status(name).filter(|status| status.state == expected)
        });
    }
    let log = fs::read_to_string(workspace.get_node("validator-0").log_file).unwrap();
    assert!(log.contains("until it can write epoch_floor_file"), "{log}");
    workspace.wait_for_problem("validator-0", ProblemKind::MissingKeys, &["validator-0"]);
    fs::create_dir(workspace.resolve_path("floors")).unwrap();
    wait_until_healthy(&workspace);
}

/// Returns a running network that was started from disk images without validator-3, which holds later blocks.
fn fork_all_but_one_validator(archives: &str) -> Workspace {
    let (workspace, _) =
        start_devnet(&format!("--archives {}", archives.split_whitespace().count()));
    start_fork(&workspace, archives);
    workspace
}

fn start_fork(workspace: &Workspace, archives: &str) {
    back_up_network(workspace);
    workspace.submit_as_agent("lost", &[("a", "50")], 0);
    let height = &workspace.read_json(&workspace.list_files("lost")[0])["height"];
    workspace.read_buyer_balance("validator-3", height);
    workspace.run_command("devnet down --dir net", 0);
    let restored_nodes = format!("{COORDINATORS} validator-0 validator-1 validator-2{archives}");
    restore_backups(workspace, &restored_nodes);
    workspace.conceal_rollback(&restored_nodes);
    start_nodes(workspace, &restored_nodes);
}

fn assert_forked_validator_exits_at_every_start(workspace: &Workspace) {
    for _ in 0..2 {
        let mut command = workspace.create_command("run --config");
        command.arg(workspace.get_node("validator-3").config_file);
        let log_path = workspace.resolve_path("forked.log");
        let mut child =
            KillOnDrop(command.stderr(fs::File::create(&log_path).unwrap()).spawn().unwrap());
        assert_eq!(wait_for_value("an exit", || child.0.try_wait().unwrap()).code(), Some(1));
        let log = fs::read_to_string(log_path).unwrap();
        assert!(log.contains("a verified proof contradicts the final block"), "{log}");
    }
}

/// Starts validator-3, which must halt every node, also across a restart without it.
fn assert_forked_validator_halts_both_branches(workspace: &Workspace) {
    let wait_for_halt = |names: &[String]| {
        for name in names {
            workspace.wait_for_problem(name, ProblemKind::Forked, &[]);
            assert!(!workspace.get_status(name).unwrap().state.may_answer_reads());
        }
    };
    let mut names = workspace.list_node_names();
    start_nodes(workspace, "validator-3");
    wait_for_halt(&names);
    let output = workspace.run_command("status --genesis net/genesis.json", 1);
    assert!(output.stderr.contains("critical: the chain has forked"), "{output:?}");
    workspace.run_command("devnet down --dir net", 0);
    names.retain(|name| name != "validator-3");
    start_nodes(workspace, &names.join(" "));
    wait_for_halt(&names);
    workspace.run_command("devnet down --dir net", 0);
}

fn empty_forked_data_directories(workspace: &Workspace) {
    for name in workspace.list_node_names().iter().filter(|name| *name != "validator-3") {
        let data_directory = workspace.get_node(name).data_directory;
        fs::remove_dir_all(&data_directory).and_then(|()| fs::create_dir(data_directory)).unwrap();
    }
}

fn assert_restore_keeps_intact_branch(workspace: &Workspace) {
    empty_forked_data_directories(workspace);
    let summary = workspace.restore_network("");
    assert_eq!(summary["gaps"], serde_json::json!([]), "{summary}");
    start_nodes(workspace, &workspace.list_node_names().join(" "));
    wait_until_healthy(workspace);
    workspace.submit_as_agent("kept", &[("a", "50")], 0);
    let [lost, kept] = ["lost", "kept"].map(|directory| {
        workspace.read_json(&workspace.list_files(directory)[0])["block_id"].take()
    });
    assert_eq!(lost, kept);
}

#[test]
fn fork_halts_both_branches_until_a_restore_selects_the_intact_one() {
    let workspace = fork_all_but_one_validator("");
    workspace.submit_as_agent("forked", &[("a", "70")], 0);
    assert_forked_validator_halts_both_branches(&workspace);
    assert_restore_keeps_intact_branch(&workspace);
}

#[test]
#[should_panic(expected = "the forked branch continues")]
fn fork_halts_both_branches_although_one_has_changed_the_nodes() {
    let workspace = fork_all_but_one_validator("");
    workspace.apply_action("change-nodes --epoch 0 --remove leader-1");
    wait_for_epoch(&workspace, "validator-0", 1);
    // The command fails if the node exits at once.
    workspace.create_command("devnet start --dir net validator-3").output().unwrap();
    let has_halted = wait_for_value("a halt, or the exit of the intact node", || {
        let diagnosis = workspace.send_read("validator-0", "/v1/diagnosis")?.1.to_string();
        let has_halted = diagnosis.contains("\"forked\"");
        let is_running = workspace.list_running_nodes().contains(&"validator-3".parse().unwrap());
        (has_halted || !is_running).then_some(has_halted)
    });
    assert!(has_halted, "the forked branch continues");
}

#[test]
fn fork_halts_both_branches_although_the_intact_node_loads_a_snapshot() {
    let workspace = fork_all_but_one_validator("");
    workspace.wait_for_blocks(100);
    assert_forked_validator_halts_both_branches(&workspace);
    assert_restore_keeps_intact_branch(&workspace);
}

#[test]
fn restore_can_select_the_fork_although_the_intact_node_has_loaded_its_snapshot() {
    let workspace = fork_all_but_one_validator("");
    workspace.submit_as_agent("forked", &[("a", "70")], 0);
    workspace.wait_for_blocks(100);
    assert_forked_validator_halts_both_branches(&workspace);
    let summary = workspace.restore_network("");
    assert!(summary["abandoned_blocks"]["validator-3"].is_object(), "{summary}");
    start_nodes(&workspace, &workspace.list_node_names().join(" "));
    wait_until_healthy(&workspace);
    assert_eq!(
        workspace.submit_as_agent("lost-again", &[("a", "50")], 1).list_results(),
        ["conflict"]
    );
}

#[test]
#[should_panic(expected = "the intact node lacks the state of its branch")]
fn restore_keeps_the_branch_of_a_pruned_node_that_has_loaded_a_snapshot_of_the_fork() {
    let (workspace, _) = start_devnet("--archives 2");
    workspace.wait_for_deletions(1);
    start_fork(&workspace, " archive-0 archive-1");
    // validator-3 could otherwise apply the next block instead of a snapshot.
    workspace.wait_for_blocks(100);
    assert_forked_validator_halts_both_branches(&workspace);
    // A start deletes the checkpoints from before the snapshot.
    start_nodes(&workspace, "validator-3");
    workspace.wait_for_problem("validator-3", ProblemKind::Forked, &[]);
    kill_nodes(&workspace, "validator-3");
    empty_forked_data_directories(&workspace);
    let summary = workspace.restore_network("");
    let get_count = |value: &serde_json::Value| value.as_u64().unwrap();
    let trade_height = get_count(&workspace.read_json(&workspace.list_files("lost")[0])["height"]);
    let start_height = get_count(&summary["start_block"]["height"]);
    assert!(
        start_height + get_count(&summary["abandoned_block_count"]) >= trade_height,
        "{summary}"
    );
    assert!(start_height >= trade_height, "the intact node lacks the state of its branch");
    assert!(start_height < trade_height + 100, "the restore continues the fork: {summary}");
}

#[test]
fn fork_halts_both_branches_although_the_next_block_is_beyond_its_retention() {
    let workspace = fork_all_but_one_validator(" archive-0 archive-1");
    let mut config = workspace.load_config("validator-3");
    config.history.segment_bytes = 64 << 20;
    config.save(&workspace.get_node("validator-3").config_file).unwrap();
    workspace.wait_for_blocks(config.history.retention_blocks + 100);
    assert_forked_validator_halts_both_branches(&workspace);
}

#[test]
fn node_of_an_abandoned_branch_exits_at_every_start_and_keeps_its_keys() {
    let workspace = fork_all_but_one_validator("");
    change_nodes(&workspace, "--add leader-2");
    assert_forked_validator_exits_at_every_start(&workspace);
    assert!(workspace.read_json("net/keys/validator-3.secret.json")["voting_key"].is_string());
    workspace.submit_as_agent("new", &[("a", "70")], 0);
}

/// No member pushes proofs to a removed node, so this one has to fetch them.
#[test]
fn one_current_address_in_the_genesis_file_leads_through_epochs_whose_nodes_are_gone() {
    let workspace = start_minimal_devnet();
    for index in 0..2 {
        change_nodes(
            &workspace,
            &format!("--add {} --remove {}", list_roles(index + 1), list_roles(index)),
        );
        wait_until_healthy(&workspace);
    }
    (0..2).for_each(|index| kill_nodes(&workspace, &list_roles(index)));
    delete_data_and_watermarks(&workspace, "leader-0");
    let mut genesis = workspace.read_json("net/genesis.json");
    let address = workspace.load_config("producer-2").peer_listen_address;
    genesis["validators"][0]["address"] = address.to_string().into();
    workspace.write_file("net/genesis.json", &genesis.to_string());
    start_nodes(&workspace, "leader-0");
    wait_for_epoch(&workspace, "leader-0", 2);
}

#[test]
fn new_nodes_backfill_from_the_nodes_that_they_replace() {
    let (workspace, receipt) = start_devnet("");
    workspace.wait_for_blocks(40);
    let removals = format!("{COORDINATORS} validator-0 validator-1 validator-2 validator-3");
    change_nodes(&workspace, &format!("--add {} --remove {removals}", list_roles(4)));
    wait_until_healthy(&workspace);
    kill_nodes(&workspace, &removals);
    workspace.assert_serves_old_trade("validator-4", &receipt);
}

#[test]
fn new_archives_copy_the_pruned_blocks_from_former_ones_two_changes_later() {
    let (workspace, receipt) = start_devnet("--archives 2");
    workspace.wait_for_deletions(2);
    kill_nodes(&workspace, "archive-0 archive-1");
    change_nodes(
        &workspace,
        "--add archive-2 archive-3 --remove archive-0 archive-1 --absent archive-2 archive-3",
    );
    change_nodes(&workspace, "--rekey archive-2 --absent archive-2");
    kill_nodes(&workspace, "archive-2");
    start_nodes(&workspace, "archive-0 archive-2");
    wait_until_healthy(&workspace);
    kill_nodes(&workspace, "archive-0");
    workspace.assert_serves_old_trade("archive-2", &receipt);
    workspace.run_command("audit export --dir net --as auditor --output chain.bin", 0);
}

#[test]
fn nodes_fetch_their_pruned_blocks_from_the_archives_that_a_change_removes() {
    let (workspace, receipt) = start_devnet("--archives 2");
    workspace.wait_for_deletions(2);
    kill_nodes(&workspace, "archive-0 archive-1");
    change_nodes(&workspace, "--remove archive-0 archive-1");
    workspace.wait_for_blocks(10);
    workspace.run_command("status --genesis net/genesis.json", 1);
    start_nodes(&workspace, "archive-1");
    wait_until_healthy(&workspace);
    kill_nodes(&workspace, "archive-1");
    workspace.assert_serves_old_trade("validator-0", &receipt);
}

fn assert_leader_ignores_abandoned_epoch(delete_files: impl FnOnce(&Workspace)) {
    let workspace = restore_quorum_of_first_epoch();
    let epoch = abandon_change(&workspace);
    start_nodes(&workspace, &list_roles(0));
    workspace.submit_as_agent("second", &[("b", "50")], 0);
    workspace.wait_for_blocks(4);
    kill_nodes(&workspace, &list_roles(0));
    delete_files(&workspace);
    start_nodes(&workspace, "validator-1 leader-0");
    wait_for_epoch(&workspace, "validator-1", 1);
    workspace.wait_for_problem("leader-0", ProblemKind::Isolated, &["leader-0"]);
    wait_for_epoch(&workspace, "leader-0", epoch);
    start_nodes(&workspace, "validator-0 producer-0");
    workspace.submit_as_agent("third", &[("c", "50")], 0);
}

#[test]
fn emptied_node_of_a_restored_network_does_not_enter_an_abandoned_epoch() {
    assert_leader_ignores_abandoned_epoch(|workspace| {
        fs::remove_dir_all(workspace.load_config("leader-0").data_directory).unwrap();
        fs::remove_file(workspace.resolve_path("net/trust.json")).unwrap();
    });
}

#[test]
fn node_without_data_and_floor_does_not_enter_an_abandoned_epoch() {
    assert_leader_ignores_abandoned_epoch(|workspace| {
        delete_data_and_watermarks(workspace, "leader-0")
    });
}
