//! The separate steps of a restore, and what each of them refuses.

use std::fs;

use hinterland_node::NodeConfig;
use hinterland_storage::Store;
use hinterland_types::Height;
use serde_json::{Value, json};

use super::support::*;
use super::{assert_kept, settle_trade, stop_network};
use crate::epochs::{change_nodes, wait_until_healthy};
use crate::harness::Workspace;
use crate::operation::copy_directory;
use crate::separate_hosts::{self, NODES, create_network, spawn_node};

const GENESIS: &str = "--genesis net/genesis.json";
const SIGN: &str = "restore sign --dir net --output signatures plan.json";

#[track_caller]
fn assert_refused(workspace: &Workspace, arguments: &str, expected: &str) {
    let output = workspace.run_command(arguments, 1);
    assert!(output.stderr.contains(expected), "{output:?}");
}

fn create_plan(workspace: &Workspace) {
    workspace.run_command("restore report --dir net --output reports", 0);
    workspace.run_command(&format!("restore plan {GENESIS} --output plan.json reports"), 0);
}

fn format_approval(operator: &str) -> String {
    format!(
        "restore approve {GENESIS} --as {operator} --key net/keys/{operator}.secret.json plan.json"
    )
}

fn approve_plan(workspace: &Workspace, operators: [&str; 2]) {
    operators.iter().for_each(|name| drop(workspace.run_command(&format_approval(name), 0)));
}

fn complete_restore(workspace: &Workspace) {
    workspace.run_command(SIGN, 0);
    let assemble =
        format!("restore assemble {GENESIS} --output certificate.json plan.json signatures");
    workspace.run_command(&assemble, 0);
    workspace.run_command("restore install --dir net certificate.json", 0);
    start_nodes(workspace, &workspace.list_node_names().join(" "));
    wait_until_healthy(workspace);
}

#[test]
fn each_step_refuses_incomplete_or_outdated_input() {
    let workspace = Workspace::with_devnet("");
    settle_trade(&workspace, "kept", "10");
    stop_network(&workspace);
    copy_directory(&workspace, "net/data", "backup");
    assert_refused(&workspace, "restore report --dir net --data-root typo --output r", "not exist");
    create_plan(&workspace);
    fs::remove_file(workspace.resolve_path("reports/producer-1.json")).unwrap();
    let plan = format!("restore plan {GENESIS} --output other.json reports");
    assert_refused(&workspace, &plan, "producer-1");
    workspace.run_command(&format!("{plan} --lost producer-1"), 0);

    assert_refused(&workspace, SIGN, "0 of the 2 approvals");
    assert_refused(&workspace, &format_approval("auditor"), "no operator");
    approve_plan(&workspace, ["operator-0", "operator-0"]);
    assert_refused(&workspace, SIGN, "1 of the 2 approvals");
    approve_plan(&workspace, ["operator-1", "operator-2"]);
    let mut altered = workspace.read_json("other.json");
    altered["approvals"] = workspace.read_json("plan.json")["approvals"].take();
    workspace.write_file("other.json", &altered.to_string());
    assert_refused(&workspace, &SIGN.replace("plan.json", "other.json"), "0 of the 2 approvals");

    restore_backups(&workspace, "validator-0");
    assert_refused(&workspace, &format!("{SIGN} --node validator-0"), "no current report");
    workspace.run_command(&format!("{SIGN} --node validator-1 --node validator-2"), 0);
    let assemble =
        format!("restore assemble {GENESIS} --output certificate.json plan.json signatures");
    assert_refused(&workspace, &assemble, "do not certify");
    assert_refused(
        &workspace,
        "restore install --dir net net/trust.json",
        "no restore certificate",
    );

    // A new plan replaces the one that two validators have signed. Signing twice does no harm.
    create_plan(&workspace);
    approve_plan(&workspace, ["operator-0", "operator-2"]);
    workspace.run_command(SIGN, 0);
    complete_restore(&workspace);
    assert_kept(&workspace, "kept");

    // Signing the same plan after another rollback would run its epoch twice.
    stop_network(&workspace);
    copy_directory(&workspace, "backup", "net/data");
    assert_refused(&workspace, SIGN, "no current report");
}

