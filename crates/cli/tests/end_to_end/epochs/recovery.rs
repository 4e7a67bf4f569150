//! Restored, emptied and new nodes after changes of the node set.

use std::fs;
use std::path::Path;

use hinterland_api_types::ProblemKind;
use hinterland_devnet::Signal;
use hinterland_node::NodeConfig;
use hinterland_types::{NodeState, NodeUpdate};

use super::{change_nodes, wait_until_healthy};
use crate::descriptors::KillOnDrop;
use crate::harness::{Workspace, wait_for_value};
use crate::history::start_devnet;
use crate::operation::copy_directory;

const COORDINATORS: &str = "leader-0 leader-1 producer-0 producer-1 producer-2";

/// Returns the leader, the producer and the validator with `index`.
fn list_roles(index: u16) -> String {
    format!("leader-{index} producer-{index} validator-{index}")
}

fn start_minimal_devnet() -> Workspace {
    let workspace = Workspace::new();
    let counts = "--validators 1 --producers 1 --leaders 1 --participants 3";
    workspace.run_command(&format!("devnet up --dir net {counts}"), 0);
    workspace
}

fn start_nodes(workspace: &Workspace, names: &str) {
    workspace.run_command(&format!("devnet start --dir net {names}"), 0);
}

fn kill_nodes(workspace: &Workspace, names: &str) {
    names.split(' ').for_each(|name| workspace.signal_node(name, Signal::SIGKILL));
    wait_for_value("the nodes to exit", || {
        let running_nodes = workspace.list_running_nodes();
        names.split(' ').all(|name| !running_nodes.contains(&name.parse().unwrap())).then_some(())
    });
}

fn load_config(workspace: &Workspace, name: &str) -> NodeConfig {
    NodeConfig::load(&workspace.get_node(name).config_file).unwrap()
}

fn back_up_network(workspace: &Workspace) {
    let names = Vec::from_iter(workspace.list_running_nodes().iter().map(ToString::to_string));
    kill_nodes(workspace, &names.join(" "));
    copy_directory(workspace, "net/data", "backup");
    start_nodes(workspace, &names.join(" "));
}

fn restore_backups(workspace: &Workspace, names: &str) {
    for name in names.split(' ') {
        copy_directory(workspace, &format!("backup/{name}"), &format!("net/data/{name}"));
    }
}

fn delete_data_and_floors(workspace: &Workspace, names: &str) {
    for config in names.split(' ').map(|name| load_config(workspace, name)) {
        fs::remove_dir_all(&config.data_directory).unwrap();
        let floor_path = config.get_epoch_floor_path();
        if floor_path.exists() {
            fs::remove_file(floor_path).unwrap();
        }
    }
}

fn wait_for_epoch(workspace: &Workspace, name: &str, expected: u32) {
    wait_for_value(&format!("{name} to enter epoch {expected}"), || {
        workspace.send_read(name, "/v1/epochs").filter(|(_, body)| body["epoch"] == expected)
    });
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
    delete_data_and_floors(&workspace, &list_roles(0));
    start_nodes(&workspace, &list_roles(0));
    wait_until_healthy(&workspace);
    assert_eq!(workspace.submit_as_agent("second", &[("a", "70")], 1).list_results(), ["conflict"]);
}

/// Returns a stopped network that has grown and settled trade `a`, and whose first nodes have their data of
/// epoch 0 and no floors. `keys-backup` has the floors of epoch 0.
fn restore_quorum_of_first_epoch() -> Workspace {
    let workspace = start_minimal_devnet();
    back_up_network(&workspace);
    copy_directory(&workspace, "net/keys", "keys-backup");
    change_nodes(&workspace, "--add validator-1 validator-2 validator-3");
    workspace.submit_as_agent("first", &[("a", "50")], 0);
    workspace.run_command("devnet down --dir net", 0);
    delete_data_and_floors(&workspace, &list_roles(0));
    restore_backups(&workspace, &list_roles(0));
    workspace
}

fn start_abandoning_epochs(workspace: &Workspace, names: &str) {
    for name in names.split(' ') {
        fs::write(load_config(workspace, name).get_epoch_floor_path(), "abandon-epochs").unwrap();
    }
    start_nodes(workspace, names);
}

fn assert_trade_does_not_settle_again(workspace: &Workspace, options: &str) {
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
    workspace.wait_for_problem("validator-0", ProblemKind::MissingKeys, &["validator-0"]);
    kill_nodes(&workspace, "validator-0");
    start_nodes(&workspace, "validator-0");
    assert_trade_does_not_settle_again(&workspace, "--timeout-s 5");
    start_nodes(&workspace, "validator-1 validator-2 validator-3");
    wait_until_healthy(&workspace);
    assert_eq!(workspace.submit_as_agent("third", &[("a", "70")], 1).list_results(), ["conflict"]);
}

