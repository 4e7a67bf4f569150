mod recovery;

use std::fs;
use std::io::{BufRead, BufReader};
use std::process::Stdio;

use hinterland_devnet::Signal;
use hinterland_node::NodeConfig;
use hinterland_types::NodeState;
use serde_json::json;

use crate::harness::{Workspace, wait_for_value};
use crate::restore::support::kill_nodes;

const VERIFY: &str = "verify --genesis net/genesis.json";

pub fn change_nodes(workspace: &Workspace, arguments: &str) {
    workspace.run_command(&format!("devnet change --dir net {arguments}"), 0);
}

pub fn wait_until_healthy(workspace: &Workspace) -> String {
    workspace.run_command("status --genesis net/genesis.json --wait-s 60", 0).stdout
}

#[test]
fn adds_rekeys_and_removes_each_role_under_load() {
    let workspace = Workspace::with_devnet("");
    workspace.submit_as_agent("before", &[("a", "50")], 0);
    let mut bench =
        workspace.create_command("bench --dir net --rate 200 --duration-s 15 --report report.json");
    let mut bench = bench.stdout(Stdio::piped()).spawn().unwrap();
    let mut bench_output = BufReader::new(bench.stdout.take().unwrap());
    bench_output.read_line(&mut String::new()).unwrap();
    let key_file = "net/keys/validator-1.secret.json";
    let old_keys = workspace.read_json(key_file);

    let first_config_file = workspace.open_devnet().nodes()[0].config_file.clone();
    let mut first_config = NodeConfig::load(&first_config_file).unwrap();
    first_config.history.snapshot_threshold_blocks = 1_000;
    first_config.save(&first_config_file).unwrap();

    change_nodes(&workspace, "--add validator-4 producer-3 leader-2");
    wait_until_healthy(&workspace);
    let devnet = workspace.open_devnet();
    let added_node = devnet.find_node("validator-4".parse().unwrap()).unwrap();
    assert_eq!(NodeConfig::load(&added_node.config_file).unwrap().history, first_config.history);
    let old_nodes = workspace.open_devnet().nodes().to_vec();
    change_nodes(&workspace, "--rekey validator-1 producer-1 leader-0");
    wait_until_healthy(&workspace);
    change_nodes(&workspace, "--remove validator-0 producer-0 leader-0");
    let table = wait_until_healthy(&workspace);
    assert!(table.contains("validator-4") && !table.contains("validator-0"), "{table}");
    assert_eq!(workspace.open_devnet().nodes(), old_nodes);
    assert_eq!(workspace.list_running_nodes().len(), old_nodes.len());
    assert_ne!(workspace.read_json(key_file)["voting_key"], old_keys["voting_key"]);
    wait_for_value("the erasure of a retired voting_key", || {
        workspace.read_json("net/keys/validator-0.secret.json")["voting_key"]
            .is_null()
            .then_some(())
    });

    // A quorum now requires the added and the rekeyed validator.
    workspace.signal_node("validator-2", Signal::SIGKILL);
    let report: Vec<_> = bench_output.lines().map(Result::unwrap).collect();
    assert!(bench.wait().unwrap().success(), "{report:#?}");
    // The load generator checks the balances, so other trades follow its run.
    workspace.submit_as_agent("after", &[("a", "50"), ("b", "1")], 0);
    workspace.run_command("audit export --dir net --as auditor --output chain.bin", 0);
    workspace.run_command("devnet down --dir net", 0);

    workspace.run_command(&format!("{VERIFY} before after"), 0);
    workspace.run_command("audit replay --genesis net/genesis.json chain.bin", 0);
    let [before, after] = ["before", "after"].map(|directory| workspace.list_files(directory));
    assert_eq!(
        workspace.read_json(&after[0])["block_id"],
        workspace.read_json(&before[0])["block_id"]
    );
    let receipt = workspace.read_json(&after[1]);
    assert_eq!(receipt["epoch_proofs"].as_array().unwrap().len(), 3);
    for (pointer, value) in [
        ("/epoch_proofs", json!([])),
        ("/epoch_proofs/0/change/updates/0/address", json!("localhost:1")),
        ("/epoch_proofs/2/change/removals/0", json!("validator-3")),
    ] {
        let mut forged = receipt.clone();
        *forged.pointer_mut(pointer).unwrap() = value;
        workspace.write_file("forged.json", &forged.to_string());
        workspace.run_command(&format!("{VERIFY} after forged.json"), 1);
    }
}