#[test]
fn validators_that_have_signed_do_not_resume_the_old_epoch() {
    let workspace = start_minimal_devnet();
    settle_trade(&workspace, "kept", "10");
    stop_network(&workspace);
    copy_directory(&workspace, "net/data", "backup");
    create_plan(&workspace);
    approve_plan(&workspace, ["operator-0", "operator-1"]);
    workspace.run_command(SIGN, 0);
    workspace.write_trades("trades.csv", &[("new", "10")]);
    for restores_backup in [false, true] {
        if restores_backup {
            restore_backups(&workspace, "validator-0");
        }
        start_nodes(&workspace, &list_roles(0));
        workspace.run_command(
            "submit --dir net --as exchange --timeout-s 4 --receipts out trades.csv",
            1,
        );
        stop_network(&workspace);
        let log_file = workspace.get_node("validator-0").log_file;
        let expected = if restores_backup { "is older than" } else { "restore install" };
        assert!(fs::read_to_string(log_file).unwrap().contains(expected));
    }
}

#[test]
fn operators_are_those_of_the_newest_backup() {
    let workspace = start_minimal_devnet();
    back_up_network(&workspace);
    workspace.run_command("keygen --role operator --output net/keys/alice", 0);
    for action in
        ["add-operator alice --public-key net/keys/alice.public.json", "remove-operator operator-0"]
    {
        workspace.run_command(&format!("transaction apply --dir net {action}"), 0);
    }
    let height = settle_trade(&workspace, "kept", "10");
    workspace.read_buyer_balance("producer-0", &height);
    stop_network(&workspace);
    restore_backups(&workspace, "validator-0 leader-0");
    create_plan(&workspace);
    assert_refused(&workspace, &format_approval("operator-0"), "no operator");
    approve_plan(&workspace, ["alice", "operator-1"]);
    complete_restore(&workspace);
    assert_kept(&workspace, "kept");

    // The author of a plan leaves out the directory, so that the operators of genesis would count.
    stop_network(&workspace);
    create_plan(&workspace);
    let mut plan = workspace.read_json("plan.json");
    plan["directory"].take();
    workspace.write_file("plan.json", &plan.to_string());
    approve_plan(&workspace, ["operator-0", "operator-1"]);
    assert_refused(&workspace, SIGN, "1 of the 2 approvals");
}

#[test]
fn separate_nodes_of_a_chain_without_operators_are_restored_without_approvals() {
    let workspace = Workspace::new();
    create_network(&workspace, "");
    let processes = separate_hosts::start_nodes(&workspace);
    let identity = "--genesis genesis.json --key keys/exchange.secret.json --as exchange";
    let submit = |price, expected_status| {
        workspace.write_trades("trades.csv", &[("a", price)]);
        let arguments = format!("submit {identity} --receipts out-{price} trades.csv");
        workspace.run_command(&arguments, expected_status)
    };
    submit("50", 0);
    drop(processes);
    // The whole network moves to new disks.
    copy_directory(&workspace, "keys", "keys-backup");
    copy_directory(&workspace, "keys-backup", "keys");
    let run_on_each_node = |step: &str| {
        NODES.map(|name| workspace.run_command(&format!("restore {step} --config {name}.toml"), 0))
    };
    run_on_each_node("report --output reports");
    workspace.run_command("restore plan --genesis genesis.json --output plan.json reports", 0);
    run_on_each_node("sign --output signatures plan.json");
    let signatures = workspace.list_files("signatures")[1..].join(" ");
    let assemble = "restore assemble --genesis genesis.json --output certificate.json plan.json";
    workspace.run_command(&format!("{assemble} {signatures}"), 0);
    run_on_each_node("install certificate.json");
    let _processes = NODES.map(|name| spawn_node(&workspace, name));
    workspace.run_command("status --genesis genesis.json --wait-s 60", 0);
    assert_eq!(submit("70", 1).list_results(), ["conflict"]);
    workspace.run_command("verify --genesis genesis.json out-50", 0);
}