/// No fix is possible. The nodes have the same files and inputs as at a restart before the change.
#[test]
#[should_panic(expected = "the trade settled twice")]
fn isolated_quorum_of_an_earlier_epoch_with_rolled_back_floors_does_not_fork() {
    let workspace = restore_quorum_of_first_epoch();
    copy_directory(&workspace, "keys-backup", "net/keys");
    start_nodes(&workspace, &list_roles(0));
    assert_trade_does_not_settle_again(&workspace, "--timeout-s 60");
}

#[test]
fn restored_network_ignores_a_node_of_an_abandoned_epoch() {
    let workspace = restore_quorum_of_first_epoch();
    start_abandoning_epochs(&workspace, &list_roles(0));
    workspace.submit_as_agent("second", &[("b", "50")], 0);
    workspace.wait_for_blocks(1);
    kill_nodes(&workspace, "validator-0");
    start_nodes(&workspace, "validator-0 validator-1");
    wait_for_value("the proof to arrive", || {
        let log = fs::read_to_string(workspace.get_node("validator-0").log_file).unwrap();
        log.contains("a node of an abandoned epoch is running").then_some(())
    });
    workspace.submit_as_agent("third", &[("c", "50")], 0);
}

#[test]
fn declared_restore_resumes_without_floors_and_halts_at_a_proof_of_a_later_epoch() {
    let workspace = restore_quorum_of_first_epoch();
    fs::write(load_config(&workspace, "validator-0").get_epoch_floor_path(), "restored").unwrap();
    start_nodes(&workspace, &list_roles(0));
    workspace.submit_as_agent("second", &[("b", "50")], 0);
    start_nodes(&workspace, "validator-1");
    let name = workspace.get_node("validator-0").name;
    wait_for_value("an exit", || (!workspace.list_running_nodes().contains(&name)).then_some(()));
}

/// A node that catches up stores an epoch proof before the blocks up to it.
fn restore_epoch_proof_without_its_blocks() -> Workspace {
    let workspace = restore_quorum_of_first_epoch();
    let [source, destination] = ["validator-1", "validator-0"]
        .map(|name| load_config(&workspace, name).data_directory.join("epochs"));
    fs::copy(source, destination).unwrap();
    workspace
}

fn assert_resumes_first_epoch(workspace: &Workspace) {
    start_abandoning_epochs(workspace, &list_roles(0));
    let (_, body) = wait_for_value("an epoch", || workspace.send_read("validator-0", "/v1/epochs"));
    assert_eq!(body["epoch"], 0, "the network waits for blocks that no backup has");
    workspace.submit_as_agent("second", &[("b", "50")], 0);
}

#[test]
fn stored_epoch_proof_without_its_blocks_does_not_stall_a_restored_network() {
    assert_resumes_first_epoch(&restore_epoch_proof_without_its_blocks());
}

#[test]
fn restored_network_abandons_an_epoch_without_blocks_after_every_node_has_entered_it() {
    let workspace = restore_epoch_proof_without_its_blocks();
    start_nodes(&workspace, &list_roles(0));
    list_roles(0).split(' ').for_each(|name| wait_for_epoch(&workspace, name, 1));
    kill_nodes(&workspace, &list_roles(0));
    assert_resumes_first_epoch(&workspace);
}

/// Returns a network whose epoch 1 has finalized no block, because validator-1 passed the producer's check,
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
    delete_data_and_floors(&workspace, "validator-1");
    workspace.wait_for_problem("producer-0", ProblemKind::QuorumLost, &["validator-1"]);
    workspace
}