#[test]
fn stopped_and_wiped_validators_rejoin_after_every_key_has_changed() {
    let workspace = Workspace::with_devnet("");
    kill_nodes(&workspace, "validator-0");
    let others =
        "validator-1 validator-2 validator-3 producer-0 producer-1 producer-2 leader-0 leader-1";
    change_nodes(&workspace, &format!("--rekey validator-0 {others}"));
    change_nodes(&workspace, &format!("--rekey {others}"));
    workspace.run_command("devnet start --dir net validator-0", 0);
    wait_until_healthy(&workspace);

    workspace.signal_node("validator-1", Signal::SIGKILL);
    let data_directory = workspace.get_node("validator-1").data_directory;
    fs::rename(data_directory, workspace.resolve_path("lost")).unwrap();
    workspace.run_command("devnet start --dir net validator-1", 0);
    wait_until_healthy(&workspace);

    // The nodes restart from their stored proofs and keys, and a quorum requires both validators.
    workspace.run_command("devnet down --dir net", 0);
    let remaining = others.replace("validator-2", "validator-0");
    workspace.run_command(&format!("devnet start --dir net {remaining}"), 0);
    workspace.submit_as_agent("out", &[("a", "50")], 0);
    workspace.run_command(&format!("{VERIFY} out"), 0);
}

#[test]
fn nodes_answer_reads_in_a_stall_that_starts_with_an_epoch() {
    let workspace = Workspace::with_devnet("");
    workspace.submit_as_agent("out", &[("a", "50")], 0);
    let receipt_height = &workspace.read_json(&workspace.list_files("out")[0])["height"];
    let balance = workspace.read_buyer_balance("validator-0", receipt_height);
    // A mute validator signs its readiness before the change, and never votes.
    let restart_validator = |options: &str| {
        workspace.signal_node("validator-3", Signal::SIGKILL);
        let node = workspace.get_node("validator-3").name;
        wait_for_value("the node to exit", || {
            (!workspace.list_running_nodes().contains(&node)).then_some(())
        });
        workspace.run_command(&format!("devnet start --dir net {options} validator-3"), 0);
    };
    restart_validator("--fault validator-3=mute");
    let removal = "transaction apply --dir net change-nodes --epoch 0 --remove validator-2";
    workspace.run_command(removal, 0);
    for node in ["validator-0", "validator-1", "producer-0"] {
        let status = wait_for_value("a stall", || {
            workspace.get_status(node).filter(|status| status.state == NodeState::Stalled)
        });
        assert_eq!(workspace.read_buyer_balance(node, &json!(status.finalized_height)), balance);
    }
    restart_validator("");
    workspace.submit_as_agent("resumed", &[("b", "1")], 0);
}

#[test]
fn refuses_a_rogue_key_a_repeated_key_a_stale_epoch_and_an_empty_role() {
    let workspace = Workspace::with_devnet("");
    workspace.run_command("keygen --role validator --output new", 0);
    let mut rogue = workspace.read_json("new.public.json");
    let other = workspace.read_json("net/keys/validator-0.public.json");
    rogue["proof_of_possession"] = other["proof_of_possession"].clone();
    workspace.write_file("rogue.json", &rogue.to_string());
    let api_url = workspace.get_node("validator-3").api_url;
    let addresses = format!("{} {api_url}", api_url.trim_start_matches("http://"));
    for (arguments, expected) in [
        (
            format!("0 --set validator-4 rogue.json {addresses}"),
            "proof_of_possession of validator-4",
        ),
        (
            format!("0 --set validator-3 rogue.json {addresses}"),
            "proof_of_possession of validator-3",
        ),
        (
            format!("0 --set validator-4 net/keys/validator-0.public.json {addresses}"),
            "appears twice",
        ),
        (format!("0 --set leader-2 new.public.json {addresses}"), "keys of its role"),
        ("1 --remove validator-0".into(), "expected 0"),
        ("0 --remove leader-0 --remove leader-1".into(), "the number of leaders is 0"),
    ] {
        let command = format!("transaction apply --dir net change-nodes --epoch {arguments}");
        let output = workspace.run_command(&command, 1);
        assert!(output.stderr.contains(expected), "{output:?}");
    }
}