#[test]
fn validator_signs_one_plan_per_report_and_none_from_a_copy_of_its_files() {
    let workspace = start_minimal_devnet();
    settle_trade(&workspace, "kept", "10");
    stop_network(&workspace);
    create_plan(&workspace);
    let original = workspace.read_json("plan.json");
    let write_plan = |edit: &dyn Fn(&mut Value)| {
        let mut file = original.clone();
        edit(&mut file["plan"]);
        workspace.write_file("plan.json", &file.to_string());
    };
    let epoch = original["plan"]["next_epoch"].as_u64().unwrap();
    write_plan(&|plan| plan["next_epoch"] = (epoch + 8 * 3_600).into());
    assert_refused(&workspace, &format_approval("operator-0"), "correct the clock");

    write_plan(&|_| {});
    approve_plan(&workspace, ["operator-0", "operator-1"]);
    let approved = workspace.read_json("plan.json").to_string();
    copy_directory(&workspace, "net/data", "backup");
    copy_directory(&workspace, "net/keys", "keys-backup");
    workspace.run_command(SIGN, 0);
    write_plan(&|plan| {
        plan["lost_nodes"] = json!([plan["reports"].as_array_mut().unwrap().remove(0)["node"]]);
    });
    approve_plan(&workspace, ["operator-0", "operator-1"]);
    assert_refused(&workspace, SIGN, "has signed another plan");

    workspace.write_file("plan.json", &approved);
    complete_restore(&workspace);
    stop_network(&workspace);
    // The hosts are lost, and return to backups from between the report and the signature.
    fs::remove_file(workspace.resolve_path("net/trust.json")).unwrap();
    copy_directory(&workspace, "backup", "net/data");
    copy_directory(&workspace, "keys-backup", "net/keys");
    assert_refused(&workspace, SIGN, "no current report");
}

#[test]
fn blocks_that_only_a_node_outside_the_epoch_holds_are_imported_before_any_signature() {
    let workspace = start_minimal_devnet();
    back_up_network(&workspace);
    let height = settle_trade(&workspace, "kept", "10");
    workspace.read_buyer_balance("producer-0", &height);
    stop_network(&workspace);
    // Like a node that a pending change adds, it has the chain and is no member.
    workspace.run_command("keygen --role producer --output added", 0);
    let (node, data_directory) = ("producer-7".parse().unwrap(), workspace.resolve_path("added"));
    let key_file = workspace.resolve_path("added.secret.json");
    let config = workspace.load_config("producer-0");
    let config = NodeConfig { node, data_directory, key_file, epoch_floor_file: None, ..config };
    config.save(&workspace.resolve_path("added.toml")).unwrap();
    workspace.run_command("init --config added.toml", 0);
    workspace
        .run_command("restore import --config added.toml --from producer-0 net/data/producer-0", 0);
    restore_backups(&workspace, &list_roles(0));

    workspace.run_command("restore report --config added.toml --output reports", 0);
    workspace.run_command("restore report --dir net --output reports", 0);
    let plan = format!("restore plan {GENESIS} --output plan.json reports");
    assert_refused(&workspace, &plan, "only producer-7 holds the block");
    assert_refused(
        &workspace,
        "restore import --dir net --from producer-7 typo",
        "no data directory",
    );
    workspace.run_command("restore import --dir net --node leader-0 --from producer-7 added", 0);
    create_plan(&workspace);
    approve_plan(&workspace, ["operator-0", "operator-1"]);
    complete_restore(&workspace);
    assert_kept(&workspace, "kept");
}