#[test]
fn change_to_a_failed_validator_completes_once_its_keys_run_at_any_address() {
    let workspace = stall_after_change_to_failed_validator();
    let peer_listen_address = "127.0.0.1:0".parse().unwrap();
    let config = NodeConfig { peer_listen_address, ..load_config(&workspace, "validator-1") };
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
    assert_resumes_first_epoch(&workspace);
    assert_eq!(workspace.submit_as_agent("third", &[("a", "70")], 1).list_results(), ["conflict"]);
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
fn validator_neither_votes_nor_answers_until_it_can_write_its_floor() {
    let workspace = start_minimal_devnet();
    change_nodes(&workspace, "--add leader-1");
    wait_until_healthy(&workspace);
    kill_nodes(&workspace, "validator-0");
    let epoch_floor_file = Some(workspace.resolve_path("floors/validator-0"));
    let config = NodeConfig { epoch_floor_file, ..load_config(&workspace, "validator-0") };
    config.save(&workspace.get_node("validator-0").config_file).unwrap();
    // A node that has never written a floor has not lost one.
    fs::remove_file(config.data_directory.join("floor-marker")).unwrap();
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

/// The validators start while the node with the newest backup is unreachable.
#[test]
fn restore_in_the_order_of_the_manual_keeps_the_blocks_of_the_newest_backup() {
    let (workspace, _) = start_devnet("--archives 1");
    back_up_network(&workspace);
    workspace.wait_for_blocks(25);
    workspace.submit_as_agent("first", &[("a", "50")], 0);
    let height = &workspace.read_json(&workspace.list_files("first")[0])["height"];
    workspace.read_buyer_balance("archive-0", height);
    workspace.run_command("devnet down --dir net", 0);
    let validators = "validator-0 validator-1 validator-2 validator-3";
    restore_backups(&workspace, &format!("{COORDINATORS} {validators}"));
    start_nodes(&workspace, "archive-0");
    start_nodes(&workspace, COORDINATORS);
    for name in COORDINATORS.split(' ') {
        wait_for_value(&format!("{name} to reach the height of the backup"), || {
            let status = workspace.get_status(name)?;
            (Some(status.finalized_height.0) >= height.as_u64()).then_some(())
        });
    }
    workspace.signal_node("archive-0", Signal::SIGSTOP);
    start_nodes(&workspace, validators);
    for name in validators.split(' ') {
        wait_for_value(&format!("{name} to recover"), || {
            workspace.get_status(name).filter(|status| status.state != NodeState::Recovering)
        });
    }
    workspace.signal_node("archive-0", Signal::SIGCONT);
    assert_eq!(workspace.submit_as_agent("second", &[("a", "70")], 1).list_results(), ["conflict"]);
}

/// Returns a running network that was restored without validator-3, which holds later blocks.
fn restore_all_but_one_validator(archives: &str) -> Workspace {
    let (workspace, _) =
        start_devnet(&format!("--archives {}", archives.split_whitespace().count()));
    back_up_network(&workspace);
    workspace.submit_as_agent("lost", &[("a", "50")], 0);
    let height = &workspace.read_json(&workspace.list_files("lost")[0])["height"];
    workspace.read_buyer_balance("validator-3", height);
    workspace.run_command("devnet down --dir net", 0);
    let restored_nodes = format!("{COORDINATORS} validator-0 validator-1 validator-2{archives}");
    restore_backups(&workspace, &restored_nodes);
    start_nodes(&workspace, &restored_nodes);
    workspace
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

#[test]
fn node_of_an_abandoned_branch_exits_although_it_loads_a_snapshot() {
    let workspace = restore_all_but_one_validator("");
    workspace.wait_for_blocks(100);
    assert_forked_validator_exits_at_every_start(&workspace);
}

#[test]
fn node_of_an_abandoned_branch_exits_although_the_next_block_is_beyond_its_retention() {
    let workspace = restore_all_but_one_validator(" archive-0 archive-1");
    let mut config = load_config(&workspace, "validator-3");
    config.history.segment_bytes = 64 << 20;
    config.save(&workspace.get_node("validator-3").config_file).unwrap();
    workspace.wait_for_blocks(config.history.retention_blocks + 100);
    assert_forked_validator_exits_at_every_start(&workspace);
}

#[test]
fn node_of_an_abandoned_branch_exits_at_every_start_and_keeps_its_keys() {
    let workspace = restore_all_but_one_validator("");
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
    delete_data_and_floors(&workspace, "leader-0");
    let mut genesis = workspace.read_json("net/genesis.json");
    let address = load_config(&workspace, "producer-2").peer_listen_address;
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
    change_nodes(&workspace, "--add archive-2 archive-3 --remove archive-0 archive-1");
    change_nodes(&workspace, "--rekey archive-2");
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
    start_abandoning_epochs(&workspace, &list_roles(0));
    workspace.submit_as_agent("second", &[("b", "50")], 0);
    workspace.wait_for_blocks(4);
    kill_nodes(&workspace, &list_roles(0));
    delete_files(&workspace);
    start_nodes(&workspace, "validator-1 leader-0");
    wait_for_value("the proof to arrive", || {
        let response = workspace.send_read("leader-0", "/v1/epochs");
        assert!(response.is_none_or(|(_, body)| body["epoch"] == 0), "it has entered epoch 1");
        let log = fs::read_to_string(workspace.get_node("leader-0").log_file).unwrap();
        log.contains("a node of an abandoned epoch is running").then_some(())
    });
    start_nodes(&workspace, "validator-0 producer-0");
    workspace.submit_as_agent("third", &[("c", "50")], 0);
}

#[test]
fn emptied_node_of_a_restored_network_does_not_enter_an_abandoned_epoch() {
    assert_leader_ignores_abandoned_epoch(|workspace| {
        fs::remove_dir_all(load_config(workspace, "leader-0").data_directory).unwrap();
    });
}

/// No fix is possible. The node has the same files and inputs as on a chain that was never restored.
#[test]
#[should_panic(expected = "it has entered epoch 1")]
fn node_without_data_and_floor_does_not_enter_an_abandoned_epoch() {
    assert_leader_ignores_abandoned_epoch(|workspace| {
        delete_data_and_floors(workspace, "leader-0")
    });
}