#[test]
fn rekeyed_network_is_restored_onto_other_addresses() {
    let workspace = start_minimal_devnet();
    change_nodes(&workspace, &format!("--rekey {}", list_roles(0)));
    settle_trade(&workspace, "kept", "10");
    stop_network(&workspace);
    // Each node takes the peer address and the API of the next one.
    let nodes = workspace.open_devnet().nodes().to_vec();
    let configs =
        Vec::from_iter(nodes.iter().map(|node| workspace.load_config(&node.name.to_string())));
    let (mut genesis, mut devnet) =
        ["genesis", "devnet"].map(|name| workspace.read_json(&format!("net/{name}.json"))).into();
    for (index, (node, config)) in nodes.iter().zip(&configs).enumerate() {
        let next_index = (index + 1) % nodes.len();
        let NodeConfig { peer_listen_address, api_listen_address, .. } = configs[next_index];
        let (address, api_url) = (peer_listen_address.to_string(), &nodes[next_index].api_url);
        let entry = &mut genesis[format!("{}s", node.name.role)][0];
        (entry["address"], entry["api_url"]) = (json!(address), json!(api_url));
        genesis["moved_nodes"][node.name.to_string()] =
            json!({"epoch": 1, "address": address, "api_url": api_url});
        devnet["nodes"][index]["api_url"] = json!(api_url);
        let config = NodeConfig { peer_listen_address, api_listen_address, ..config.clone() };
        config.save(&node.config_file).unwrap();
    }
    workspace.write_file("net/genesis.json", &genesis.to_string());
    workspace.write_file("net/devnet.json", &devnet.to_string());
    workspace.restore_network("");
    start_nodes(&workspace, &list_roles(0));
    wait_until_healthy(&workspace);
    assert_kept(&workspace, "kept");
}

#[test]
fn final_blocks_above_one_without_its_finalization_are_kept_whichever_node_has_that_block() {
    for holder in ["leader-0", "producer-0"] {
        let workspace = start_minimal_devnet();
        let height = settle_trade(&workspace, "kept", "10");
        let gap_height = Height(height.as_u64().unwrap());
        workspace.read_buyer_balance("leader-0", &(gap_height.0 + 3).into());
        stop_network(&workspace);
        let chain_id = workspace.load_config(holder).chain_id;
        let open_store = |name: &str, directory: &str| {
            let path = workspace.resolve_path(&format!("{directory}/{name}"));
            Store::open(&path, chain_id, name.parse().unwrap()).unwrap().0
        };
        fs::rename(workspace.resolve_path("net/data"), workspace.resolve_path("backup")).unwrap();
        let source = open_store("leader-0", "backup").create_reader();
        let read_block = |height| source.read_finalized(Height(height)).unwrap().unwrap();
        for name in list_roles(0).split(' ') {
            let mut store = open_store(name, "net/data");
            let end = gap_height.0 + if name == "leader-0" { 3 } else { 0 };
            for height in (1..end).filter(|&height| height != gap_height.0) {
                store.append_finalized(&read_block(height)).unwrap();
            }
            if name == holder {
                store.append_block(&read_block(gap_height.0).block).unwrap();
            }
            store.sync().unwrap();
        }
        if holder != "leader-0" {
            workspace.run_command("restore report --dir net --output reports", 0);
            let plan = format!("restore plan {GENESIS} --output plan.json reports");
            let stderr = workspace.run_command(&plan, 0).stderr;
            assert!(stderr.contains("for it with the data directory of producer-0"), "{stderr}");
            workspace
                .run_command("restore import --dir net --from producer-0 net/data/producer-0", 0);
        }
        let summary = workspace.restore_network("");
        assert_eq!(summary["start_block"]["height"], gap_height.0 + 2, "{summary}");
        start_nodes(&workspace, &list_roles(0));
        assert_kept(&workspace, "kept");
    }
}

#[test]
#[should_panic(expected = "the replaced key settles a trade")]
fn key_that_was_replaced_after_the_backup_stays_void() {
    let workspace = start_minimal_devnet();
    back_up_network(&workspace);
    workspace.run_command("keygen --role participant --output new", 0);
    workspace.apply_action("rotate-key exchange --public-key new.public.json");
    stop_network(&workspace);
    restore_backups(&workspace, &list_roles(0));
    fs::remove_file(workspace.resolve_path("net/trust.json")).unwrap();
    workspace.restore_network("");
    start_nodes(&workspace, &list_roles(0));
    workspace.write_trades("trades.csv", &[("stolen", "10")]);
    let submit = "submit --dir net --as exchange --receipts stolen trades.csv";
    let output = workspace.create_command(submit).output().unwrap();
    assert!(!output.status.success(), "the replaced key settles a trade");
}
